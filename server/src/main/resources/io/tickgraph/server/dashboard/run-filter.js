// The filter of the run list.

import { getElement } from "./dom.js";
import { getStateLabel } from "./runs.js";
import { findScenario, getScenarioName } from "./scenarios.js";

/** Gives the equivalent spellings of a `--set` argument one form: without quotes, and with `a.0` for `a[0]`. */
function splitWords(text) {
  return text.toLowerCase().replace(/["']/g, "").replace(/(\w)\[(\d+)]/g, "$1.$2").split(/\s+/).filter(Boolean);
}

/** `fieldWords` have the form KEY=VALUE; `shownWords` are those on the run's card. */
function indexRun(run) {
  const fields = {
    run: run.run_id,
    name: run.name,
    scenario: getScenarioName(run) ?? "",
    owner: run.owner,
    state: getStateLabel(run),
    priority: run.priority,
    parent: run.parent_run_id < 0 ? "" : run.parent_run_id,
  };
  const fieldTexts = Object.entries(fields).map(([key, value]) => `${key}=${value}`);
  return {
    fieldWords: splitWords([...fieldTexts, ...run.overrides, ...(findScenario(run)?.settings ?? [])].join(" ")),
    shownWords: splitWords([...Object.values(fields), ...run.overrides].join(" ")),
  };
}

/** A term KEY=VALUE must match the whole key and value, so that seed=1 excludes seed=12. */
function matchesTerm({ fieldWords, shownWords }, term) {
  if (!term.includes("=")) {
    return shownWords.some((word) => word.includes(term));
  }
  return term.endsWith("=") ? fieldWords.some((word) => word.startsWith(term)) : fieldWords.includes(term);
}

export function hasFilter() {
  return getElement("run-filter").value.trim() !== "";
}

export function filterRuns(runs) {
  const terms = splitWords(getElement("run-filter").value);
  const matchesTerms = (index) => terms.every((term) => matchesTerm(index, term));
  return terms.length === 0 ? runs : runs.filter((run) => matchesTerms(indexRun(run)));
}
