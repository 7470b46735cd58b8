// The scenarios of runs. They never change, so each is fetched once.

import { fetchJson } from "./api.js";

/** A larger array or table, such as an inlined file, is compared as one value. */
const MAX_EXPANDED_ENTRY_COUNT = 64;
const MAX_VALUE_LENGTH = 60;
const IGNORED_KEYS = ["seed", "ancestors", "format_version", "inlined_keys"];

const scenariosByRunId = new Map();

/** Holds one copy of each value, since the runs of a sweep inline the same files. */
const internedValues = new Map();

function internValue(text) {
  if (!internedValues.has(text)) {
    internedValues.set(text, text);
  }
  return internedValues.get(text);
}

function isContainer(value) {
  return value instanceof Object;
}

/** Returns [key path, text] for each leaf of `value`. */
function flattenValue(path, value) {
  if (!isContainer(value)) {
    return [[path, String(value)]];
  }
  const entries = Object.entries(value);
  if (Array.isArray(value) && !value.some(isContainer)) {
    return [[path, internValue(`[${value.join(", ")}]`)]];
  }
  if (entries.length > MAX_EXPANDED_ENTRY_COUNT) {
    return [[path, internValue(JSON.stringify(value))]];
  }
  const formatPath = (key) => (Array.isArray(value) ? `${path}[${key}]` : `${path}.${key}`);
  return entries.flatMap(([key, child]) => flattenValue(formatPath(key), child));
}

function parseScenario(json) {
  // Numbers keep their source text, because a seed has 64 bits.
  const root = JSON.parse(json, (_key, value, context) => (typeof value === "number" && context?.source) || value);
  const entries = Object.entries(root).filter(([key]) => !IGNORED_KEYS.includes(key));
  return { seed: root.seed, values: new Map(entries.flatMap(([key, value]) => flattenValue(key, value))) };
}

/** Returns undefined until `fetchScenario` has completed for `run`. */
export function findScenario(run) {
  return scenariosByRunId.get(run.run_id);
}

/** In a fork, `origin` is the scenario of the ticks before the fork. */
export async function fetchScenario(run) {
  if (!findScenario(run)) {
    const { segments } = await fetchJson(`runs/${run.run_id}/inputs`);
    const [scenario, origin] = segments
      .slice(-2)
      .reverse()
      .map((segment) => ({ ...parseScenario(segment.scenario_json), runId: segment.run_id }));
    scenariosByRunId.set(run.run_id, { ...scenario, runId: run.run_id, origin });
  }
  return findScenario(run);
}

/** Returns the states that transmit, or none if the model's parameters do not name them. */
export function listInfectiousStates(scenario) {
  return [...scenario.values]
    .filter(([path]) => /^model\.transmissions\[\d+]\.contact$/.test(path))
    .flatMap(([, text]) => text.replace(/^\[|]$/g, "").split(", "));
}

/** Returns KEY=VALUE for each key in which `scenario` differs from `baseline`. */
export function listOverrides(scenario, baseline) {
  const truncateValue = (text) => (text.length > MAX_VALUE_LENGTH ? `${text.slice(0, MAX_VALUE_LENGTH)}…` : text);
  return [...new Set([...scenario.values.keys(), ...baseline.values.keys()])]
    .filter((path) => scenario.values.get(path) !== baseline.values.get(path))
    .map((path) => (scenario.values.has(path) ? `${path}=${truncateValue(scenario.values.get(path))}` : `${path} unset`));
}
