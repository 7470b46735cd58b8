// The list of runs and its filter.

import { fetchJson } from "./api.js";
import { createBadge, createElement, getElement, renderInto } from "./dom.js";
import { formatCount, formatDuration, formatInteger } from "./format.js";
import { createProgressMeter, formatProgress, formatTimeLeft, getStateLabel, listLabels } from "./runs.js";
import { fetchScenario, findScenario, listOverrides } from "./scenarios.js";
import { sumTickSeconds } from "./timings.js";

const MAX_LISTED_RUN_COUNT = 200;
const MAX_LISTED_OVERRIDE_COUNT = 4;

/** The total tick time of each run, and the committed tick at which it was fetched. */
const durationsByRunId = new Map();

let allRuns = [];
let selectedRun;
let baselineRunsByGraphId = new Map();
let isFetching = false;

/** Returns the scenario with which that of `run` is compared, if it has been fetched. */
function findBaseline(run) {
  return run.fork_tick >= 0 ? findScenario(run)?.origin : findScenario(baselineRunsByGraphId.get(run.graph_id));
}

function hasScenarios(run) {
  return Boolean(findScenario(run) && findBaseline(run));
}

function listRunOverrides(run) {
  return hasScenarios(run) ? listOverrides(findScenario(run), findBaseline(run)) : [];
}

function listInputs(run) {
  return [
    run.parent_run_id >= 0 && `parent=${run.parent_run_id} at tick ${formatInteger(run.fork_tick)}`,
    findScenario(run) && `seed=${findScenario(run).seed}`,
  ].filter(Boolean);
}

function listFilterTerms() {
  return getElement("run-filter").value.toLowerCase().split(/\s+/).filter(Boolean);
}

/** A term KEY=VALUE must match the whole value, so that seed=1 excludes seed=12. */
function matchesTerm(run, term) {
  const fields = [`run=${run.run_id}`, getStateLabel(run), ...listLabels(run), ...listInputs(run)];
  const text = `${[...fields, ...listRunOverrides(run)].join(" ")} `.toLowerCase();
  return text.includes(/=./.test(term) ? `${term} ` : term);
}

function filterRuns() {
  const terms = listFilterTerms();
  return allRuns.filter((run) => terms.every((term) => matchesTerm(run, term)));
}

/** A filter needs the scenarios of all runs. */
function listRequiredRuns() {
  return listFilterTerms().length > 0 ? allRuns : allRuns.slice(0, MAX_LISTED_RUN_COUNT);
}

function createOverrideList(run) {
  const overrides = listRunOverrides(run);
  const omittedCount = overrides.length - MAX_LISTED_OVERRIDE_COUNT;
  const baselineRunId = findBaseline(run)?.runId;
  const lines = [
    overrides.length > 0 && `Differs from ${baselineRunId >= 0 ? `run ${baselineRunId}` : "its parent"}:`,
    ...overrides.slice(0, MAX_LISTED_OVERRIDE_COUNT),
    omittedCount > 0 && `and ${omittedCount} more`,
  ];
  const list = createElement("div", "overrides", ...lines.filter(Boolean).map((line) => createElement("div", "", line)));
  list.title = overrides.join("\n");
  return list;
}

function createListEntry(run) {
  const timeLeft = formatTimeLeft(run);
  const estimate = createElement("span", "estimate", timeLeft && `${timeLeft} left`);
  const seconds = durationsByRunId.get(run.run_id)?.seconds;
  const details = [...listInputs(run), seconds > 0 && `duration ${formatDuration(seconds)}`];
  const link = createElement(
    "a",
    run === selectedRun ? "card selected" : "card",
    createElement("span", "row", createElement("b", "", `Run ${run.run_id}`), createBadge(getStateLabel(run))),
    createElement("div", "", listLabels(run).join(" · ")),
    createElement("div", "muted", details.filter(Boolean).join(" · ")),
    createOverrideList(run),
    createProgressMeter(run),
    createElement("span", "row muted", formatProgress(run), estimate),
  );
  link.href = `#${run.run_id}`;
  return link;
}

function renderEntries() {
  const runs = filterRuns();
  const omittedCount = runs.length - MAX_LISTED_RUN_COUNT;
  const pendingCount = listRequiredRuns().filter((run) => !hasScenarios(run)).length;
  const notes = [
    runs.length < allRuns.length && `${runs.length} of ${formatCount(allRuns.length, "run")}.`,
    omittedCount > 0 && `${omittedCount} more. Use the filter to list them.`,
    pendingCount > 0 && `Loading ${formatCount(pendingCount, "scenario")}.`,
  ];
  renderInto(
    "run-list",
    ...runs.slice(0, MAX_LISTED_RUN_COUNT).map(createListEntry),
    createElement("p", "muted", notes.filter(Boolean).join(" ")),
  );
}

/** Sends one request at a time, so that a long list does not delay the refresh of the page. */
async function fetchDetails() {
  for (const run of listRequiredRuns()) {
    await fetchScenario(run);
    await fetchScenario(baselineRunsByGraphId.get(run.graph_id) ?? run);
    if (durationsByRunId.get(run.run_id)?.tick !== run.committed_tick) {
      const seconds = sumTickSeconds(await fetchJson(`runs/${run.run_id}/timings`));
      durationsByRunId.set(run.run_id, { tick: run.committed_tick, seconds });
    }
  }
}

export function renderRunList(runs, newSelectedRun) {
  allRuns = runs;
  selectedRun = newSelectedRun;
  const newestFirst = runs.filter((run) => run.fork_tick < 0).sort((first, second) => second.run_id - first.run_id);
  baselineRunsByGraphId = new Map(newestFirst.map((run) => [run.graph_id, run]));
  renderEntries();
  if (!isFetching) {
    isFetching = true;
    // The next refresh repeats a failed request, and reports a lost connection.
    fetchDetails()
      .then(renderEntries, console.debug)
      .finally(() => (isFetching = false));
  }
}

getElement("run-filter").addEventListener("input", renderEntries);
