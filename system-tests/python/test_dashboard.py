"""The dashboard in headless Chromium, against real processes."""

import json
import os
import re
import shutil
import signal
import statistics
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pandas as pd
import pytest
from selenium.webdriver.chrome.options import Options
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.chrome.webdriver import WebDriver
from selenium.webdriver.common.by import By

from cluster_fixtures import ENDEMIC_SCENARIO, TIMEOUT_SECONDS, LocalCluster, wait_until
from tickgraph import Cluster, Run

MAX_KILL_COUNT = 3

CHROMIUM_ARGUMENTS = [
    "--headless",
    "--window-size=1400,1100",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-dev-shm-usage",
    "--disable-gpu",
    "--disable-quic",
    "--disable-sync",
    "--no-first-run",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
]

# Counts the opaque pixels in the color of the third counter, which is I.
COUNT_CURVE_PIXELS_SCRIPT = """
const canvas = document.querySelector("#curves canvas");
const pixels = new Uint32Array(canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data.buffer);
return pixels.filter((pixel) => pixel === 0xff4444ef).length;
"""

# Passes the JSON responses for the API path arguments[0] through the function that replaces TRANSFORM.
TRANSFORM_RESPONSES_SCRIPT = """
const [fetchOriginal, path] = [window.fetch, arguments[0]];
window.fetch = async (url, options) => {
  const response = await fetchOriginal(url, options);
  const isMatch = response.ok && url.split("?")[0].endsWith(path);
  return isMatch ? Response.json((TRANSFORM)(await response.json())) : response;
};
"""


class Page:
    def __init__(self, browser: WebDriver) -> None:
        self.browser = browser

    def submit_token(self, token: str) -> None:
        self.wait_for_text("sign-in", "Sign in")
        self.browser.find_element(By.ID, "token").send_keys(token + "\n")

    def read_text(self, element_id: str) -> str:
        """Returns only visible text."""
        return self.browser.find_element(By.ID, element_id).text

    def wait_for_text(self, element_id: str, pattern: str) -> None:
        wait_until(lambda: re.search(pattern, self.read_text(element_id)))

    def transform_responses(self, path: str, function_source: str) -> None:
        self.browser.execute_script(TRANSFORM_RESPONSES_SCRIPT.replace("TRANSFORM", function_source), path)

    def select_run(self, run: Run) -> None:
        self.browser.execute_script("location.hash = arguments[0]", run.run_id)

    def list_properties(self, selector: str, name: str) -> list[str]:
        script = "return [...document.querySelectorAll(arguments[0])].map((element) => element[arguments[1]])"
        return list(self.browser.execute_script(script, selector, name))

    def list_primary_names(self) -> list[str]:
        """Returns the worker of each shard in the shard map."""
        return re.findall(r"Worker: (\S+)", "\n".join(self.list_properties("#shard-map > *", "title")))

    def wait_for_shard_removal(self, worker_name: str) -> None:
        wait_until(lambda: worker_name not in self.list_primary_names())

    def count_elements(self, selector: str) -> int:
        return len(self.browser.find_elements(By.CSS_SELECTOR, selector))


@pytest.fixture
def anonymous_page(local_cluster: LocalCluster) -> Iterator[Page]:
    driver_path = shutil.which("chromedriver")
    assert driver_path, "chromedriver is not on PATH"
    options = Options()
    for argument in CHROMIUM_ARGUMENTS + (["--no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(argument)
    with WebDriver(options, Service(driver_path)) as browser:
        url = local_cluster.read_file()["api_urls"][0]
        browser.get(url)
        yield Page(browser)
        # Only requests to the coordinator may fail. The log also has script errors and blocked origins.
        messages = [entry["message"] for entry in browser.execute("getLog", {"type": "browser"})["value"]]
        assert [
            message for message in messages if not re.match(rf"{re.escape(url)}/\S+ - Failed to load", message)
        ] == []


@pytest.fixture
def page(anonymous_page: Page, local_cluster: LocalCluster) -> Page:
    anonymous_page.submit_token(local_cluster.read_file()["token"])
    anonymous_page.wait_for_text("cluster-summary", "3 live workers")
    return anonymous_page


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
        page.wait_for_text("events", rf"takeover\s+from {worker_name}")
        page.wait_for_text("workers", rf"{worker_name}\s+unreachable")
        page.wait_for_text("shard-legend", r"replaying 0\s+lost 0\s+recovered [1-6]")
        assert page.count_elements("#timeline .takeover") > 0
        page.wait_for_text("run-summary", "2 live replicas of 3")
        page.wait_for_text("cluster-summary", "2 live workers · 1 unreachable")

    paused_tick = active_run.pause_run().committed_tick
    infectious_count = active_run.read_ticks()["I"].iloc[-1]
    page.wait_for_text("run-reason", "Paused by the user")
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

    page.wait_for_text("run-list", rf"Run {run.run_id}\s+completed")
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


def test_failed_coordinator_has_an_event_row(page: Page, local_cluster: LocalCluster, active_run: Run) -> None:
    page.select_run(active_run)
    with local_cluster.interrupt_processes(["coordinator-2"], signal.SIGSTOP):
        page.wait_for_text("events", r"unreachable\s+coordinator-2")
        page.wait_for_text("cluster-summary", "3 of 4 coordinators live")


@pytest.mark.usefixtures("active_run")
def test_summary_reports_machines_that_a_restarted_coordinator_does_not_know(page: Page) -> None:
    page.transform_responses(
        "/cluster", "(cluster) => ({ ...cluster, workers: cluster.workers.slice(0, 1), unreachable_workers: [] })"
    )
    page.wait_for_text("cluster-summary", "· 1 live worker · at least 2 machines missing$")


def test_takeover_has_one_row_with_all_shards_and_the_time_lost(page: Page, active_run: Run) -> None:
    shared_fields = {"time": "1970-01-01T00:00:01.400Z", "from_tick": 2679, "to_tick": 3166, "worker": "worker-1"}
    events = [
        {**shared_fields, "shard": shard, "type": event_type, "detail": detail}
        for shard in [0, 1, 2, 4, 6, 8, 10, 12]
        for event_type, detail in [("takeover", "from worker-9"), ("replay", "from a checkpoint")]
    ]
    tick_times = [
        {"tick": tick, "epoch_millis": epoch_millis, "duration_nanos": duration_millis * 1_000_000}
        for tick, epoch_millis, duration_millis in [(3166, 1000, 100), (3167, 1600, 600), (3168, 1700, 100)]
    ]
    page.transform_responses("/tick-times", f"() => {json.dumps(tick_times)}")
    page.transform_responses("/events", f"() => {json.dumps(events)}")
    page.select_run(active_run)

    page.wait_for_text(
        "events",
        r"from worker-9; replayed up to 488 ticks from a checkpoint\s+0\u20132, 4, 6, 8, 10, 12\s+3,166\s+0\.5 s",
    )
    assert page.count_elements("#events .takeover, #events .replay") == 1


def test_infectious_curve_is_shown_when_it_is_the_last_state(
    page: Page, cluster: Cluster, graph_directory: Path
) -> None:
    run = cluster.submit_run(ENDEMIC_SCENARIO, graph_directory, {"ticks": 7, "model.states": [*"SERI"]})
    page.select_run(run)
    page.wait_for_text("curves", r"tick\s*7\s")
    assert page.list_properties("#curves .u-series:not(.u-off) .u-label", "textContent") == ["tick", *"ERI"]


def test_run_list_describes_and_filters_runs(page: Page, cluster: Cluster, graph_directory: Path) -> None:
    seed = 2**63 - 1
    parent = cluster.submit_run(ENDEMIC_SCENARIO, graph_directory, {"ticks": 20}, name="baseline", owner="lab-a")
    variant = cluster.submit_run(
        ENDEMIC_SCENARIO, graph_directory, {"ticks": 31, "seed": seed}, name="<em>closure</em>", owner="lab-b"
    )
    parent.wait_for_completion(timeout_seconds=TIMEOUT_SECONDS)
    fork = parent.fork_at_tick(10, {"ticks": 310})

    page.wait_for_text(
        "run-list", rf"<em>closure</em> · lab-b\s+seed={seed} · duration \d+ \w+\s+Differs from run \d+:[^/]*ticks=31\s"
    )
    page.wait_for_text(
        "run-list", rf"parent={parent.run_id} at tick 10 · seed=42.*\s+Differs from run {parent.run_id}:\s+ticks=310\s"
    )
    assert page.count_elements("em") == 0
    filter_input = page.browser.find_element(By.ID, "run-filter")
    expected_runs_by_filter = {
        "BASELINE lab-a": [parent],
        f"seed={seed}": [variant],
        "ticks=31": [variant],
        f"parent={parent.run_id}": [fork],
        "baseline lab-b": [],
    }
    for filter_text, expected_runs in expected_runs_by_filter.items():
        filter_input.clear()
        filter_input.send_keys(filter_text)
        assert page.list_properties("#run-list a", "hash") == [f"#{run.run_id}" for run in expected_runs]
