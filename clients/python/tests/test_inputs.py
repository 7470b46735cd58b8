"""Conversions and checks that need no cluster."""

import math
from pathlib import Path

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


def test_table_keeps_ids_digests_and_labels(tmp_path: Path) -> None:
    path = tmp_path / "table.csv"
    path.write_text(f"digest,contact_pid,region\n0000000000000012,{2**63 - 1},NA\n00000000000001e5,,EU\n")

    table = read_csv_table(path)

    assert table["digest"].tolist() == ["0000000000000012", "00000000000001e5"]
    assert table["contact_pid"].dropna().tolist() == [2**63 - 1]
    assert table["region"].tolist() == ["NA", "EU"]


def test_table_keeps_leading_zeros_of_labels(tmp_path: Path) -> None:
    path = tmp_path / "table.csv"
    path.write_text("county,count,rate\n")
    assert read_csv_table(path).empty

    path.write_text("county,count,rate\n51003,0,0.05\n01001,10,1.01\n")
    assert read_csv_table(path).to_numpy().tolist() == [["51003", 0, 0.05], ["01001", 10, 1.01]]
