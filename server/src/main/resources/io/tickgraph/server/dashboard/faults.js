// What the page observes about faults, because the commit log does not store it.

import { fetchJson } from "./api.js";
import { isPlaced } from "./runs.js";
import { listUnreachableCoordinators } from "./workers.js";

const BASELINE_TICK_COUNT = 20;

const failuresByRunId = new Map();

/** By takeover; null if this coordinator does not have its tick times. */
const lostSecondsByKey = new Map();

let unreachableNames = [];

/** Adds an event to each placed run for each coordinator that has become unreachable. */
export function recordCoordinatorFailures(cluster, runs) {
  const previousNames = unreachableNames;
  unreachableNames = listUnreachableCoordinators(cluster);
  for (const name of unreachableNames.filter((name) => !previousNames.includes(name))) {
    for (const run of runs.filter(isPlaced)) {
      const event = {
        time: new Date().toISOString(),
        type: "unreachable",
        shard: -1,
        from_tick: run.committed_tick,
        to_tick: run.committed_tick,
        worker: "",
        detail: `${name}, as observed by this page`,
      };
      failuresByRunId.set(run.run_id, [...listCoordinatorFailures(run), event]);
    }
  }
}

export function listCoordinatorFailures(run) {
  return failuresByRunId.get(run.run_id) ?? [];
}

/** Returns undefined while no tick has ended after the takeover, and null if `tickTimes` starts after it. */
function computeLostSeconds(events, tickTimes) {
  const findTickIndex = (event) => tickTimes.findIndex((time) => time.epoch_millis > Date.parse(event.time));
  const [firstIndex, lastIndex] = [events[0], events.at(-1)].map(findTickIndex);
  if (tickTimes.length === 0 || firstIndex === 0) {
    return null;
  }
  if (lastIndex < 0) {
    return undefined;
  }
  const durations = tickTimes.map((time) => time.duration_nanos / 1e9);
  const medianSeconds = durations.slice(0, firstIndex).sort((first, second) => first - second)[firstIndex >> 1];
  return durations.slice(firstIndex, lastIndex + 1).reduce((sum, seconds) => sum + Math.max(0, seconds - medianSeconds), 0);
}

/** Returns by how much the takeover that consists of `events` delayed the run, or a nullish value if that is unknown. */
export async function fetchLostSeconds(run, events) {
  const key = `${run.run_id} ${events[0].detail} ${events.at(-1).time}`;
  if (lostSecondsByKey.get(key) === undefined && isPlaced(run)) {
    const fromTick = Math.max(0, ...events.map((event) => event.to_tick - BASELINE_TICK_COUNT));
    const tickTimes = await fetchJson(`runs/${run.run_id}/tick-times?from=${fromTick}`);
    lostSecondsByKey.set(key, computeLostSeconds(events, tickTimes));
  }
  return lostSecondsByKey.get(key);
}
