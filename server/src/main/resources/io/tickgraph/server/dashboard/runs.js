// The progress of runs, and the summary of the selected one.

import { createBadge, createElement, createMeter, renderInto, showMessage } from "./dom.js";
import { formatCompact, formatCount, formatDuration, formatInteger, formatTime } from "./format.js";
import { findScenario, getScenarioName } from "./scenarios.js";

const RATE_WINDOW_MILLIS = 30_000;
/** So many commits are kept beyond the window. Fewer may all belong to one burst. */
const MIN_COMMIT_COUNT = 5;
const MIN_STALL_SECONDS = 3;
const MIN_STALL_TICK_COUNT = 3;
const NO_VALUE = "–";

/** The recently observed commits of each running run, oldest first. */
let commitsByRunId = new Map();
let lastPollMillis;

export function hasEnded(run) {
  return ["COMPLETED", "FAILED", "CANCELLED"].includes(run.state);
}

export function isPlaced(run) {
  return !hasEnded(run) && run.state !== "QUEUED";
}

/** Puts running and paused runs first, then queued ones by position, then the rest; otherwise the newest first. */
export function sortRuns(runs) {
  const getRank = (run) => (hasEnded(run) ? 2 : Number(run.state === "QUEUED"));
  return [...runs].sort(
    (first, second) =>
      getRank(first) - getRank(second) || first.queue_position - second.queue_position || second.run_id - first.run_id,
  );
}

export function recordCommits(runs) {
  const millis = performance.now();
  lastPollMillis = millis;
  const runningRuns = runs.filter((run) => run.state === "RUNNING" && run.committed_tick >= 0);
  commitsByRunId = new Map(runningRuns.map((run) => [run.run_id, commitsByRunId.get(run.run_id) ?? []]));
  for (const run of runningRuns) {
    const commits = commitsByRunId.get(run.run_id);
    if (commits.at(-1)?.tick !== run.committed_tick) {
      commits.push({ millis, tick: run.committed_tick });
    }
    while (commits.length > MIN_COMMIT_COUNT && millis - commits[0].millis > RATE_WINDOW_MILLIS) {
      commits.shift();
    }
  }
}

/**
 * Returns 0 until enough commits have been observed. Ticks continue while commits are delayed, as without a quorum, so a
 * rate from such a commit is too high. The result is therefore the lowest from any commit of the older half.
 */
function computeObservedRate(run) {
  const commits = commitsByRunId.get(run.run_id) ?? [];
  const last = commits.at(-1);
  const hasSingleTicks = commits.length > 1 && last.tick - commits[0].tick < commits.length;
  if (commits.length < MIN_COMMIT_COUNT && !hasSingleTicks) {
    return 0;
  }
  const olderHalf = commits.slice(0, Math.ceil(commits.length / 2));
  return Math.min(...olderHalf.map((first) => (1000 * (last.tick - first.tick)) / (last.millis - first.millis)));
}

/** Returns the time since the last observed commit if the next one is overdue, and otherwise 0. */
function computeStallSeconds(run) {
  const lastCommit = commitsByRunId.get(run.run_id)?.at(-1);
  const seconds = lastCommit ? (lastPollMillis - lastCommit.millis) / 1000 : 0;
  const rate = computeObservedRate(run);
  return seconds >= MIN_STALL_SECONDS && (rate <= 0 || seconds * rate >= MIN_STALL_TICK_COUNT) ? seconds : 0;
}

function computeTicksPerSecond(run) {
  return computeStallSeconds(run) > 0 ? 0 : computeObservedRate(run);
}

export function formatTimeLeft(run) {
  const ticksPerSecond = computeTicksPerSecond(run);
  return ticksPerSecond > 0 ? formatDuration((run.final_tick - run.committed_tick) / ticksPerSecond) : "";
}

export function formatProgress(run) {
  return `${run.committed_tick < 0 ? NO_VALUE : formatInteger(run.committed_tick)} / ${formatInteger(run.final_tick)}`;
}

export function formatVerifiedTick(run) {
  return run.verified_tick < 0 ? "none" : formatInteger(run.verified_tick);
}

function countUnverifiedTicks(run) {
  return run.committed_tick - run.verified_tick;
}

/** A run in any state can have suspect or unverified ticks. "suspect" implies "unverified". */
export function listStateLabels(run) {
  const warning = run.first_suspect_tick >= 0 ? "suspect" : countUnverifiedTicks(run) > 0 && "unverified";
  return [run.state.toLowerCase(), warning].filter(Boolean);
}

export function createStateBadges(run) {
  return createElement("span", "badges", ...listStateLabels(run).flatMap((label) => [" ", createBadge(label)]));
}

export function formatTitle(run) {
  return [getScenarioName(run), run.name].filter(Boolean).join(" · ");
}

export function listLabels(run) {
  const parentName = run.parent_run_id >= 0 ? ` of run ${run.parent_run_id}` : "";
  return [
    run.queue_position > 0 && `position ${run.queue_position}`,
    run.owner,
    run.priority !== "normal" && `${run.priority} priority`,
    run.fork_tick >= 0 && `fork${parentName} at tick ${formatInteger(run.fork_tick)}`,
    findScenario(run) && `seed=${findScenario(run).seed}`,
  ].filter(Boolean);
}

export function createOverrideList(run) {
  return createElement("div", "overrides", ...run.overrides.map((override) => createElement("span", "", override)));
}

export function createProgressMeter(run) {
  return createMeter((run.committed_tick + 1) / (run.final_tick + 1), listStateLabels(run).at(-1));
}

/** Counts the replicas on live workers, since `replica_count` is only the target. */
function formatReplicas(run, shards, cluster) {
  const liveWorkerNames = new Set(cluster.workers.map((worker) => worker.name));
  const counts = shards.map((shard) => shard.replicas.filter((name) => liveWorkerNames.has(name)).length);
  const [minCount, maxCount] = [Math.min(...counts), Math.max(...counts)];
  const text = (minCount < maxCount ? `${minCount}–` : "") + formatCount(maxCount, "live replica");
  return minCount < run.replica_count ? `${text} of ${run.replica_count}` : text;
}

function createLagNotes(run) {
  const tickCount = countUnverifiedTicks(run);
  const text = `${formatCount(tickCount, "tick")} unverified`;
  return tickCount > 0 ? [" ", createElement("span", "badge unverified", text)] : [];
}

/** `lastTick` is undefined before tick 0. */
export function renderRunSummary(run, lastTick, shards, cluster) {
  const stallSeconds = computeStallSeconds(run);
  const ticksPerSecond = computeTicksPerSecond(run);
  const details = [
    ...listLabels(run),
    `submitted ${formatTime(run.submitted_at)}`,
    formatCount(run.shard_count, "shard") + (isPlaced(run) ? ` × ${formatReplicas(run, shards, cluster)}` : ""),
    run.coordinator,
  ];
  const title = createElement("span", "muted", formatTitle(run));
  const createEstimate = (text) => text && createElement("span", "estimate", text);
  const statistics = {
    "Committed tick": formatProgress(run),
    "Time left": createEstimate(formatTimeLeft(run)),
    "Ticks per second": ticksPerSecond > 0 && createEstimate(formatCompact(ticksPerSecond)),
    "Verified tick": createElement("span", "", formatVerifiedTick(run), ...createLagNotes(run)),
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
      createElement("h1", "", `Run ${run.run_id} `, title, createStateBadges(run)),
      createElement("span", "muted", details.filter(Boolean).join(" · ")),
    ),
    createOverrideList(run),
    createProgressMeter(run),
    createElement("div", "statistics", ...Object.entries(statistics).map(createStatistic)),
  );
  const warning = `Ticks from ${formatInteger(run.first_suspect_tick)} on may be wrong and are not shown. `;
  const stallNote = stallSeconds > 0 ? `No tick has been committed for at least ${Math.floor(stallSeconds)} s.` : "";
  showMessage("run-reason", (run.first_suspect_tick >= 0 ? warning : "") + (run.reason || stallNote));
}
