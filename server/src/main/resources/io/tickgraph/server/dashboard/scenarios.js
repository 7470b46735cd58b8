// The scenarios of runs. They never change, so each is fetched once.

import { fetchJson } from "./api.js";

/** A larger array or table, such as an inlined file, is omitted from the settings. */
const MAX_EXPANDED_ENTRY_COUNT = 64;
const IGNORED_KEYS = ["ancestors", "format_version", "inlined_keys"];

const scenariosByRunId = new Map();

/** Returns KEY=VALUE, as in `--set`, for each leaf of `value`. */
function listSettings(path, value) {
  if (!(value instanceof Object)) {
    return [`${path}=${value}`];
  }
  const entries = Object.entries(value);
  return entries.length > MAX_EXPANDED_ENTRY_COUNT
    ? []
    : entries.flatMap(([key, child]) => listSettings(`${path}.${key}`, child));
}

/**
 * Returns the states of an epidemic model that transmit or have a transition to another infected or recovered state.
 * The alternative keys are those of an EpiHiper disease model. The result is empty for any other model.
 */
function listInfectedStates(model) {
  const listEntries = (array) => [array].flat().filter((entry) => entry instanceof Object);
  const listSources = (entry) => entry.from ?? entry.entryState;
  const transmissions = listEntries(model.transmissions ?? model.epihiper?.transmissions);
  const susceptibleStates = transmissions.flatMap(listSources);
  const progressingStates = listEntries(model.transitions ?? model.epihiper?.transitions)
    .filter((transition) => !susceptibleStates.includes(transition.to ?? transition.exitState))
    .flatMap(listSources)
    .filter((state) => !susceptibleStates.includes(state));
  return [...transmissions.flatMap((entry) => entry.contact ?? entry.contactState), ...progressingStates];
}

function parseScenario(json) {
  // Numbers keep their source text, because a seed has 64 bits.
  const root = JSON.parse(json, (_key, value, context) => (typeof value === "number" && context?.source) || value);
  const entries = Object.entries(root).filter(([key]) => !IGNORED_KEYS.includes(key));
  return {
    seed: root.seed,
    modelName: root.model.name,
    infectedStates: listInfectedStates(root.model),
    settings: entries.flatMap(([key, value]) => listSettings(key, value)),
  };
}

/** Returns undefined until `fetchScenario` has completed for `run`. */
export function findScenario(run) {
  return scenariosByRunId.get(run.run_id);
}

export async function fetchScenario(run) {
  if (!findScenario(run)) {
    const { segments } = await fetchJson(`runs/${run.run_id}/inputs`);
    scenariosByRunId.set(run.run_id, parseScenario(segments.at(-1).scenario_json));
  }
  return findScenario(run);
}

/** Falls back to the model's name, since a request need not name the scenario. */
export function getScenarioName(run) {
  return run.scenario_name || findScenario(run)?.modelName;
}
