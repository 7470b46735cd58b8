"""A run id that a restored cluster has given to another run."""

import dataclasses
from unittest import mock

import pytest

from tickgraph import Run, RunFailedError, RunStatus


@pytest.mark.parametrize("key", ["request_id", "submitted_at"])
def test_wait_fails_if_the_run_id_is_reused(key: str) -> None:
    status = dict.fromkeys([field.name for field in dataclasses.fields(RunStatus)], -1) | {"submitted_at": "first"}
    session = mock.Mock()
    session.send_request.side_effect = [status, status | {key: "second", "state": "COMPLETED"}]
    run = Run.submit_request(session, "runs", {}, None, None)

    with pytest.raises(RunFailedError, match="belongs to another run"):
        run.wait_for_completion(shows_progress=False)
