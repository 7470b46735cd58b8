// The timeline and table of a run's events.

import { createBadge, createElement, createTable, renderInto } from "./dom.js";
import { formatCount, formatDuration, formatInteger, formatTime } from "./format.js";

const GROUP_INTERVAL_MILLIS = 2000;
const MIGRATION_INTERVAL_MILLIS = 60_000;
const MAX_GROUP_COUNT = 500;
const MAX_PRECISE_SECONDS = 100;
const MAX_INLINE_DETAIL_LENGTH = 400;
const USER_REQUEST_TEXT = "by the user";
const HEADINGS = ["Time", "Event", "Detail", "Shards", "Tick", "Time lost", "Workers"];

function areSimultaneous(earlierEvent, laterEvent, intervalMillis = GROUP_INTERVAL_MILLIS) {
  return Date.parse(laterEvent.time) - Date.parse(earlierEvent.time) < intervalMillis;
}

function continuesMigrations(group, event) {
  return group?.[0].type === "migration" && areSimultaneous(group.at(-1), event, MIGRATION_INTERVAL_MILLIS);
}

/** Combines the events that one fault causes on many shards, and consecutive migrations. The newest group is first. */
function groupEvents(events) {
  const groups = [];
  const latestGroupsByCause = new Map();
  const takeoversByShard = new Map();
  for (const event of events) {
    const takeover = takeoversByShard.get(event.shard);
    takeoversByShard.delete(event.shard);
    // A takeover's replay is the next event of its shard.
    if (event.type === "replay" && takeover && areSimultaneous(takeover.event, event)) {
      takeover.group.push(event);
      continue;
    }
    const cause = `${event.type} ${event.detail}`;
    const group = latestGroupsByCause.get(cause);
    const isSameFault =
      group?.[0].recovery_tick === event.recovery_tick &&
      (areSimultaneous(group[0], event) || group[0].to_tick === event.to_tick);
    if (event.type === "migration" && continuesMigrations(groups.at(-1), event)) {
      groups.at(-1).push(event);
    } else if (isSameFault && event.shard >= 0 && event.type !== "migration") {
      group.push(event);
    } else {
      groups.push([event]);
      latestGroupsByCause.set(cause, groups.at(-1));
    }
    if (event.type === "takeover") {
      takeoversByShard.set(event.shard, { event, group: latestGroupsByCause.get(cause) });
    }
  }
  return groups.reverse();
}

function formatDistinct(values, maxCount) {
  const distinctValues = [...new Set(values)];
  const omittedCount = distinctValues.length - maxCount;
  return distinctValues.slice(0, maxCount).join(", ") + (omittedCount > 0 ? ` and ${omittedCount} more` : "");
}

/** Lists every shard, with consecutive ones as a range. */
function formatShards(group) {
  const shards = new Set(group.map((event) => event.shard).sort((first, second) => first - second));
  const starts = [...shards].filter((shard) => !shards.has(shard - 1));
  const ends = [...shards].filter((shard) => !shards.has(shard + 1));
  return starts.map((start, index) => (start === ends[index] ? start : `${start}–${ends[index]}`)).join(", ");
}

function formatDetail(group) {
  const replays = group.filter((event) => event.type === "replay");
  const causes = group.filter((event) => event.type !== "replay").map((event) => event.detail);
  const tickCount = Math.max(...replays.map((event) => event.to_tick - event.from_tick + 1));
  const sources = [...new Set(replays.map((event) => event.detail))].join(" or ");
  const replayText = replays.length > 0 && `replayed up to ${formatCount(tickCount, "tick")} ${sources}`;
  return [formatDistinct(causes, 1), replayText].filter(Boolean).join("; ");
}

/** A stack trace keeps its lines, and scrolls by itself. */
function createDetail(group) {
  const text = formatDetail(group);
  return text.includes("\n") || text.length > MAX_INLINE_DETAIL_LENGTH ? createElement("div", "long-text", text) : text;
}

function formatTimeRange(group) {
  const [firstTime, lastTime] = [group[0], group.at(-1)].map((event) => formatTime(event.time));
  return firstTime === lastTime ? firstTime : `${firstTime} to ${lastTime}`;
}

/** The delay of a resumption is that of its pause, and a migration or a change of verification has none. */
function hasTimeLost([event]) {
  return !["resume", "migration", "verification"].includes(event.type);
}

function formatTimeLost(group, groups) {
  const [event] = group;
  if (!hasTimeLost(group)) {
    return "";
  }
  if (event.lost_millis < 0) {
    return event.ongoing ? "ongoing" : "not measured";
  }
  const seconds = event.lost_millis / 1000;
  const rowCount = groups.filter((other) => hasTimeLost(other) && other[0].recovery_tick === event.recovery_tick).length;
  const duration = seconds < MAX_PRECISE_SECONDS ? `${seconds.toFixed(1)} s` : formatDuration(seconds);
  return rowCount > 1 ? `${duration}, shared by ${rowCount} rows` : duration;
}

/** Returns the group of the pause for a missing resource whose reason the run's summary shows, if there is one. */
function findCurrentShortage(run, groups) {
  const group = groups.find(([event]) => ["pause", "resume"].includes(event.type));
  const isShortage = (text) => !text.includes(USER_REQUEST_TEXT);
  return run.state === "PAUSED" && group?.[0].type === "pause" && [run.reason, group[0].detail].every(isShortage)
    ? group
    : undefined;
}

function createCells(group, groups, isCurrentShortage) {
  const ticks = group.map((event) => Math.max(0, event.to_tick));
  const [firstTick, lastTick] = [Math.min(...ticks), Math.max(...ticks)].map(formatInteger);
  return [
    formatTimeRange(group),
    createBadge(group[0].type),
    isCurrentShortage ? "for the reason above" : createDetail(group),
    group[0].shard < 0 ? "all" : formatShards(group),
    group[0].type === "migration" && firstTick !== lastTick ? `${firstTick}–${lastTick}` : lastTick,
    formatTimeLost(group, groups),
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
  const currentShortage = findCurrentShortage(run, groups);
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
      : createTable(HEADINGS, groups.map((group) => createCells(group, groups, group === currentShortage))),
  );
}
