// The list of runs.

import { UnauthorizedError, fetchJson } from "./api.js";
import { createElement, getElement, renderInto } from "./dom.js";
import { formatCount, formatDuration } from "./format.js";
import { filterRuns, hasFilter } from "./run-filter.js";
import {
  createOverrideList,
  createProgressMeter,
  createStateBadges,
  formatProgress,
  formatTimeLeft,
  formatTitle,
  formatVerifiedTick,
  listLabels,
} from "./runs.js";
import { fetchScenario, findScenario } from "./scenarios.js";
import { sumTickSeconds } from "./timings.js";

const MAX_LISTED_RUN_COUNT = 200;

/** The total tick time of each run, and the committed tick at which it was fetched. */
const durationsByRunId = new Map();

let allRuns = [];
let selectedRun;
let isFetching = false;

/** A filter needs the scenarios of all runs. */
function listRequiredRuns() {
  return hasFilter() ? allRuns : allRuns.slice(0, MAX_LISTED_RUN_COUNT);
}

function createProgress(run) {
  const timeLeft = formatTimeLeft(run);
  const estimate = createElement("span", "estimate", timeLeft && `${timeLeft} left`);
  return createElement("div", "progress muted", createProgressMeter(run), formatProgress(run), estimate);
}

function createListEntry(run) {
  const seconds = durationsByRunId.get(run.run_id)?.seconds;
  const details = [
    ...listLabels(run),
    seconds > 0 && `duration ${formatDuration(seconds)}`,
    `verified tick ${formatVerifiedTick(run)}`,
  ];
  const hasProgress = run.state !== "COMPLETED" && run.committed_tick >= 0;
  const title = createElement("span", "", createElement("b", "", `Run ${run.run_id}`), ` ${formatTitle(run)}`);
  const link = createElement(
    "a",
    run === selectedRun ? "card selected" : "card",
    createElement("div", "row", title, createStateBadges(run)),
    createOverrideList(run),
    createElement("div", "muted", details.filter(Boolean).join(" · ")),
    ...(hasProgress ? [createProgress(run)] : []),
  );
  link.href = `#${run.run_id}`;
  return link;
}

function renderEntries() {
  const runs = filterRuns(allRuns);
  const omittedCount = runs.length - MAX_LISTED_RUN_COUNT;
  const pendingCount = listRequiredRuns().filter((run) => !findScenario(run)).length;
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

async function fetchRunDetails(run) {
  await fetchScenario(run);
  if (durationsByRunId.get(run.run_id)?.tick !== run.committed_tick) {
    const seconds = sumTickSeconds(await fetchJson(`runs/${run.run_id}/timings`));
    durationsByRunId.set(run.run_id, { tick: run.committed_tick, seconds });
  }
}

/** Sends one request at a time, so that a long list does not delay the refresh of the page. */
async function fetchDetails() {
  for (const run of listRequiredRuns()) {
    try {
      await fetchRunDetails(run);
    } catch (error) {
      // Any other failure may be permanent for this run alone, and must not exclude the later runs.
      if (error instanceof UnauthorizedError) {
        throw error;
      }
      console.debug(error);
    }
  }
}

export function renderRunList(runs, newSelectedRun) {
  allRuns = runs;
  selectedRun = newSelectedRun;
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
