"""Conversions between ticks and dates."""

import dataclasses
import datetime
import operator

import numpy as np
import pandas as pd

from tickgraph.errors import InvalidInputError

DateArgument = datetime.date | np.datetime64 | str
TickArgument = int | DateArgument


@dataclasses.dataclass(frozen=True)
class Calendar:
    """Tick 0 is the first tick of start_date, which is None in a run without dates."""

    start_date: str | None
    ticks_per_day: int

    def format_dates(self, ticks: "pd.Series[int]") -> "pd.Series[str]":
        dates = np.datetime64(self.start_date, "D") + ticks.to_numpy(dtype="int64") // self.ticks_per_day
        return pd.Series(dates.astype(str), index=ticks.index, dtype="str")

    def find_last_tick(self, date: DateArgument) -> int:
        """Returns the last tick of a date, which is negative before start_date."""
        parsed_date = parse_date(date)
        if self.start_date is None:
            raise InvalidInputError(f"The date {parsed_date} requires model.start_date")
        day_index = (parsed_date - parse_date(self.start_date)).days
        return (day_index + 1) * self.ticks_per_day - 1


def parse_date(date: DateArgument) -> datetime.date:
    """Accepts a timestamp only at midnight, since a time of day would be ignored."""
    if isinstance(date, str):
        try:
            return datetime.date.fromisoformat(date)
        except ValueError:
            raise InvalidInputError(f"Expected an integer tick or a date such as 2020-03-16, found {date!r}") from None
    if isinstance(date, datetime.datetime | np.datetime64):
        timestamp = pd.Timestamp(date)
        if pd.isna(timestamp) or timestamp != timestamp.normalize():
            raise InvalidInputError(f"Expected a date without a time of day, found {date!r}")
        return timestamp.date()
    return date


def format_tick(tick: TickArgument) -> str:
    """Returns a tick or a date as the value of a command-line option."""
    return parse_date(tick).isoformat() if isinstance(tick, DateArgument) else str(operator.index(tick))
