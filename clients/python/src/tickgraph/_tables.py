"""Reads result files."""

import re
from collections.abc import Hashable
from pathlib import Path

import pandas as pd

KNOWN_COLUMN_TYPES: dict[Hashable, str] = {
    "digest": "str",
    "scenario": "str",
    "exit_state": "str",
    "contact_pid": "Int64",
    "fork_tick": "Int64",
}
ROWS_PER_CHUNK = 100_000


def read_csv_table(path: Path) -> pd.DataFrame:
    """Keeps digests and labels such as "NA" or "01001" as text, and 64-bit ids and floating-point values exact."""
    return pd.read_csv(
        path,
        dtype={**KNOWN_COLUMN_TYPES, **dict.fromkeys(_find_code_columns(path), "str")},
        keep_default_na=False,
        na_values=["", "NaN"],
        float_precision="round_trip",
    )


def _find_code_columns(path: Path) -> set[Hashable]:
    """Returns the columns in which a value has a leading zero. tickgraph never writes a number that way."""
    with pd.read_csv(path, dtype=object, na_filter=False, chunksize=ROWS_PER_CHUNK) as chunks:
        return {
            name
            for chunk in chunks
            for name in chunk.columns
            if re.search(r"\n0\d", "\n".join(["", *chunk[name].tolist()]))
        }
