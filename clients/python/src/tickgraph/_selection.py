"""The part of a run's results that a call requests."""

import dataclasses
from typing import Literal

from tickgraph._calendar import TickArgument, format_tick
from tickgraph.errors import InvalidInputError

FileFormat = Literal["csv", "parquet"]


@dataclasses.dataclass(frozen=True)
class Selection:
    """None selects the default of the corresponding option of 'tickgraph results'."""

    table_name: str | None
    file_format: FileFormat | None
    first_tick: TickArgument | None
    last_tick: TickArgument | None

    def __post_init__(self) -> None:
        if self.file_format not in (None, "csv", "parquet"):
            raise InvalidInputError(f"Expected file_format 'csv' or 'parquet', found {self.file_format!r}")

    def to_json(self) -> dict[str, str]:
        values = {
            "table": self.table_name,
            "format": self.file_format,
            "from": None if self.first_tick is None else format_tick(self.first_tick),
            "to": None if self.last_tick is None else format_tick(self.last_tick),
        }
        return {key: value for key, value in values.items() if value is not None}

    def format_options(self) -> list[str]:
        return [f"--{key}={value}" for key, value in self.to_json().items()]
