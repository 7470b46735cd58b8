// The list of runs, and the progress of the selected one.

import { createBadge, createElement, createMeter, renderInto, showMessage } from "./dom.js";
import { formatCompact, formatCount, formatDuration, formatInteger, formatTime } from "./format.js";

const RATE_WINDOW_MILLIS = 30_000;
const MAX_LISTED_RUN_COUNT = 200;
const NO_VALUE = "–";

/** The recently observed commits of each running run, oldest first. */
let commitsByRunId = new Map();

export function hasEnded(run) {
  return ["COMPLETED", "FAILED", "CANCELLED"].includes(run.state);
}

/** Puts running and paused runs first, then queued ones; within each, the newest first. */
export function sortRuns(runs) {
  const getRank = (run) => (hasEnded(run) ? 2 : Number(run.state === "QUEUED"));
  return [...runs].sort((first, second) => getRank(first) - getRank(second) || second.run_id - first.run_id);
}

export function recordCommits(runs) {
  const millis = performance.now();
  const runningRuns = runs.filter((run) => run.state === "RUNNING" && run.committed_tick >= 0);
  commitsByRunId = new Map(runningRuns.map((run) => [run.run_id, commitsByRunId.get(run.run_id) ?? []]));
  for (const run of runningRuns) {
    const commits = commitsByRunId.get(run.run_id);
    if (commits.at(-1)?.tick !== run.committed_tick) {
      commits.push({ millis, tick: run.committed_tick });
    }
    while (commits.length > 2 && millis - commits[0].millis > RATE_WINDOW_MILLIS) {
      commits.shift();
    }
  }
}

/** Returns 0 until two commits have been observed. */
function computeTicksPerSecond(run) {
  const [first, ...later] = commitsByRunId.get(run.run_id) ?? [];
  const last = later.at(-1);
  return last ? (1000 * (last.tick - first.tick)) / (last.millis - first.millis) : 0;
}

function formatTimeLeft(run) {
  const ticksPerSecond = computeTicksPerSecond(run);
  return ticksPerSecond > 0 ? formatDuration((run.final_tick - run.committed_tick) / ticksPerSecond) : "";
}

function formatProgress(run) {
  return `${run.committed_tick < 0 ? NO_VALUE : formatInteger(run.committed_tick)} / ${formatInteger(run.final_tick)}`;
}

/** A run can become suspect after it has completed. */
function getStateLabel(run) {
  return run.first_suspect_tick >= 0 ? "suspect" : run.state.toLowerCase();
}

function listLabels(run) {
  return [
    run.name,
    run.owner,
    run.priority !== "normal" && `${run.priority} priority`,
    run.queue_position > 0 && `position ${run.queue_position}`,
  ].filter(Boolean);
}

function createProgressMeter(run) {
  return createMeter((run.committed_tick + 1) / (run.final_tick + 1), getStateLabel(run));
}

function createListEntry(run, isSelected) {
  const timeLeft = formatTimeLeft(run);
  const link = createElement(
    "a",
    isSelected ? "card selected" : "card",
    createElement("span", "row", createElement("b", "", `Run ${run.run_id}`), createBadge(getStateLabel(run))),
    createElement("span", "muted", listLabels(run).join(" · ")),
    createProgressMeter(run),
    createElement("span", "row muted", formatProgress(run), createElement("span", "", timeLeft && `${timeLeft} left`)),
  );
  link.href = `#${run.run_id}`;
  return link;
}

export function renderRunList(runs, selectedRun) {
  const omittedCount = runs.length - MAX_LISTED_RUN_COUNT;
  renderInto(
    "run-list",
    ...runs.slice(0, MAX_LISTED_RUN_COUNT).map((run) => createListEntry(run, run === selectedRun)),
    createElement("p", "muted", omittedCount > 0 ? `${omittedCount} more. Add #RUN to the URL to open one.` : ""),
  );
}

/** `lastTick` is undefined before tick 0. */
export function renderRunSummary(run, lastTick, shards) {
  const ticksPerSecond = computeTicksPerSecond(run);
  const details = [
    ...listLabels(run),
    `submitted ${formatTime(run.submitted_at)}`,
    run.fork_tick >= 0 && `forked at tick ${run.fork_tick}`,
    run.parent_run_id >= 0 && `parent run ${run.parent_run_id}`,
    `${formatCount(run.shard_count, "shard")} × ${formatCount(run.replica_count, "replica")}`,
    run.coordinator,
  ];
  const statistics = {
    "Committed tick": formatProgress(run),
    "Time left": formatTimeLeft(run),
    "Ticks per second": ticksPerSecond > 0 && formatCompact(ticksPerSecond),
    "Signals in the last tick": lastTick && formatCompact(lastTick.signals_sent),
    "Shard takeovers": formatInteger(shards.reduce((sum, shard) => sum + shard.recovery_count, 0)),
  };
  const createStatistic = ([label, value]) =>
    createElement("div", "", createElement("span", "muted", label), createElement("b", "", value || NO_VALUE));
  renderInto(
    "run-summary",
    createElement(
      "div",
      "row",
      createElement("h1", "", `Run ${run.run_id} `, createBadge(getStateLabel(run))),
      createElement("span", "muted", details.filter(Boolean).join(" · ")),
    ),
    createProgressMeter(run),
    createElement("div", "statistics", ...Object.entries(statistics).map(createStatistic)),
  );
  const warning = `Ticks from ${formatInteger(run.first_suspect_tick)} on may be wrong and are not shown. `;
  showMessage("run-reason", (run.first_suspect_tick >= 0 ? warning : "") + run.reason);
}
