// The timeline and table of a run's events.

import { createBadge, createElement, createTable, renderInto } from "./dom.js";
import { formatInteger, formatTime } from "./format.js";

const GROUP_INTERVAL_MILLIS = 2000;
const MAX_GROUP_COUNT = 500;

/** Combines the events that one fault causes on many shards, and consecutive migrations. The newest group is first. */
function groupEvents(events) {
  const groups = [];
  const latestGroupsByCause = new Map();
  for (const event of events) {
    const cause = `${event.type} ${event.detail}`;
    const group = latestGroupsByCause.get(cause);
    const isRecent = group && Date.parse(event.time) - Date.parse(group[0].time) < GROUP_INTERVAL_MILLIS;
    if (event.type === "migration" && groups.at(-1)?.[0].type === "migration") {
      groups.at(-1).push(event);
    } else if (isRecent && event.shard >= 0) {
      group.push(event);
    } else {
      groups.push([event]);
      latestGroupsByCause.set(cause, groups.at(-1));
    }
  }
  return groups.reverse();
}

function formatDistinct(values, maxCount) {
  const distinctValues = [...new Set(values)];
  const omittedCount = distinctValues.length - maxCount;
  return distinctValues.slice(0, maxCount).join(", ") + (omittedCount > 0 ? ` and ${omittedCount} more` : "");
}

function createCells(group) {
  const fromTick = Math.max(0, Math.min(...group.map((event) => event.from_tick)));
  const toTick = Math.max(0, ...group.map((event) => event.to_tick));
  return [
    formatTime(group[0].time),
    createBadge(group[0].type),
    formatDistinct(group.map((event) => event.detail), 1),
    group[0].shard < 0 ? "all" : formatDistinct(group.map((event) => event.shard), 5),
    fromTick < toTick ? `${formatInteger(fromTick)}–${formatInteger(toTick)}` : formatInteger(toTick),
    formatDistinct(group.map((event) => event.worker), 3),
  ];
}

function createMarker([event], lastTick) {
  const marker = createElement("span", event.type);
  marker.style.left = `${(100 * Math.max(0, event.to_tick)) / lastTick}%`;
  marker.title = `Tick ${event.to_tick}: ${event.type} ${event.detail}`;
  return marker;
}

export function renderEvents(run, events) {
  const groups = groupEvents(events).slice(0, MAX_GROUP_COUNT);
  const lastTick = Math.max(1, run.committed_tick, ...events.map((event) => event.to_tick));
  renderInto(
    "timeline",
    createElement("span", "muted", "tick 0"),
    createElement("div", "axis", ...groups.map((group) => createMarker(group, lastTick))),
    createElement("span", "muted", formatInteger(lastTick)),
  );
  renderInto(
    "events",
    groups.length === 0
      ? createElement("span", "muted", "No events.")
      : createTable(["Time", "Event", "Detail", "Shards", "Ticks", "Workers"], groups.map(createCells)),
  );
}
