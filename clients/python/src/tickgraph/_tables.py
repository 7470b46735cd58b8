"""Reads result files with the column types that tickgraph declares for them."""

import json
from collections.abc import Hashable
from pathlib import Path
from typing import TypedDict

import pandas as pd

DTYPES = {"INTEGER": "int64", "BIGINT": "int64", "UBIGINT": "uint64", "DOUBLE": "float64", "BOOLEAN": "bool"}
NULLABLE_DTYPES = {**DTYPES, "BIGINT": "Int64", "BOOLEAN": "boolean"}
# The apostrophe that a CSV file has before a label that a spreadsheet would evaluate.
FORMULA_ESCAPE = r"(?s)^'('*(?:[=@\t\r]|[+-].*[^0-9.]))"


class Column(TypedDict):
    name: str
    type: str
    nullable: bool


def read_result_file(manifest_path: Path, file_name: str) -> pd.DataFrame:
    """Reads a CSV file that the manifest lists."""
    manifest = json.loads(manifest_path.read_bytes())
    return read_csv_table(manifest_path.with_name(file_name), manifest["files"][file_name]["columns"])


def read_csv_table(path: Path, columns: list[Column]) -> pd.DataFrame:
    """Returns labels as their exact text, and 64-bit integers and floating-point values without rounding."""
    # Names need not be unique, so the columns are read by index.
    columns_by_key = {str(index): column for index, column in enumerate(columns)}
    dtypes: dict[Hashable, str] = {
        key: (NULLABLE_DTYPES if column["nullable"] else DTYPES).get(column["type"], "str")
        for key, column in columns_by_key.items()
    }
    table = pd.read_csv(
        path,
        header=0,
        names=list(columns_by_key),
        dtype=dtypes,
        keep_default_na=False,
        na_values={key: ["", "NaN"] if dtypes[key] == "float64" else [""] for key in columns_by_key},
        float_precision="round_trip",
    )
    for key in columns_by_key:
        if dtypes[key] == "str":
            is_escaped = table[key].str.startswith("'", na=False)
            table.loc[is_escaped, key] = table[key][is_escaped].str.replace(FORMULA_ESCAPE, r"\1", regex=True)
    return table.set_axis([column["name"] for column in columns], axis="columns")
