"""Reads result files with the column types that tickgraph declares for them."""

import importlib.util
import io
import json
import mmap
from collections.abc import Callable, Hashable
from pathlib import Path
from typing import TypedDict

import pandas as pd

from tickgraph._selection import FileFormat
from tickgraph.errors import InvalidInputError

DTYPES = {"INTEGER": "int64", "BIGINT": "int64", "UBIGINT": "uint64", "DOUBLE": "float64", "BOOLEAN": "bool"}
NULLABLE_DTYPES = {**DTYPES, "BIGINT": "Int64", "BOOLEAN": "boolean"}
# The apostrophe that a CSV file has before a label that a spreadsheet would evaluate.
FORMULA_ESCAPE = r"(?s)^'('*(?:[=@\t\r]|[+-].*[^0-9.]))"
# Parquet is read several times faster than CSV, but the JVM takes a second to load its writer.
MIN_PARQUET_ROW_COUNT = 1_000_000


class Column(TypedDict):
    name: str
    type: str
    nullable: bool


def select_format(requested_format: FileFormat | None, estimate_row_count: Callable[[], float]) -> FileFormat:
    """Returns the format of a file that is written only to be read here."""
    has_pyarrow = importlib.util.find_spec("pyarrow") is not None
    if requested_format == "parquet" and not has_pyarrow:
        raise InvalidInputError("Reading file_format='parquet' requires the package pyarrow")
    return requested_format or ("parquet" if has_pyarrow and estimate_row_count() >= MIN_PARQUET_ROW_COUNT else "csv")


def read_result_file(manifest_path: Path, file_name: str) -> pd.DataFrame:
    """Reads a CSV or Parquet file that the manifest lists."""
    manifest = json.loads(manifest_path.read_bytes())
    return read_table_file(manifest_path.with_name(file_name), manifest["files"][file_name]["columns"])


def read_table_file(path: Path, columns: list[Column]) -> pd.DataFrame:
    """Returns equal DataFrames for the CSV and the Parquet file of a table."""
    return (read_parquet_table if path.suffix == ".parquet" else read_csv_table)(path, columns)


def read_parquet_table(path: Path, columns: list[Column]) -> pd.DataFrame:
    import pyarrow.parquet  # An optional dependency.

    values = []
    with pyarrow.parquet.ParquetFile(path) as file:
        table = file.read()
    for column in columns:
        # Releasing each column after its conversion halves the peak memory.
        array, table = table.column(0), table.remove_column(0)
        dtype = _get_dtype(column)
        if dtype == "str":
            labels = array.to_pandas()
            # CSV readers cannot tell an empty label from a missing value.
            values.append(labels.mask(labels.isna() | (labels == "")) if column["nullable"] else labels)
        elif dtype == "Int64":
            values.append(array.to_pandas(types_mapper=lambda _: pd.Int64Dtype()))
        else:
            values.append(array.to_numpy().astype(dtype))  # A copy, since Arrow's buffers are read-only.
    return pd.DataFrame(dict(enumerate(values)), copy=False).set_axis(_list_names(columns), axis="columns")


def read_csv_table(path: Path, columns: list[Column]) -> pd.DataFrame:
    """Returns labels as their exact text, and 64-bit integers and floating-point values without rounding."""
    # Names need not be unique, so the columns are read by index.
    columns_by_key = {str(index): column for index, column in enumerate(columns)}
    dtypes: dict[Hashable, str] = {key: _get_dtype(column) for key, column in columns_by_key.items()}
    has_nul = _contains_nul(path)
    table = pd.read_csv(
        _escape_nul(path) if has_nul else path,
        header=0,
        names=list(columns_by_key),
        dtype=dtypes,
        keep_default_na=False,
        na_values={key: _list_missing_texts(column) for key, column in columns_by_key.items()},
        float_precision="round_trip",
    )
    for key in columns_by_key:
        if dtypes[key] == "str":
            if has_nul:
                table[key] = table[key].str.replace("\x01\x02", "\x00").str.replace("\x01\x03", "\x01")
            is_escaped = table[key].str.startswith("'", na=False)
            if is_escaped.any():
                table.loc[is_escaped, key] = table[key][is_escaped].str.replace(FORMULA_ESCAPE, r"\1", regex=True)
    return table.set_axis(_list_names(columns), axis="columns")


def _contains_nul(path: Path) -> bool:
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as content:
        return content.find(b"\x00") >= 0


def _escape_nul(path: Path) -> io.BytesIO:
    """The parser of pandas ends a field at NUL. The escape character is U+0001."""
    return io.BytesIO(path.read_bytes().replace(b"\x01", b"\x01\x03").replace(b"\x00", b"\x01\x02"))


def _list_names(columns: list[Column]) -> list[str]:
    return [column["name"] for column in columns]


def _get_dtype(column: Column) -> str:
    return (NULLABLE_DTYPES if column["nullable"] else DTYPES).get(column["type"], "str")


def _list_missing_texts(column: Column) -> list[str]:
    if column["type"] == "DOUBLE":
        return ["", "NaN"]
    return [""] if column["nullable"] else []
