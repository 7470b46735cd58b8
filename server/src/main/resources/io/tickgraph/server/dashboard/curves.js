// The data of a run's curves.

import { fetchJson } from "./api.js";
import { Calendar } from "./calendar.js";
import { Chart } from "./chart.js";
import { showMessage } from "./dom.js";
import { formatInteger } from "./format.js";
import { fetchScenario } from "./scenarios.js";
import { describeSeries } from "./series.js";

const MAX_TICK_COUNT = 50_000;
const VALUES_PER_REQUEST = 200_000;
const FIRST_PAGE_TICK_COUNT = 1000;

/** The latest committed ticks of one run. They never change, so each is fetched once. */
export class Curves {
  lastTick;
  #ticks = [];
  #valuesByCounter = new Map();
  #chart;
  #chartedCounterCount;
  #createChart;

  static async create(run) {
    const [scenario, calendar] = await Promise.all([fetchScenario(run), fetchJson(`runs/${run.run_id}/calendar`)]);
    return new Curves(
      run.run_id,
      (names) => new Chart(describeSeries(names, scenario.infectedStates), Calendar.parse(calendar), run.fork_tick),
    );
  }

  /** `createChart` takes the names of the counters. */
  constructor(runId, createChart) {
    this.runId = runId;
    this.#createChart = createChart;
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
    for (const tick of await this.#fetchTicks(fromTick, toTick)) {
      this.#appendTick(tick);
    }
    const expiredCount = this.#ticks.findIndex((tick) => tick >= oldestTick);
    this.#listColumns().forEach((column) => column.splice(0, expiredCount));
  }

  /** Returns `committedTick`, also while earlier pages are still loading; undefined before tick 0. */
  async fetchLastTick(committedTick) {
    const isLoaded = committedTick === (this.lastTick?.tick ?? -1);
    return isLoaded ? this.lastTick : (await this.#fetchTicks(committedTick, committedTick))[0];
  }

  /** `hasNewScale` replaces the chart. A new chart keeps the zoom. */
  renderChart(hasNewScale = false) {
    const zoom = this.#chart?.findZoom();
    if (hasNewScale || !this.#chart || this.#chartedCounterCount !== this.#valuesByCounter.size) {
      this.destroyChart();
      this.#chart = this.#createChart([...this.#valuesByCounter.keys()]);
      this.#chartedCounterCount = this.#valuesByCounter.size;
    }
    this.#chart.setData(this.#listColumns().map((column) => column.slice()), zoom);
    showMessage("curve-note", this.#ticks[0] > 0 ? `the latest ${formatInteger(MAX_TICK_COUNT)} ticks` : "");
  }

  destroyChart() {
    this.#chart?.destroy();
    this.#chart = undefined;
  }

  #fetchTicks(fromTick, toTick) {
    return fetchJson(`runs/${this.runId}/ticks?from=${fromTick}&to=${toTick}`);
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
}
