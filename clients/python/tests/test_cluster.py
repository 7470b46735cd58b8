"""The client against real processes."""

import dataclasses
import http.client
import json
import signal
import threading
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from datetime import date
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pandas as pd
import pytest

from cluster_fixtures import ENDEMIC_SCENARIO, TIMEOUT_SECONDS, LocalCluster, run_tickgraph, wait_until
from tickgraph import Cluster, ClusterUnavailableError, InvalidInputError, Run, RunFailedError, run_sweep
from tickgraph._calendar import TickArgument
from tickgraph._selection import FileFormat
from tickgraph._tables import read_result_file


@dataclasses.dataclass
class LossyProxy:
    """Forwards requests to a coordinator, but drops the first successful response for each request id."""

    cluster_path: Path
    dropped_request_ids: set[str]


@pytest.fixture
def lossy_proxy(local_cluster: LocalCluster, tmp_path: Path) -> Iterator[LossyProxy]:
    cluster_file = local_cluster.read_file()
    proxy = LossyProxy(tmp_path / "cluster.json", set())

    class Handler(BaseHTTPRequestHandler):
        def forward_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            with closing(http.client.HTTPConnection(urlsplit(cluster_file["api_urls"][0]).netloc)) as connection:
                connection.request(self.command, self.path, body, dict(self.headers))
                response = connection.getresponse()
                content = response.read()
            if self.command == "POST" and b"request_id" in body and response.status == http.client.OK:
                request_id = json.loads(body)["request_id"]
                if request_id not in proxy.dropped_request_ids:
                    proxy.dropped_request_ids.add(request_id)
                    return
            self.send_response_only(response.status)
            self.send_header("Content-Length", str(len(content)))
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_POST = do_PUT = forward_request  # noqa: N815 - BaseHTTPRequestHandler dispatches on these names.

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        proxy.cluster_path.write_text(
            json.dumps({**cluster_file, "api_urls": [f"http://127.0.0.1:{server.server_port}"]})
        )
        yield proxy
        server.shutdown()


def test_results_equal_the_reference(
    cluster: Cluster, graph_directory: Path, tmp_path: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    run = cluster.submit_run(ENDEMIC_SCENARIO, graph_directory, {"ticks": 30, "model.outputs": {"transitions": True}})
    run.wait_for_completion(timeout_seconds=TIMEOUT_SECONDS)
    options = ["--set=ticks=30", "--set=model.outputs.transitions=true", "--export-tick=30"]
    run_tickgraph("reference", ENDEMIC_SCENARIO, "--graph", graph_directory, "--output", tmp_path, *options)

    assert "30/30" in capsys.readouterr().err
    pd.testing.assert_frame_equal(run.read_ticks(), read_result_file(tmp_path / "manifest.json", "ticks.csv"))
    pd.testing.assert_frame_equal(
        run.read_table("transitions"), read_result_file(tmp_path / "manifest.json", "transitions.csv")
    )
    pd.testing.assert_frame_equal(run.read_table("rt"), read_result_file(tmp_path / "manifest.json", "rt.csv"))
    pd.testing.assert_frame_equal(run.read_state(30), pd.read_csv(tmp_path / "state-30.csv"))
    run.download_results(tmp_path / "downloaded")
    assert (tmp_path / "downloaded/manifest.json").read_bytes() == (tmp_path / "manifest.json").read_bytes()
    run_tickgraph("verify", tmp_path / "downloaded", "--graph", graph_directory)
    with pytest.raises(InvalidInputError, match=r"no table 'transition'.*'transitions'"):
        run.read_table("transition")


def test_labels_that_resemble_numbers_stay_text(cluster: Cluster, graph_directory: Path, tmp_path: Path) -> None:
    labels = ["100", "1E2", "250.1", "250.10"]
    seeds = ", ".join(f"{{ state = '{label}', ids = [{index}] }}" for index, label in enumerate(labels) if index)
    scenario_file = tmp_path / "scenario.toml"
    scenario_file.write_text(
        f"ticks = 1\n[model]\nname = 'epidemic'\nstates = {labels}\nseeds = [{seeds}]\noutputs.transitions = true"
    )
    sweep_file = tmp_path / "sweep.toml"
    sweep_file.write_text(
        f"scenario = 'scenario.toml'\n[[scenarios]]\nname = '+65y'\ngrid.'model.seeds.0.state' = {labels[1:]}\n"
        "[[scenarios]]\nname = '7'\ngrid.'model.seeds.0.tick' = [1]"
    )

    run = cluster.submit_run(scenario_file, graph_directory).wait_for_completion(timeout_seconds=TIMEOUT_SECONDS)
    runs = run_sweep(sweep_file, graph_directory, tmp_path / "study").read_runs()

    assert run.read_state(1)["state"].tolist()[:4] == labels
    assert run.read_table("transitions")["exit_state"].tolist() == labels[1:]
    assert runs["scenario"].tolist() == ["+65y", "+65y", "+65y", "7"]
    assert runs["model.seeds.0.state"].dropna().tolist() == labels[1:]
    assert runs["model.seeds.0.tick"].dropna().tolist() == [1]


def test_fork_shares_the_past_of_its_parent(cluster: Cluster, graph_directory: Path) -> None:
    parent = cluster.submit_run(ENDEMIC_SCENARIO, graph_directory, {"ticks": 40, "model.seeds.0.fraction": 0.01})
    parent_ticks = parent.wait_for_completion(timeout_seconds=TIMEOUT_SECONDS).read_ticks()
    fork_tick = parent_ticks.loc[parent_ticks["I"] >= 100, "tick"].min()

    fork = parent.fork_at_tick(fork_tick, {"model.interventions": [{"type": "closure", "start": fork_tick + 1}]})
    fork_ticks = fork.wait_for_completion(timeout_seconds=TIMEOUT_SECONDS).read_ticks()

    pd.testing.assert_frame_equal(fork_ticks.head(fork_tick + 1), parent_ticks.head(fork_tick + 1))
    assert fork_ticks["new_E"].iloc[fork_tick + 2 :].sum() == 0 < parent_ticks["new_E"].iloc[fork_tick + 2 :].sum()


def test_fork_has_its_counters_before_its_first_tick(cluster: Cluster, graph_directory: Path) -> None:
    parent = cluster.submit_run(ENDEMIC_SCENARIO, graph_directory, {"ticks": 2})
    parent.wait_for_completion(timeout_seconds=TIMEOUT_SECONDS)
    vaccination = {"type": "vaccination", "efficacy": 0.5, "doses_per_day": 7}
    fork = parent.fork_at_tick(2, {"model.interventions": [vaccination]})

    assert fork.wait_for_completion(timeout_seconds=TIMEOUT_SECONDS).read_ticks()["doses"].tolist() == [0, 0, 0]


def test_long_lineage_survives_its_ancestors(cluster: Cluster, graph_directory: Path, tmp_path: Path) -> None:
    counts = [{"name": "kept", "counters": "new_E"}, {"name": "removed", "counters": "new_E"}]
    overrides = {"ticks": 1, "model.seeds.0.fraction": 0.05, "model.outputs.counts": counts}
    run = cluster.submit_run(ENDEMIC_SCENARIO, graph_directory, overrides)
    run.wait_for_completion(timeout_seconds=TIMEOUT_SECONDS)
    for tick in range(1, 28):
        changes = {"seed": tick, "model.transmissions.0.probability": tick / 1000, "model.outputs.counts": counts[:1]}
        parent, run = run, run.fork_at_tick(tick, {"ticks": tick + 1, **changes})
        run.wait_for_completion(timeout_seconds=TIMEOUT_SECONDS)
        parent.delete_run()
    run.download_results(tmp_path)

    assert "parent" not in json.loads((tmp_path / "manifest.json").read_text())
    run_tickgraph("verify", tmp_path, "--graph", graph_directory)
    assert (run.read_state(12)["state"] == "I").sum() == run.read_ticks()["I"][12]
    with pytest.raises(InvalidInputError, match="cannot add the output table 'removed' again"):
        run.fork_at_tick(28, {"model.outputs.counts": counts})


def test_range_of_a_run_in_progress_has_all_committed_ticks(cluster: Cluster, graph_directory: Path) -> None:
    overrides = {"ticks": 1_000_000, "model.outputs.counts": [{"name": "totals", "counters": "S"}]}
    run = cluster.submit_run(ENDEMIC_SCENARIO, graph_directory, overrides)
    try:
        wait_until(lambda: run.get_status().committed_tick >= 0)
        for _ in range(3):
            last_tick = run.get_status().committed_tick
            table = run.read_table("totals", first_tick=last_tick, last_tick=last_tick)
            assert table["tick"].tolist() == [last_tick]
    finally:
        run.delete_run()


def test_dates_replace_ticks(cluster: Cluster, graph_directory: Path, tmp_path: Path) -> None:
    overrides = {"model.start_date": date(2024, 2, 28), "model.ticks_per_day": 2, "ticks": date(2024, 3, 1)}
    run = cluster.submit_run(ENDEMIC_SCENARIO, graph_directory, overrides)
    ticks = run.wait_for_completion(timeout_seconds=TIMEOUT_SECONDS).read_ticks()
    run.download_results(tmp_path)

    assert ticks["date"].tolist() == sorted(["2024-02-28", "2024-02-29", "2024-03-01"] * 2)
    pd.testing.assert_frame_equal(ticks, read_result_file(tmp_path / "manifest.json", "ticks.csv"))
    pd.testing.assert_frame_equal(run.read_state(date(2024, 2, 29)), run.read_state(3))
    leap_days: list[TickArgument] = [date(2024, 2, 29), ticks["date"][2], pd.Timestamp(2024, 2, 29)]
    for leap_day in leap_days:
        status = run.fork_at_tick(leap_day, {"ticks": date(2024, 3, 2)}).get_status()
        assert (status.fork_tick, status.final_tick) == (3, 7)
    with pytest.raises(InvalidInputError, match="tick=-1 is not a committed tick"):
        run.fork_at_tick(date(2024, 2, 27))
    with pytest.raises(InvalidInputError, match=r"2024-02-29 requires model\.start_date"):
        cluster.submit_run(ENDEMIC_SCENARIO, graph_directory, {"ticks": 0}).fork_at_tick(date(2024, 2, 29))


@pytest.mark.parametrize("file_format", ["csv", "parquet"])
def test_range_selects_rows(cluster: Cluster, graph_directory: Path, tmp_path: Path, file_format: FileFormat) -> None:
    outputs = {"transitions": True, "counts": [{"counters": ["I", "new_I"]}]}
    overrides = {"model.start_date": date(2024, 2, 20), "model.ticks_per_day": 2, "model.outputs": outputs}
    run = cluster.submit_run(ENDEMIC_SCENARIO, graph_directory, {**overrides, "ticks": 30})
    run.wait_for_completion(timeout_seconds=TIMEOUT_SECONDS)
    run.download_results(tmp_path, first_tick=date(2024, 2, 28), last_tick=19, file_format=file_format)

    assert read_result_file(tmp_path / "manifest.json", "ticks.csv")["tick"].tolist() == [16, 17, 18, 19]
    for name in ["transitions", "counts", "rt"]:
        expected = run.read_table(name, file_format="csv").query("16 <= tick <= 19").reset_index(drop=True)
        actual = run.read_table(name, first_tick=16, last_tick=date(2024, 2, 29), file_format=file_format)
        assert len(expected) >= 4
        pd.testing.assert_frame_equal(actual, expected, check_exact=True)
        pd.testing.assert_frame_equal(read_result_file(tmp_path / "manifest.json", f"{name}.{file_format}"), expected)
    with pytest.raises(InvalidInputError, match="before the first selected tick 5"):
        run.read_table("rt", first_tick=5, last_tick=4)


def test_lost_response_starts_no_second_run(cluster: Cluster, graph_directory: Path, lossy_proxy: LossyProxy) -> None:
    graph_id = cluster.upload_graph(graph_directory)
    initial_run_count = len(cluster.list_runs())
    proxied_cluster = Cluster(lossy_proxy.cluster_path, retry_timeout_seconds=TIMEOUT_SECONDS)

    proxied_cluster.submit_run(ENDEMIC_SCENARIO, graph_directory, {"ticks": 3})
    run = proxied_cluster.submit_toml(ENDEMIC_SCENARIO.read_text(), graph_id, {"ticks": 3})
    run.wait_for_completion(timeout_seconds=TIMEOUT_SECONDS).fork_at_tick(3)

    assert len(lossy_proxy.dropped_request_ids) == 3
    assert len(cluster.list_runs()) == initial_run_count + 3


def test_fork_at_a_date_is_repeated_without_its_parent(cluster: Cluster, graph_directory: Path) -> None:
    parent = cluster.submit_run(ENDEMIC_SCENARIO, graph_directory, {"ticks": 2, "model.start_date": date(2024, 1, 1)})
    parent.wait_for_completion(timeout_seconds=TIMEOUT_SECONDS)
    fork = parent.fork_at_tick(date(2024, 1, 2), request_id="fork at a date")
    fork.wait_for_completion(timeout_seconds=TIMEOUT_SECONDS)
    # Another process repeats the request, so its handle has cached nothing.
    other_handle = cluster.get_run(parent.run_id)
    parent.delete_run()

    assert other_handle.fork_at_tick(date(2024, 1, 2), request_id="fork at a date").run_id == fork.run_id
    with pytest.raises(InvalidInputError, match="other inputs"):
        other_handle.fork_at_tick(date(2024, 1, 1), request_id="fork at a date")
    with pytest.raises(InvalidInputError, match="does not exist"):
        other_handle.fork_at_tick(date(2024, 1, 2), request_id="another fork")


def test_names_override_that_exceeds_a_command_line(cluster: Cluster, graph_directory: Path) -> None:
    with pytest.raises(InvalidInputError, match=r"--set=model\.seeds\.0\.ids=.*scenario file"):
        cluster.submit_run(ENDEMIC_SCENARIO, graph_directory, {"model.seeds.0.ids": list(range(100_000))})


def test_request_id_identifies_a_run(cluster: Cluster, graph_directory: Path) -> None:
    states = ["S", "E", "I", "R", "X é😀\\"]
    run = cluster.submit_run(ENDEMIC_SCENARIO, graph_directory, {"ticks": 1, "model.states": states}, request_id="a")
    inputs = ENDEMIC_SCENARIO.read_text(), run.get_status().graph_id

    assert cluster.submit_toml(*inputs, {"ticks": 1, "model.states": states}, request_id="a").run_id == run.run_id
    assert states[-1] in run.wait_for_completion(timeout_seconds=TIMEOUT_SECONDS).read_ticks()
    with pytest.raises(InvalidInputError, match="other inputs"):
        cluster.submit_toml(*inputs, {"ticks": 2}, request_id="a")


@pytest.mark.parametrize("request_id", [uuid.UUID(int=7), 20270110])
def test_request_id_is_converted_to_text(request_id: Any, cluster: Cluster, graph_directory: Path) -> None:
    run = cluster.submit_run(ENDEMIC_SCENARIO, graph_directory, {"ticks": 1}, request_id=request_id)
    status = run.wait_for_completion(timeout_seconds=TIMEOUT_SECONDS).get_status()

    assert status.request_id == str(request_id)
    repeated_run = cluster.submit_toml(
        ENDEMIC_SCENARIO.read_text(), status.graph_id, {"ticks": 1}, request_id=request_id
    )
    assert repeated_run.run_id == run.run_id


def test_invalid_input_names_its_cause(
    cluster: Cluster, local_cluster: LocalCluster, graph_directory: Path, tmp_path: Path
) -> None:
    with pytest.raises(InvalidInputError, match="Did you mean 'ticks'"):
        cluster.submit_run(ENDEMIC_SCENARIO, graph_directory, {"tick": 1})
    with pytest.raises(InvalidInputError, match="9999"):
        cluster.get_run(9999)
    (tmp_path / "cluster.json").write_text(json.dumps({**local_cluster.read_file(), "token": "wrong"}))
    with pytest.raises(InvalidInputError, match="token"):
        Cluster(tmp_path).list_runs()


def test_wait_reports_a_timeout_and_a_cancellation(active_run: Run) -> None:
    assert active_run.pause_run().state == "PAUSED"
    with pytest.raises(TimeoutError, match="PAUSED"):
        active_run.wait_for_completion(timeout_seconds=0)
    assert active_run.resume_run().state == "RUNNING"
    active_run.cancel_run()
    with pytest.raises(RunFailedError, match="CANCELLED"):
        active_run.wait_for_completion()


def test_sweep_is_equal_with_and_without_a_cluster(cluster: Cluster, graph_directory: Path, tmp_path: Path) -> None:
    sweep_file = tmp_path / "sweep.toml"
    sweep_file.write_text(
        f"scenario = '{ENDEMIC_SCENARIO}'\nreplicates = 2\nset.ticks = 9\n[[scenarios]]\nname = 'None'"
    )

    local = run_sweep(sweep_file, graph_directory, tmp_path / "local")
    remote = run_sweep(sweep_file, graph_directory, tmp_path / "remote", cluster=cluster)

    last_digests = [cluster.get_run(run_id).read_ticks()["digest"].iloc[-1] for run_id in remote.read_run_ids().run_id]
    assert last_digests == local.read_ticks().query("tick == 9")["digest"].tolist()
    assert local.read_ticks()["scenario"].tolist() == ["None"] * 20
    assert local.read_runs()["seed"].tolist() == [42, 43]
    pd.testing.assert_frame_equal(local.read_ticks(), remote.read_ticks())
    pd.testing.assert_frame_equal(local.read_summary(), remote.read_summary())
    assert local.report_path.read_bytes() == remote.report_path.read_bytes()


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL])
def test_client_follows_a_failover(
    cluster: Cluster, local_cluster: LocalCluster, active_run: Run, signal_number: signal.Signals
) -> None:
    status = active_run.get_status()
    initial_run_count = len(cluster.list_runs())
    # A new client starts with the first entry of api_urls, which is coordinator-1.
    new_client = Cluster(local_cluster.directory, retry_timeout_seconds=TIMEOUT_SECONDS)

    with local_cluster.interrupt_processes(["coordinator-1"], signal_number):
        run = new_client.submit_toml(ENDEMIC_SCENARIO.read_text(), status.graph_id, {"ticks": 10})
        ticks = run.wait_for_completion(timeout_seconds=TIMEOUT_SECONDS).read_ticks()
        assert active_run.get_status().committed_tick >= status.committed_tick

    pd.testing.assert_frame_equal(ticks, active_run.read_ticks().head(11))
    assert len(cluster.list_runs()) == initial_run_count + 1


def test_wait_outlasts_the_loss_of_the_quorum(local_cluster: LocalCluster, active_run: Run) -> None:
    # get_run would require a response within the retry timeout.
    run = Run(Cluster(local_cluster.directory, retry_timeout_seconds=1)._session, active_run.run_id)

    with ThreadPoolExecutor() as executor:
        with local_cluster.interrupt_processes(["coordinator-1", "coordinator-2"], signal.SIGKILL):
            waiting = executor.submit(run.wait_for_completion, timeout_seconds=TIMEOUT_SECONDS)
            for _ in range(2):
                with pytest.raises(ClusterUnavailableError):
                    run.get_status()
            with pytest.raises(ClusterUnavailableError):
                run.download_results(local_cluster.directory / "unused")
        active_run.cancel_run()
        assert isinstance(waiting.exception(), RunFailedError)


def test_labels_and_audit_log(cluster: Cluster, graph_directory: Path) -> None:
    parent = cluster.submit_run(ENDEMIC_SCENARIO, graph_directory, {"ticks": 5}, name="baseline", owner="lab")
    parent_status = parent.wait_for_completion(timeout_seconds=TIMEOUT_SECONDS).get_status()
    assert (parent_status.name, parent_status.owner, parent_status.priority) == ("baseline", "lab", "normal")
    with pytest.raises(InvalidInputError, match="control character"):
        parent.fork_at_tick(5, name="two\nlines")

    fork = parent.fork_at_tick(5, {"ticks": 100_000_000}, name="prévision", priority="low")
    assert fork.get_status().priority == "low"
    status = fork.set_priority("high")
    assert (status.name, status.priority, status.parent_run_id) == ("prévision", "high", parent.run_id)
    fork.delete_run()
    entry = cluster.list_audit_entries()[-1]
    assert (entry["action"], entry["run_id"], entry["user"]) == ("delete", fork.run_id, status.owner)
