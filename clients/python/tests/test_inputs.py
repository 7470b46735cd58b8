"""Conversions and checks that need no cluster."""

import datetime
import math
from pathlib import Path

import pandas as pd
import pytest

from tickgraph import Cluster, InvalidInputError
from tickgraph._overrides import format_overrides
from tickgraph._tables import read_csv_table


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
        (["100", "1E2", "250.1", "250.10", "01001"], ["100", "1E2", "250.1", "250.10", "01001"]),
        (["NA", "NaN", "true"], ["NA", "NaN", "true"]),
        (["'+65y", "''=1", "'s-Hertogenbosch", "'-1"], ["+65y", "'=1", "'s-Hertogenbosch", "'-1"]),
    ],
)
def test_table_keeps_labels_as_text(tmp_path: Path, fields: list[str], expected_labels: list[str]) -> None:
    path = tmp_path / "table.csv"
    path.write_text("\n".join(["'=label", *fields, ""]))

    table = read_csv_table(path, [{"name": "=label", "type": "VARCHAR", "nullable": False}])

    assert table["=label"].tolist() == expected_labels
