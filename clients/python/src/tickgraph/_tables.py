"""Reads result files."""

from pathlib import Path

import pandas as pd


def read_csv_table(path: Path) -> pd.DataFrame:
    """Keeps digests and labels such as "NA" as text, and 64-bit ids and floating-point values exact."""
    return pd.read_csv(
        path,
        dtype={"digest": str, "scenario": str, "exit_state": str, "contact_pid": "Int64", "fork_tick": "Int64"},
        keep_default_na=False,
        na_values=["", "NaN"],
        float_precision="round_trip",
    )
