// The chart of a run's counters.

import { fetchJson } from "./api.js";
import { getElement, showMessage } from "./dom.js";
import { formatCompact, formatInteger } from "./format.js";
import uPlot from "./uPlot.esm.js";

const MAX_TICK_COUNT = 50_000;
const VALUES_PER_REQUEST = 200_000;
const FIRST_PAGE_TICK_COUNT = 1000;
const HEIGHT = 290;
const COLORS = ["#64748b", "#f59e0b", "#ef4444", "#10b981", "#3b82f6", "#a855f7", "#ec4899", "#14b8a6"];
const AXIS_STYLE = {
  stroke: "#7b8798",
  font: "12px Inter, system-ui, sans-serif",
  grid: { stroke: "#7b879826", width: 1 },
  ticks: { show: false },
};

/** The latest committed ticks of one run. They never change, so each is fetched once. */
export class Curves {
  lastTick;
  #ticks = [];
  #valuesByCounter = new Map();
  #plot;
  #infectiousStates;

  /** `infectiousStates` is empty if they are unknown. */
  constructor(runId, infectiousStates) {
    this.runId = runId;
    this.#infectiousStates = infectiousStates;
  }

  /** Fetches one page of the ticks up to `committedTick`. */
  async fetchNewTicks(committedTick) {
    const oldestTick = committedTick - MAX_TICK_COUNT + 1;
    const fromTick = Math.max(oldestTick, (this.lastTick?.tick ?? -1) + 1);
    const counterCount = this.#valuesByCounter.size;
    const pageSize = counterCount > 0 ? Math.ceil(VALUES_PER_REQUEST / counterCount) : FIRST_PAGE_TICK_COUNT;
    const toTick = Math.min(committedTick, fromTick + pageSize - 1);
    if (fromTick > toTick) {
      return;
    }
    for (const tick of await fetchJson(`runs/${this.runId}/ticks?from=${fromTick}&to=${toTick}`)) {
      this.#appendTick(tick);
    }
    const expiredCount = this.#ticks.findIndex((tick) => tick >= oldestTick);
    this.#listColumns().forEach((column) => column.splice(0, expiredCount));
  }

  renderChart() {
    const container = getElement("curves");
    const size = { width: container.clientWidth, height: HEIGHT };
    const columns = this.#listColumns().map((column) => column.slice());
    if (this.#plot?.series.length !== columns.length) {
      this.destroyChart();
      this.#plot = new uPlot({ ...size, ...this.#createOptions() }, columns, container);
    } else {
      const { min, max } = this.#plot.scales.x;
      const isZoomed = min > this.#plot.data[0][0] || max < this.#plot.data[0].at(-1);
      this.#plot.setData(columns, !isZoomed);
      if (this.#plot.width !== size.width) {
        this.#plot.setSize(size);
      }
    }
    showMessage("curve-note", this.#ticks[0] > 0 ? `the latest ${formatInteger(MAX_TICK_COUNT)} ticks` : "");
  }

  destroyChart() {
    this.#plot?.destroy();
  }

  #listColumns() {
    return [this.#ticks, ...this.#valuesByCounter.values()];
  }

  /** A fork may add or remove counters. */
  #appendTick(tick) {
    for (const name of Object.keys(tick.counters)) {
      if (!this.#valuesByCounter.has(name)) {
        this.#valuesByCounter.set(name, Array(this.#ticks.length).fill(null));
      }
    }
    this.#valuesByCounter.forEach((values, name) => values.push(tick.counters[name] ?? null));
    this.#ticks.push(tick.tick);
    this.lastTick = tick;
  }

  #createOptions() {
    const names = [...this.#valuesByCounter.keys()];
    // In a compartmental model, the first and the last state are usually far larger than the infected ones.
    const states = names.filter((name) => this.#valuesByCounter.has(`new_${name}`));
    const infectiousStates = states.filter((name) => this.#infectiousStates.includes(name));
    const shownStates = new Set([...infectiousStates, ...states.slice(1, infectiousStates.length > 0 ? -1 : undefined)]);
    const shownNames = (states.length > 2 ? [...shownStates] : names).slice(0, COLORS.length);
    // Without a cursor, the legend shows the latest values.
    const formatValue = (plot, _value, seriesIndex, index) => {
      const value = plot.data?.[seriesIndex].at(index ?? -1);
      return typeof value === "number" ? formatInteger(value) : "–";
    };
    const series = names.map((label, index) => ({
      label,
      show: shownNames.includes(label),
      stroke: COLORS[index % COLORS.length],
      fill: `${COLORS[index % COLORS.length]}1a`,
      width: 2,
      points: { show: false },
      value: formatValue,
    }));
    return {
      scales: { x: { time: false } },
      axes: [
        { ...AXIS_STYLE, size: 30, space: 80 },
        { ...AXIS_STYLE, values: (_plot, values) => values.map(formatCompact) },
      ],
      series: [{ label: "tick", value: formatValue }, ...series],
    };
  }
}
