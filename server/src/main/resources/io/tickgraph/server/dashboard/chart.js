// The chart of a run's counters, with its legend.

import { createElement, getElement, showMessage } from "./dom.js";
import { formatCompact, formatInteger } from "./format.js";
import { storeVisibility } from "./series.js";
import uPlot from "./uPlot.esm.js";

const HEIGHT = 290;
const MIN_LABEL_PIXELS = 76;
const TICK_STEPS = Array.from({ length: 10 }, (_, power) => [1, 2, 5].map((factor) => factor * 10 ** power)).flat();
const AXIS_STYLE = {
  stroke: "#7b8798",
  font: "12px Inter, system-ui, sans-serif",
  grid: { stroke: "#7b879826", width: 1 },
  ticks: { show: false },
};

/** The `distr` of uPlot for the inverse hyperbolic sine, which is logarithmic above 1 and also defined for 0. */
const LOGARITHMIC_DISTRIBUTION = 4;

function listPowersOfTen(_plot, _axisIndex, min, max) {
  const powers = Array.from({ length: 19 }, (_, exponent) => 10 ** exponent);
  return [...powers.map((power) => -power).reverse(), 0, ...powers].filter((value) => value >= min && value <= max);
}

export class Chart {
  #plot;
  #calendar;
  #forkTick;
  #forkMarker;
  #valueElements;
  #resizeObserver = new ResizeObserver(() => this.#updateWidth());

  /** `calendar` is undefined without dates, and `forkTick` is -1 unless the run is a fork. */
  constructor(series, calendar, forkTick) {
    this.#calendar = calendar;
    this.#forkTick = forkTick;
    this.#forkMarker = createElement("div", "fork-marker", `fork at ${this.#formatTick(forkTick)}`);
    this.#valueElements = series.map(() => createElement("b", ""));
    getElement("curve-legend").replaceChildren(...series.map((entry, index) => this.#createLegendEntry(entry, index)));
    // The page keeps its height, and so its scrollbar and scroll position, while a chart is replaced.
    getElement("chart").style.minHeight = `${HEIGHT}px`;
    this.#plot = new uPlot(this.#createOptions(series), [[], ...series.map(() => [])], getElement("chart"));
    this.#plot.over.append(this.#forkMarker);
    this.#resizeObserver.observe(getElement("chart"));
  }

  /** Returns the range of ticks that the user has selected, or undefined. */
  findZoom() {
    const { min, max } = this.#plot.scales.x;
    return min > this.#plot.data[0][0] || max < this.#plot.data[0].at(-1) ? { min, max } : undefined;
  }

  /** `columns` are the ticks, then the values of each series. `zoom` is a result of `findZoom`. */
  setData(columns, zoom) {
    this.#plot.setData(columns, !zoom);
    if (zoom) {
      this.#plot.setScale("x", zoom); // Redraws the range, whose indexes change when old ticks expire.
    }
    // uPlot applies new scales in a microtask.
    queueMicrotask(() => this.#renderValues(this.#plot));
  }

  destroy() {
    this.#resizeObserver.disconnect();
    this.#plot.destroy();
  }

  #updateWidth() {
    const width = getElement("chart").clientWidth;
    if (width > 0 && this.#plot.width !== width) {
      this.#plot.setSize({ width, height: HEIGHT });
    }
  }

  #formatTick(tick) {
    return `tick ${formatInteger(tick)}${this.#calendar ? ` (${this.#calendar.formatDate(tick)})` : ""}`;
  }

  #createLegendEntry({ name, color, borderStyle, isVisible }, index) {
    const checkbox = Object.assign(createElement("input", ""), { type: "checkbox", name, checked: isVisible });
    checkbox.addEventListener("change", () => {
      storeVisibility(name, checkbox.checked);
      this.#plot.setSeries(index + 1, { show: checkbox.checked });
    });
    const line = createElement("span", "line");
    line.style.borderTop = `3px ${borderStyle} ${color}`;
    return createElement("label", "", checkbox, line, createElement("span", "name", name), this.#valueElements[index]);
  }

  /** Without a cursor, the legend shows the latest values. */
  #renderValues(plot) {
    // `cursor.idx` refers to the previous data until the cursor moves.
    const index = plot.cursor.left >= 0 ? plot.valToIdx(plot.posToVal(plot.cursor.left, "x")) : -1;
    const [tick, ...values] = plot.data.map((column) => column.at(index));
    showMessage("curve-tick", tick === undefined ? "" : `Values at ${this.#formatTick(tick)}`);
    values.forEach((value, seriesIndex) => {
      this.#valueElements[seriesIndex].textContent = typeof value === "number" ? formatInteger(value) : "–";
    });
  }

  #moveForkMarker(plot) {
    const { min, max } = plot.scales.x;
    const fraction = (this.#forkTick - min) / (max - min);
    this.#forkMarker.hidden = !(this.#forkTick >= 0 && fraction >= 0 && fraction <= 1);
    this.#forkMarker.style.left = `${100 * fraction}%`;
    this.#forkMarker.classList.toggle("flipped", fraction > 0.5);
  }

  #createTickAxis() {
    const axis = { ...AXIS_STYLE, size: 30, space: MIN_LABEL_PIXELS, incrs: TICK_STEPS };
    if (!this.#calendar) {
      return axis;
    }
    return {
      ...axis,
      size: 44,
      splits: (_plot, _axisIndex, min, max, step, stepPixels) =>
        this.#calendar.listLabelTicks(min, max, Math.ceil((step * MIN_LABEL_PIXELS) / stepPixels)),
      values: (_plot, ticks) => ticks.map((tick) => `${this.#calendar.formatDate(tick)}\n${formatInteger(tick)}`),
    };
  }

  #createOptions(series) {
    const isLogarithmic = getElement("logarithmic").checked;
    const valueAxis = {
      ...AXIS_STYLE,
      ...(isLogarithmic && { splits: listPowersOfTen }),
      values: (_plot, values) => values.map((value) => (value === null ? "" : formatCompact(value))),
    };
    return {
      width: getElement("chart").clientWidth,
      height: HEIGHT,
      padding: [16, 34, 0, 0],
      legend: { show: false },
      scales: { x: { time: false }, y: isLogarithmic ? { distr: LOGARITHMIC_DISTRIBUTION } : {} },
      axes: [this.#createTickAxis(), valueAxis],
      series: [
        {},
        ...series.map(({ color, dash, isVisible }) => ({
          show: isVisible,
          stroke: color,
          dash: dash.map((length) => length * devicePixelRatio),
          width: 2,
          points: { show: false },
        })),
      ],
      hooks: { setCursor: [(plot) => this.#renderValues(plot)], draw: [(plot) => this.#moveForkMarker(plot)] },
    };
  }
}
