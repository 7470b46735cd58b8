// The map of a run's shards.

import { createElement, createLegendEntry, getElement, renderInto } from "./dom.js";
import { isPlaced } from "./runs.js";

const LEGEND_KINDS = ["active", "sleeping", "waiting", "replaying", "lost", "recovered"];
const ASPECT_RATIO = 4;
const MIN_COLUMN_COUNT = 12;
const USER_PAUSE_REASON = "Paused by the user";

/** A replay is known to have ended once the run has committed a tick after the replayed ones. */
function classifyShard(run, shard, liveWorkerNames, replayedTick) {
  if (!isPlaced(run)) {
    return "idle";
  }
  if (shard.worker === "" && run.state === "RUNNING" && run.committed_tick <= run.fork_tick) {
    return "idle";
  }
  // Such a run gives up its workers when another run needs them.
  if (shard.worker === "" && run.reason.startsWith(USER_PAUSE_REASON)) {
    return "waiting";
  }
  if (!liveWorkerNames.has(shard.worker)) {
    return "lost";
  }
  if (run.state === "PAUSED") {
    return "waiting";
  }
  if (run.committed_tick <= replayedTick) {
    return "replaying";
  }
  return shard.sleeping ? "sleeping" : "active";
}

export function renderShards(run, shards, events, cluster) {
  const liveWorkerNames = new Set(cluster.workers.map((worker) => worker.name));
  const replays = events.filter((event) => event.type === "replay");
  const replayedTicks = new Map(replays.map((event) => [event.shard, event.to_tick]));
  const cells = shards.map((shard) => {
    const kind = classifyShard(run, shard, liveWorkerNames, replayedTicks.get(shard.shard) ?? -Infinity);
    const cell = createElement("span", shard.recovery_count > 0 ? `${kind} recovered` : kind);
    cell.title = [
      `Shard ${shard.shard}: ${kind}`,
      `Worker: ${shard.worker || "none"}`,
      `Replicas: ${shard.replicas.join(", ") || "none"}`,
      `Checkpoint tick: ${shard.checkpoint_tick < 0 ? "none" : shard.checkpoint_tick}`,
      `Takeovers: ${shard.recovery_count}`,
    ].join("\n");
    return cell;
  });
  const columnCount = Math.max(MIN_COLUMN_COUNT, Math.ceil(Math.sqrt(ASPECT_RATIO * shards.length)));
  getElement("shard-map").style.setProperty("--column-count", columnCount);
  const countCells = (kind) => cells.filter((cell) => cell.classList.contains(kind)).length;
  renderInto("shard-legend", ...LEGEND_KINDS.map((kind) => createLegendEntry(kind, countCells(kind))));
  renderInto("shard-map", ...cells);
}
