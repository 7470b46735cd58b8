"""The dashboard in headless Chromium, against real processes."""

import json
import re
import signal
import statistics
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pandas as pd
import pytest
from selenium.webdriver.common.action_chains import ActionChains
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

from browser_fixtures import Page
from cluster_fixtures import ENDEMIC_SCENARIO, REPOSITORY, TIMEOUT_SECONDS, LocalCluster, run_tickgraph, wait_until
from tickgraph import Cluster, Run

MAX_KILL_COUNT = 3
SHORT_SCENARIO = "ticks = 1\nmodel.name = 'signal-audit'"
VISIBLE_SERIES_SELECTOR = "#curve-legend :checked"

# Counts the opaque pixels in the color of the third counter, which is I.
COUNT_CURVE_PIXELS_SCRIPT = """
const canvas = document.querySelector("#curves canvas");
const pixels = new Uint32Array(canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data.buffer);
return pixels.filter((pixel) => pixel === 0xff4444ef).length;
"""

# Collects the labels that the chart draws.
RECORD_LABELS_SCRIPT = """
const fillText = CanvasRenderingContext2D.prototype.fillText;
window.labels = [];
CanvasRenderingContext2D.prototype.fillText = function (text, ...position) {
  labels.push(text);
  fillText.call(this, text, ...position);
};
"""

COUNT_VISIBLE_CARDS_SCRIPT = """
const listBottom = Math.min(innerHeight, document.getElementById("run-list").getBoundingClientRect().bottom);
const cards = [...document.querySelectorAll("#run-list a")];
return cards.filter((card) => card.getBoundingClientRect().bottom <= listBottom).length;
"""


@contextmanager
def kill_primary_worker(page: Page, local_cluster: LocalCluster, run: Run) -> Iterator[str]:
    """Yields the name of a killed worker that had primaries, and restarts it on exit.

    The balancer may migrate all shards of a slow worker at any time, also between the page's refresh and the kill.
    Another worker is killed only if the events show that every shard migrated before the kill.
    """
    for _ in range(MAX_KILL_COUNT):
        primary_names = page.list_primary_names()
        worker_name = statistics.mode(primary_names)
        event_count = len(run.read_events())
        kill_time = pd.Timestamp.now("UTC")
        with local_cluster.interrupt_processes([worker_name], signal.SIGKILL):
            kill_tick = run.get_status().committed_tick
            page.wait_for_shard_removal(worker_name)
            wait_for_commit(run, kill_tick + 1)
            events = run.read_events()
            events = events[events["detail"] == f"from {worker_name}"]
            shards = {shard for shard, name in enumerate(primary_names) if name == worker_name}
            assert shards <= set(events["shard"])
            if (events.loc[event_count:, "type"] == "takeover").any():
                yield worker_name
                return
            assert set(events.groupby("shard")["type"].last()[list(shards)]) == {"migration"}
            assert max(map(pd.Timestamp, events["time"])) <= kill_time
    pytest.fail(f"None of {MAX_KILL_COUNT} kills caused a takeover")


def read_measured_events(run: Run, event_type: str, detail_prefix: str) -> pd.DataFrame:
    events = run.read_events()
    is_match = (events["type"] == event_type) & events["detail"].str.startswith(detail_prefix)
    return events[is_match & (events["lost_millis"] >= 0)]


def wait_for_commit(run: Run, tick: int) -> None:
    wait_until(lambda: run.get_status().committed_tick >= tick)


@pytest.mark.usefixtures("active_run")
def test_page_has_no_cluster_data_without_the_token(anonymous_page: Page, local_cluster: LocalCluster) -> None:
    page = anonymous_page
    cluster_data = re.compile(r"worker-\d|coordinator-\d|Run \d")
    page.submit_token("wrong")
    page.wait_for_text("sign-in-error", "not the token")
    assert not cluster_data.search(page.browser.page_source)
    for path in ["/api/v1/runs", "/metrics", "/dashboard/", "/dashboard/unknown.js"]:
        assert page.browser.execute_script("return (await fetch(arguments[0])).status", path) == 401

    page.submit_token(local_cluster.read_file()["token"])
    page.wait_for_text("workers", cluster_data.pattern)
    assert local_cluster.read_file()["token"] not in page.browser.current_url + page.browser.page_source

    page.browser.find_element(By.ID, "sign-out").click()
    wait_until(lambda: not cluster_data.search(page.browser.page_source))
    page.wait_for_text("sign-in", "Sign in")


def test_page_follows_a_run_through_a_takeover_and_a_pause(
    page: Page, local_cluster: LocalCluster, active_run: Run
) -> None:
    page.select_run(active_run)
    page.wait_for_text("run-summary", r"[\d,]+ / 1,000,000\s+Time left\s+\d+ (s|min|h)")
    page.wait_for_text("timing-note", r"mean [\d.]+ ms")
    assert page.count_elements("#shard-map > *") == 6
    wait_until(lambda: page.browser.execute_script(COUNT_CURVE_PIXELS_SCRIPT) > 100)

    with kill_primary_worker(page, local_cluster, active_run) as worker_name:
        page.wait_for_text("events", rf"takeover\s+from {worker_name}.* \d+\.\d s")
        page.wait_for_text("workers", rf"{worker_name}\s+unreachable")
        page.wait_for_text("shard-legend", r"replaying 0\s+lost 0\s+recovered [1-6]")
        assert page.count_elements("#timeline .takeover") > 0
        page.wait_for_text("run-summary", "2 live replicas of 3")
        page.wait_for_text("cluster-summary", "2 live workers · 1 unreachable")

    paused_tick = active_run.pause_run().committed_tick
    infectious_count = active_run.read_ticks()["I"].iloc[-1]
    page.wait_for_text("run-reason", "Paused by the user")
    page.wait_for_text("shard-legend", r"active 0\s+sleeping 0\s+waiting 6")
    page.wait_for_text("curves", rf"(?s)tick\s*{paused_tick:,}\s.*\bI\s*{infectious_count:,}\s")


def test_page_removes_ticks_that_become_suspect(page: Page, active_run: Run) -> None:
    page.select_run(active_run)
    page.wait_for_text("curves", r"tick\s*\d[\d,]+\s")
    page.transform_responses("/runs", "(runs) => runs.map((run) => ({ ...run, first_suspect_tick: 3 }))")
    page.wait_for_text("run-reason", "Ticks from 3 on may be wrong")
    page.wait_for_text("run-summary", "(?i)suspect")
    page.wait_for_text("curves", r"tick\s*2\s")


def test_page_shows_lost_shards_and_a_lost_quorum(page: Page, local_cluster: LocalCluster, active_run: Run) -> None:
    page.select_run(active_run)
    with local_cluster.interrupt_processes(["worker-1", "worker-2", "worker-3"], signal.SIGSTOP):
        page.wait_for_text("shard-legend", "lost 6")
        wait_until(lambda: page.read_text("run-reason") == active_run.get_status().reason != "")

    with local_cluster.interrupt_processes(["coordinator-2", "coordinator-3"], signal.SIGSTOP):
        page.wait_for_text("connection-error", "out of date")
    page.wait_for_text("connection-error", "^$")
    page.wait_for_text("shard-legend", "lost 0")


def test_counter_names_are_shown_as_text(page: Page, cluster: Cluster, graph_directory: Path) -> None:
    markup = "X<em>text</em>"
    run = cluster.submit_run(ENDEMIC_SCENARIO, graph_directory, {"ticks": 0, "model.states": [*"SEIR", markup]})
    run.wait_for_completion(timeout_seconds=TIMEOUT_SECONDS)

    page.wait_for_text("run-list", rf"Run {run.run_id} endemic\s+completed")
    with page.suspend_refreshes():
        page.browser.find_element(By.CSS_SELECTOR, f"a[href='#{run.run_id}']").click()

    page.wait_for_text("curves", markup)
    assert page.count_elements("em") == 0


def test_stalled_run_has_no_rate_or_time_left(page: Page, active_run: Run) -> None:
    page.select_run(active_run)
    page.wait_for_text("run-list", " left")
    page.transform_responses("/runs", "(runs) => (window.stalledRuns ??= runs)")
    page.transform_responses("/runs", "(runs) => runs.map((run) => ({ ...run, state: 'RUNNING', reason: '' }))")

    page.wait_for_text("run-reason", r"No tick has been committed for at least \d+ s")
    assert not any(page.list_properties(".estimate", "textContent"))


def test_paused_coordinator_shows_a_banner_before_the_request_timeout(
    page: Page, local_cluster: LocalCluster, active_run: Run
) -> None:
    page.select_run(active_run)
    page.wait_for_text("run-list", " left")
    page.browser.execute_script("AbortSignal.timeout = () => { window.hasNoTimeout = true; }")
    wait_until(lambda: page.browser.execute_script("return window.hasNoTimeout"))

    with local_cluster.interrupt_processes(["coordinator-1"], signal.SIGSTOP):
        page.wait_for_text("connection-error", "out of date .the coordinator has not responded")
        assert page.list_properties("#connection-error a", "origin") == local_cluster.read_file()["api_urls"][1:]
        assert " left" not in page.read_text("run-list")
        assert page.read_text("cluster-summary") == ""
        page.browser.execute_script("document.body.style.height = '5000px'; scrollTo(0, 2000)")
        script = "return document.getElementById('connection-error').getBoundingClientRect().top"
        assert page.browser.execute_script(script) == 0
    page.wait_for_text("connection-error", "^$")


def test_summary_names_a_paused_coordinator(page: Page, local_cluster: LocalCluster) -> None:
    with local_cluster.interrupt_processes(["coordinator-2"], signal.SIGSTOP):
        page.wait_for_text("cluster-summary", "3 of 4 coordinators live · coordinator-2 unreachable")


def test_another_coordinator_shows_the_time_lost_in_an_ended_run(
    blank_page: Page, local_cluster: LocalCluster, active_run: Run
) -> None:
    active_run.pause_run()
    wait_for_commit(active_run, active_run.resume_run().committed_tick + 1)
    coordinator_name = active_run.get_status().coordinator
    with local_cluster.interrupt_processes([coordinator_name], signal.SIGSTOP):
        wait_until(lambda: not read_measured_events(active_run, "failover", f"from {coordinator_name} to").empty)
    active_run.cancel_run()

    page = blank_page
    page.browser.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": "UTC"})
    page.browser.get(f"{local_cluster.read_file()['api_urls'][-1]}/#{active_run.run_id}")
    page.submit_token(local_cluster.read_file()["token"])
    for event_type, detail in [("pause", "by the user"), ("failover", f"from {coordinator_name} to")]:
        event = read_measured_events(active_run, event_type, detail).iloc[-1]
        time = pd.Timestamp(event["time"]).strftime("%H:%M:%S")
        seconds = page.browser.execute_script("return (arguments[0] / 1000).toFixed(1)", int(event["lost_millis"]))
        page.wait_for_text("events", rf"{time}\s+{event_type}\s+{detail}.* all {event['to_tick']:,} {seconds} s")


def test_banner_of_a_killed_coordinator_links_to_the_same_run(
    page: Page, cluster: Cluster, local_cluster: LocalCluster, active_run: Run
) -> None:
    run = cluster.submit_toml(SHORT_SCENARIO, active_run.get_status().graph_id)
    run.wait_for_completion(timeout_seconds=TIMEOUT_SECONDS)
    page.select_run(run)
    page.wait_for_text("run-summary", rf"Run {run.run_id}\s")

    with local_cluster.interrupt_processes(["coordinator-1"], signal.SIGKILL):
        page.wait_for_text("connection-error", r"out of date \(the coordinator is unreachable\)")
        page.browser.execute_script("document.querySelector('#connection-error a').click()")
        wait_until(lambda: page.browser.current_url.startswith(local_cluster.read_file()["api_urls"][1]))
        page.submit_token(local_cluster.read_file()["token"])
        page.wait_for_text("run-summary", rf"Run {run.run_id}\s")
        page.wait_for_text("cluster-summary", "3 of 4 coordinators live · coordinator-1 unreachable")


def test_run_without_machines_has_one_reason_and_no_active_shard(
    page: Page, local_cluster: LocalCluster, active_run: Run
) -> None:
    page.select_run(active_run)
    with local_cluster.interrupt_processes(["worker-1", "worker-2"], signal.SIGSTOP):
        page.wait_for_text("events", r"pause\s+for the reason above.* ongoing")
        page.wait_for_text("shard-legend", r"active 0\s+sleeping 0\s")
        wait_until(lambda: page.read_text("run-reason") == active_run.get_status().reason != "")
    page.wait_for_text("events", r"pause\s+(Too few machines|No reachable worker).* \d+\.\d s")


def test_queued_runs_are_listed_by_position(page: Page, active_run: Run) -> None:
    page.transform_responses(
        "/runs",
        f"""(runs) => [3, 1, 2, 6, 4, 5].map((position, index) => ({{
          ...runs.find((run) => run.run_id === {active_run.run_id}), state: "QUEUED", queue_position: position,
          run_id: 1000 + index,
        }}))""",
    )
    page.wait_for_text("run-list", "(?s)" + ".*".join(f"position {position}" for position in range(1, 7)))
    assert page.filter_runs("state=queued") == [1001, 1002, 1000, 1004, 1005, 1003]
    assert page.filter_runs("state=running") == []


@pytest.mark.usefixtures("active_run")
def test_summary_reports_machines_that_a_restarted_coordinator_does_not_know(page: Page) -> None:
    page.transform_responses(
        "/cluster", "(cluster) => ({ ...cluster, workers: cluster.workers.slice(0, 1), unreachable_workers: [] })"
    )
    page.wait_for_text("cluster-summary", "· 1 live worker · at least 2 machines missing$")


def test_drained_worker_that_has_stopped_shows_both_states(page: Page) -> None:
    page.transform_responses(
        "/cluster",
        "(cluster) => ({ ...cluster, unreachable_workers: [{ ...cluster.workers[0], name: 'gone', drained: true }] })",
    )
    page.wait_for_text("workers", r"gone\s+drained\s+unreachable")


def test_takeover_has_one_row_with_all_shards_and_the_time_lost(page: Page, active_run: Run) -> None:
    shared_fields = {"time": "1970-01-01T00:00:01.400Z", "from_tick": 2679, "to_tick": 3166, "worker": "worker-1"}
    shared_fields |= {"lost_millis": 500, "recovery_tick": 3170, "ongoing": False}
    events = [
        {**shared_fields, "shard": shard, "type": event_type, "detail": detail}
        for shard in [0, 1, 2, 4, 6, 8, 10, 12]
        for event_type, detail in [("takeover", "from worker-9"), ("replay", "from a checkpoint")]
    ]
    page.transform_responses("/events", f"() => {json.dumps(events)}")
    page.select_run(active_run)

    page.wait_for_text(
        "events",
        r"from worker-9; replayed up to 488 ticks from a checkpoint\s+0\u20132, 4, 6, 8, 10, 12\s+3,166\s+0\.5 s\s",
    )
    assert page.count_elements("#events .takeover, #events .replay") == 1

    unmeasured = {**events[0], "detail": "from worker-7", "lost_millis": -1, "recovery_tick": -1}
    page.transform_responses(
        "/events", f"() => {json.dumps([unmeasured, *events, {**events[0], 'detail': 'from worker-8'}])}"
    )
    page.wait_for_text("events", r"worker-8.* 0\.5 s, shared by 2 rows(?s:.*)worker-7.* not measured")

    verification = {**unmeasured, "type": "verification", "detail": "no standby fits"}
    page.transform_responses("/events", f"() => {json.dumps([verification])}")
    page.wait_for_text("events", r"(?s)no standby fits(?!.*not measured)")


def test_infectious_curve_is_shown_when_it_is_the_last_state(
    page: Page, cluster: Cluster, graph_directory: Path
) -> None:
    run = cluster.submit_run(ENDEMIC_SCENARIO, graph_directory, {"ticks": 7, "model.states": [*"SERI"]})
    page.select_run(run)
    page.wait_for_text("curves", r"tick\s*7\s")
    assert page.list_properties(VISIBLE_SERIES_SELECTOR, "name") == [*"EI"]


def test_curves_of_the_covid_example_are_readable(page: Page, cluster: Cluster, tmp_path: Path) -> None:
    options = ["--people", 2000, "--profile", "regional", "--weighted", "--shards", 2]
    run_tickgraph("graph", "generate", *options, "--output", tmp_path)
    parent = cluster.submit_run(REPOSITORY / "examples" / "covid.toml", tmp_path, {"ticks": 130})
    parent.wait_for_completion(timeout_seconds=TIMEOUT_SECONDS)
    fork = parent.fork_at_tick(130, {"ticks": 200})
    page.browser.execute_script(RECORD_LABELS_SCRIPT)
    page.select_run(fork)

    page.wait_for_text("curves", r"(?s)fork at tick 130 \(2020-07-09\).*Values at tick 200 \(2020-09-17\)")
    wait_until(lambda: {"2020-05-01", "2020-07-01"} <= set(page.browser.execute_script("return labels")))
    wait_until(lambda: page.browser.execute_script("return document.querySelector('.fork-marker').style.left") == "65%")
    assert page.list_properties(VISIBLE_SERIES_SELECTOR, "name") == [*"EAIH"]
    script = "return [...document.querySelectorAll('#curve-legend .line')].map((line) => line.style.borderTopColor)"
    assert len(set(page.browser.execute_script(script))) == page.count_elements("#curve-legend input") == 23
    assert page.list_properties("#curves", "scrollHeight") == page.list_properties("#curves", "clientHeight")

    # The focus moves from this control to S and then to E.
    page.browser.find_element(By.ID, "logarithmic").send_keys(Keys.SPACE)
    ActionChains(page.browser).send_keys(Keys.TAB, Keys.SPACE, Keys.TAB, Keys.SPACE).perform()
    assert page.list_properties(VISIBLE_SERIES_SELECTOR, "name") == [*"SAIH"]
    page.select_run(parent)
    page.browser.refresh()
    page.wait_for_text("curves", "Values at tick 130")
    assert page.list_properties(VISIBLE_SERIES_SELECTOR, "name") == [*"SAIH"]
    assert "fork at" not in page.read_text("curves")

    page.set_viewport(640, 900)
    wait_until(lambda: not page.has_horizontal_overflow("html, #curves, #chart, #run-list"))


def test_run_list_describes_and_filters_runs(page: Page, cluster: Cluster, graph_directory: Path) -> None:
    seed = 2**63 - 1
    key = "model.transmissions.0.probability"
    unrelated = cluster.submit_toml(SHORT_SCENARIO, cluster.upload_graph(graph_directory), owner="lab-a2")
    parent = cluster.submit_run(ENDEMIC_SCENARIO, graph_directory, {"ticks": 20}, name="baseline", owner="lab-a")
    variant = cluster.submit_run(
        ENDEMIC_SCENARIO, graph_directory, {"ticks": 31, "seed": seed, key: 0.031}, name="<em>high</em>", owner="lab-b"
    )
    parent.wait_for_completion(timeout_seconds=TIMEOUT_SECONDS)
    closure = 'model.interventions.0={type="closure", factor=0.5}'
    overrides = ["--set", closure, "--set", "model.interventions.0.compliance=0.750"]
    run_tickgraph("fork", parent.run_id, "--tick", 10, *overrides, "--owner", "lab-c", *cluster.command_options)
    fork = cluster.get_run(cluster.list_runs()[-1].run_id)
    expected_cards = [
        rf"Run {variant.run_id} endemic · <em>high</em>\ncompleted\nticks=31\nseed={seed}\n{key}=0.031\n"
        rf"lab-b · seed={seed} · duration \d",
        rf"Run {fork.run_id} endemic\ncompleted\n{re.escape(closure)}\n.*=0.750\n"
        rf"lab-c · fork of run {parent.run_id} at tick 10 · seed=42",
    ]

    page.wait_for_text("run-list", rf"Run {unrelated.run_id} signal-audit\ncompleted\nlab-a2 · seed=")
    for pattern in expected_cards:
        page.wait_for_text("run-list", pattern)
    assert page.count_elements("em") == 0
    expected_runs_by_filter = {
        "BASELINE lab-a": [parent],
        "owner=lab-a": [parent],
        "owner=lab-b state=completed": [variant],
        f"seed={seed}": [variant],
        "ticks=3": [],
        key: [variant],
        f"{key}=0.031": [variant],
        "model.transmissions[0].probability=0.031": [variant],
        f"{key}=3.10E-2": [variant],
        closure: [fork],
        "0.750": [fork],
        "model.interventions.0.factor=0.5": [fork],
        f"parent={parent.run_id}": [fork],
        "baseline lab-b": [],
    }
    for filter_text, expected_runs in expected_runs_by_filter.items():
        assert page.filter_runs(filter_text) == [run.run_id for run in expected_runs], filter_text

    page.filter_runs("lab-")
    for run in [unrelated, parent]:
        run.delete_run()
    wait_until(lambda: page.count_elements("#run-list a") == 2)
    for pattern in expected_cards:
        page.wait_for_text("run-list", pattern)

    page.transform_responses("/runs", f"(runs) => Array(20).fill(runs.find((run) => run.run_id === {variant.run_id}))")
    wait_until(lambda: page.count_elements("#run-list a") == 20)
    for width in [1280, 640]:
        page.set_viewport(width, 800)
        wait_until(lambda: page.browser.execute_script(COUNT_VISIBLE_CARDS_SCRIPT) >= 4)
