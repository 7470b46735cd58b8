// The dates of a run's ticks, in UTC.

const DAY_MILLIS = 86_400_000;
const MONTH_DAYS = 30.44;
const MONTH_STEPS = [1, 2, 3, 6];

export class Calendar {
  #startMillis;
  #ticksPerDay;

  /** Takes the response of /calendar, and returns undefined for a run without dates. */
  static parse({ start_date: startDate, ticks_per_day: ticksPerDay }) {
    return startDate ? new Calendar(Date.parse(startDate), ticksPerDay) : undefined;
  }

  constructor(startMillis, ticksPerDay) {
    this.#startMillis = startMillis;
    this.#ticksPerDay = ticksPerDay;
  }

  /** Returns an empty string beyond the range of Date. */
  formatDate(tick) {
    return this.#getDate(tick).toJSON()?.split("T")[0] ?? "";
  }

  /** Returns the ticks of axis labels about `minStep` ticks apart: starts of months, or else of days if possible. */
  listLabelTicks(minTick, maxTick, minStep) {
    const minDays = minStep / this.#ticksPerDay;
    if (minDays < MONTH_DAYS / 2) {
      const step = minDays < 1 ? minStep : Math.ceil(minDays) * this.#ticksPerDay;
      return listMultiples(minTick, maxTick, step);
    }
    const minMonths = minDays / MONTH_DAYS;
    const monthStep = MONTH_STEPS.find((step) => step >= minMonths) ?? 12 * Math.ceil(minMonths / 12);
    const [minMonth, maxMonth] = [minTick, maxTick]
      .map((tick) => this.#getDate(tick))
      .map((date) => 12 * date.getUTCFullYear() + date.getUTCMonth());
    return listMultiples(minMonth, maxMonth, monthStep)
      .map((month) => ((new Date(0).setUTCFullYear(0, month) - this.#startMillis) / DAY_MILLIS) * this.#ticksPerDay)
      .filter((tick) => tick >= minTick);
  }

  #getDate(tick) {
    return new Date(this.#startMillis + Math.floor(tick / this.#ticksPerDay) * DAY_MILLIS);
  }
}

function listMultiples(min, max, step) {
  const firstFactor = Math.ceil(min / step);
  return Array.from({ length: Math.floor(max / step) - firstFactor + 1 }, (_, index) => (firstFactor + index) * step);
}
