// The style and visibility of each counter's curve. A user's choice applies to the counter's name in every run.

const SELECTION_KEY = "tickgraph.counters";
const MAX_DEFAULT_COUNT = 8;
const COLORS = ["#64748b", "#f59e0b", "#ef4444", "#10b981", "#3b82f6", "#a855f7", "#92400e", "#ec4899"];
const GOLDEN_ANGLE_DEGREES = 137.5;
const LINES = [
  { borderStyle: "solid", dash: [] },
  { borderStyle: "dashed", dash: [7, 4] },
  { borderStyle: "dotted", dash: [2, 3] },
];

function readSelection() {
  return new Map(JSON.parse(sessionStorage.getItem(SELECTION_KEY)));
}

export function storeVisibility(name, isVisible) {
  sessionStorage.setItem(SELECTION_KEY, JSON.stringify([...readSelection().set(name, isVisible)]));
}

/** In a compartmental model, the susceptible and recovered states are usually far larger than the infected ones. */
function listDefaultNames(names, infectedStates) {
  const states = names.filter((name) => names.includes(`new_${name}`));
  const knownStates = states.filter((name) => infectedStates.includes(name));
  const fallbackNames = states.length > 2 ? states.slice(1) : names;
  return (knownStates.length > 0 ? knownStates : fallbackNames).slice(0, MAX_DEFAULT_COUNT);
}

/** Returns `name`, `color`, `borderStyle`, `dash` and `isVisible` for each of `names`. */
export function describeSeries(names, infectedStates) {
  const selection = readSelection();
  const defaultNames = listDefaultNames(names, infectedStates);
  return names.map((name, index) => ({
    name,
    color: COLORS[index] ?? `hsl(${(index * GOLDEN_ANGLE_DEGREES) % 360} 70% ${index % 2 === 0 ? 40 : 55}%)`,
    ...LINES[Math.floor(index / COLORS.length) % LINES.length],
    isVisible: selection.get(name) ?? defaultNames.includes(name),
  }));
}
