"""Users' tokens through the client."""

from pathlib import Path

import pytest

from cluster_fixtures import ENDEMIC_SCENARIO, TIMEOUT_SECONDS
from tickgraph import Cluster, InvalidInputError, Run


def test_user_changes_only_own_runs(cluster: Cluster, active_run: Run, graph_directory: Path, tmp_path: Path) -> None:
    with pytest.raises(InvalidInputError, match="must be a list"):
        cluster.create_token("alice", tmp_path / "alice.json", archive_prefixes=str(tmp_path))
    token_id = cluster.create_token(
        "alice", tmp_path / "alice.json", grants=["high-priority"], archive_prefixes=[tmp_path / "archives"]
    )
    alice = Cluster(tmp_path / "alice.json", retry_timeout_seconds=TIMEOUT_SECONDS)
    assert [(token["token_id"], token["grants"], token["archive_prefixes"]) for token in alice.list_tokens()] == [
        (token_id, ["high-priority"], [f"{tmp_path}/archives"])
    ]

    run = alice.submit_run(ENDEMIC_SCENARIO, graph_directory, {"ticks": 3}, priority="high")
    assert run.get_status().owner == "alice"
    run.delete_run()
    assert cluster.list_audit_entries()[-1]["user"] == "alice"
    with pytest.raises(InvalidInputError, match="Only its owner or an administrator"):
        alice.get_run(active_run.run_id).delete_run()

    cluster.revoke_token(token_id)
    with pytest.raises(InvalidInputError, match="revoked"):
        alice.list_runs()
