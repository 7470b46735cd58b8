"""Conversions and checks that need no cluster."""

import datetime
import math
import sys
from pathlib import Path

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tickgraph import Cluster, InvalidInputError
from tickgraph._launcher import run_command
from tickgraph._overrides import format_overrides
from tickgraph._tables import Column, read_csv_table, read_table_file, select_format


@pytest.mark.parametrize(
    ("content", "expected_message"),
    [
        ("{", "Cannot read"),
        ("[]", "Cannot read"),
        ('{"api_urls": []}', "no key 'token'"),
        ('{"api_urls": [], "token": "t"}', "no entry in api_urls"),
        ('{"api_urls": ["http://coordinator.invalid:7400"], "token": "t"}', "expected https"),
    ],
)
def test_constructor_refuses_an_invalid_cluster_file(tmp_path: Path, content: str, expected_message: str) -> None:
    """The constructor only parses the file; it resolves no name and opens no connection."""
    (tmp_path / "cluster.json").write_text(content)
    with pytest.raises(InvalidInputError, match=expected_message):
        Cluster(tmp_path)


@pytest.mark.parametrize("value", [None, math.nan, {1, 2}])
def test_override_without_a_toml_value_is_refused(value: object) -> None:
    with pytest.raises((TypeError, ValueError)):
        format_overrides({"model.key": [value]})


def test_override_formats_every_type_of_date() -> None:
    timestamps = pd.Series([pd.Timestamp(2024, 2, 29)], dtype="datetime64[ns]")
    for dates in [[datetime.date(2024, 2, 29)], timestamps, timestamps.to_numpy(), list(timestamps.to_numpy())]:
        assert format_overrides({"snapshot_ticks": dates}) == ["snapshot_ticks=[2024-02-29]"]


@pytest.mark.parametrize("value", [datetime.datetime(2024, 2, 29, 12), pd.NaT])
def test_timestamp_that_is_no_date_is_refused(value: object) -> None:
    with pytest.raises(InvalidInputError, match="without a time of day"):
        format_overrides({"ticks": value})


@pytest.mark.parametrize("row_count", [0, 1, 3])
def test_parquet_table_equals_csv_table(tmp_path: Path, row_count: int) -> None:
    lines = ["a,b,c,d,e,f", ',1,0,NaN,,""', f"{2**63 - 1},-1,{2**64 - 1},0.1,'=x,'=x", '0,0,0,,"",01']
    (tmp_path / "table.csv").write_text("\n".join([*lines[: row_count + 1], ""]))
    arrays = {
        "a": ("BIGINT", pa.array([None, 2**63 - 1, 0], pa.int64())),
        "b": ("INTEGER", pa.array([1, -1, 0], pa.int32())),
        "c": ("UBIGINT", pa.array([0, 2**64 - 1, 0], pa.uint64())),
        "d": ("DOUBLE", pa.array([math.nan, 0.1, None])),
        "e": ("VARCHAR", pa.array([None, "=x", ""])),
        "f": ("VARCHAR", pa.array(["", "=x", "01"])),
    }
    pq.write_table(pa.table({name: arrays[name][1] for name in arrays})[:row_count], tmp_path / "table.parquet")
    columns: list[Column] = [{"name": name, "type": arrays[name][0], "nullable": name in "ade"} for name in arrays]

    table = read_table_file(tmp_path / "table.parquet", columns)

    pd.testing.assert_frame_equal(table, read_table_file(tmp_path / "table.csv", columns), check_exact=True)
    table.iloc[:1, :4] = 7  # Fails for a read-only view of an Arrow buffer.


def test_parquet_is_the_default_only_for_large_tables_with_pyarrow(monkeypatch: pytest.MonkeyPatch) -> None:
    assert select_format(None, lambda: 10**7) == "parquet"
    assert select_format(None, lambda: 1000) == "csv"
    monkeypatch.setitem(sys.modules, "pyarrow", None)
    assert select_format(None, lambda: 10**7) == "csv"
    with pytest.raises(InvalidInputError, match="requires the package pyarrow"):
        select_format("parquet", lambda: 1000)


def test_table_keeps_numbers_exact(tmp_path: Path) -> None:
    path = tmp_path / "table.csv"
    path.write_text(f"a,b,c,d\n{2**63 - 1},{-(2**63)},{2**64 - 1},NaN\n,0,0,-Infinity\n")
    types = {"a": "BIGINT", "b": "BIGINT", "c": "UBIGINT", "d": "DOUBLE"}

    table = read_csv_table(path, [{"name": name, "type": types[name], "nullable": name == "a"} for name in types])

    assert table["a"].dropna().tolist() == [2**63 - 1]
    assert table["b"].tolist() == [-(2**63), 0]
    assert table["c"].tolist() == [2**64 - 1, 0]
    assert table["d"].dropna().tolist() == [-math.inf]


@pytest.mark.parametrize(
    ("fields", "expected_labels"),
    [
        ([], []),
        (["a\0b", "\0", "a\0c", "\1\2\0\1\3"], ["a\0b", "\0", "a\0c", "\1\2\0\1\3"]),
        (["100", "1E2", "250.1", "250.10", "01001"], ["100", "1E2", "250.1", "250.10", "01001"]),
        (["NA", "NaN", "true", '""'], ["NA", "NaN", "true", ""]),
        (["'+65y", "''=1", "'s-Hertogenbosch", "'-1"], ["+65y", "'=1", "'s-Hertogenbosch", "'-1"]),
    ],
)
def test_table_keeps_labels_as_text(tmp_path: Path, fields: list[str], expected_labels: list[str]) -> None:
    path = tmp_path / "table.csv"
    path.write_text("\n".join(["'=label", *fields, ""]))

    table = read_csv_table(path, [{"name": "=label", "type": "VARCHAR", "nullable": False}])

    assert table["=label"].tolist() == expected_labels


def test_command_may_write_more_than_a_pipe_holds(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    launcher = tmp_path / "launcher"
    launcher.write_text("#!/bin/sh\nexec timeout 60 seq 100000\n")
    launcher.chmod(0o700)
    monkeypatch.setenv("TICKGRAPH_LAUNCHER", str(launcher))
    assert run_command(["export"]).endswith("\n100000")


@pytest.mark.parametrize("message", ["the output tables end at tick 4", "rt lacks the secondary cases after tick 4"])
def test_tables_that_end_early_give_a_warning(tmp_path: Path, monkeypatch: pytest.MonkeyPatch, message: str) -> None:
    launcher = tmp_path / "launcher"
    launcher.write_text(f"#!/bin/sh\necho 'Wrote ticks 0..9 to results; {message}' >&2\n")
    launcher.chmod(0o700)
    monkeypatch.setenv("TICKGRAPH_LAUNCHER", str(launcher))
    with pytest.warns(UserWarning, match=message):
        run_command(["results"])


def test_rows_that_may_be_lost_give_a_warning(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    reason = "An earlier release may have lost the output rows of the ticks 6..9"
    launcher = tmp_path / "launcher"
    launcher.write_text(
        f"#!/bin/sh\necho '{reason}, which are being recomputed' >&2\n"
        f"echo '{reason}, if they had any, and they cannot be recomputed now' >&2\n"
    )
    launcher.chmod(0o700)
    monkeypatch.setenv("TICKGRAPH_LAUNCHER", str(launcher))
    with pytest.warns(UserWarning, match="ticks 6..9, if they had any"):
        run_command(["results"])
