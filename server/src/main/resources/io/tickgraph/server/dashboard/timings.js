// The breakdown of a run's mean tick time.

import { createElement, createLegendEntry, renderInto, showMessage } from "./dom.js";

const PHASES = ["exchange", "compute", "encode", "barrier"];

export function sumTickSeconds(timings) {
  return PHASES.reduce((sum, phase) => sum + timings[`${phase}_nanos`], 0) / 1e9;
}

export function renderTimings(timings) {
  const getMillis = (phase) => timings[`${phase}_nanos`] / Math.max(1, timings.tick_count) / 1e6;
  const formatMillis = (millis) => `${millis.toFixed(millis < 100 ? 1 : 0)} ms`;
  const totalMillis = PHASES.reduce((sum, phase) => sum + getMillis(phase), 0);
  const segments = PHASES.map((phase) => {
    const segment = createElement("span", phase);
    segment.style.width = `${(100 * getMillis(phase)) / totalMillis || 0}%`;
    return segment;
  });
  const overlappedPhases = ["log", "commit"].map((phase) => `${phase} ${formatMillis(getMillis(phase))}`);
  showMessage("timing-note", timings.tick_count > 0 ? `mean ${formatMillis(totalMillis)}` : "not measured yet");
  renderInto(
    "timings",
    createElement("span", "meter", ...segments),
    createElement("div", "legend", ...PHASES.map((phase) => createLegendEntry(phase, formatMillis(getMillis(phase))))),
    createElement("span", "muted", `Overlapped with later ticks: ${overlappedPhases.join(", ")}`),
  );
}
