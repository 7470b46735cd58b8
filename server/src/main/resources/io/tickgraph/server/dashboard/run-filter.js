// The filter of the run list.

import { getElement } from "./dom.js";
import { formatTitle, listLabels, listStateLabels } from "./runs.js";
import { findScenario, getScenarioName } from "./scenarios.js";

/** Gives the equivalent spellings of a `--set` argument one form: without quotes, and with `a.0` for `a[0]`. */
function normalizeText(text) {
  return `${text}`.toLowerCase().replace(/["']/g, "").replace(/(\w)\[(\d+)]/g, "$1.$2").replace(/\s+/g, " ").trim();
}

/** Writes the fractional VALUE of a model's KEY=VALUE in one form, such as 0.5 for 5.0e-1. Integers may have 64 bits. */
function normalizeValue(text) {
  const setting = /^(model\.[^=]+=)(-?\d+(?=[.e])(?:\.\d+)?(?:e[+-]?\d+)?)$/;
  return text.replace(setting, (_, key, number) => `${key}${Number(number)}`);
}

/** Makes one term of "run 14" or "of run 14", as a card shows them, so that the number must be the whole id. */
function joinRunReferences(terms) {
  return terms
    .join("\n")
    .replace(/^(of\n)?run\n\d+$/gm, (reference) => reference.replaceAll("\n", " "))
    .split("\n")
    .filter(Boolean);
}

/** Splits at spaces, except within quotes, brackets or braces. */
function splitTerms(text) {
  const terms = [""];
  let depth = 0;
  for (const token of text.match(/"[^"]*"|(?<!\w)'[^']*'|./g) ?? []) {
    depth += Number(["[", "{"].includes(token)) - Number(["]", "}"].includes(token));
    if (depth <= 0 && token.trim() === "") {
      terms.push("");
    } else {
      terms[terms.length - 1] += token;
    }
  }
  return joinRunReferences(terms.map(normalizeText).filter(Boolean));
}

/** `fieldTexts` have the form KEY=VALUE; `valueTexts` and `labelTexts` are those on the run's card. */
function indexRun(run) {
  const fields = [
    ["run", run.run_id],
    ["name", run.name],
    ["scenario", getScenarioName(run) ?? ""],
    ["owner", run.owner],
    ...listStateLabels(run).map((label) => ["state", label]),
    ["priority", run.priority],
    ["parent", run.parent_run_id < 0 ? "" : run.parent_run_id],
  ];
  const settings = [...run.overrides, ...(findScenario(run)?.settings ?? [])];
  return {
    fieldTexts: [...fields.map(([key, value]) => `${key}=${value}`), ...settings].map(normalizeText).map(normalizeValue),
    valueTexts: [...fields.map(([, value]) => value), ...run.overrides].map(normalizeText),
    labelTexts: ["run", formatTitle(run), ...listLabels(run)].map(normalizeText),
  };
}

/** A term KEY=VALUE must match the whole key and value, so that seed=1 excludes seed=12. */
function matchesTerm({ fieldTexts, valueTexts, labelTexts }, term) {
  const containsTerm = (text) => text.includes(term);
  const [, parentPrefix, runId] = term.match(/^(of )?run (\d+)$/) ?? [];
  if (runId) {
    return fieldTexts.includes(`${parentPrefix ? "parent" : "run"}=${runId}`) || valueTexts.some(containsTerm);
  }
  if (!term.includes("=")) {
    return [...valueTexts, ...labelTexts].some(containsTerm);
  }
  return term.endsWith("=")
    ? fieldTexts.some((text) => text.startsWith(term))
    : fieldTexts.includes(normalizeValue(term));
}

export function hasFilter() {
  return getElement("run-filter").value.trim() !== "";
}

export function filterRuns(runs) {
  const terms = splitTerms(getElement("run-filter").value);
  const matchesTerms = (index) => terms.every((term) => matchesTerm(index, term));
  return terms.length === 0 ? runs : runs.filter((run) => matchesTerms(indexRun(run)));
}
