"""The dashboard in headless Chromium, against real processes."""

import os
import re
import shutil
import signal
from collections.abc import Iterator
from pathlib import Path

import pytest
from selenium.webdriver.chrome.options import Options
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.chrome.webdriver import WebDriver
from selenium.webdriver.common.by import By

from cluster_fixtures import ENDEMIC_SCENARIO, TIMEOUT_SECONDS, LocalCluster, wait_until
from tickgraph import Cluster, Run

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

# Makes the page see every run as suspect from tick 3.
MARK_SUSPECT_SCRIPT = """
const fetchOriginal = window.fetch;
window.fetch = async (url, options) => {
  const response = await fetchOriginal(url, options);
  const markRun = (run) => ({ ...run, first_suspect_tick: 3 });
  return url.endsWith("/runs") ? Response.json((await response.json()).map(markRun)) : response;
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
    anonymous_page.wait_for_text("cluster-summary", "3 of 3 workers live")
    return anonymous_page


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
    page.browser.execute_script("location.hash = arguments[0]", active_run.run_id)
    page.wait_for_text("run-summary", r"[\d,]+ / 1,000,000\s+Time left\s+\d+ (s|min|h)")
    page.wait_for_text("timing-note", r"mean [\d.]+ ms")
    assert page.count_elements("#shard-map > *") == 6
    wait_until(lambda: page.browser.execute_script(COUNT_CURVE_PIXELS_SCRIPT) > 100)

    with local_cluster.interrupt_processes(["worker-2"], signal.SIGKILL):
        page.wait_for_text("events", r"takeover\s+from worker-2")
        page.wait_for_text("workers", r"worker-2\s+unreachable")
        page.wait_for_text("shard-legend", r"replaying 0\s+lost 0\s+recovered [1-6]")
        assert page.count_elements("#timeline .takeover") > 0

    paused_tick = active_run.pause_run().committed_tick
    infectious_count = active_run.read_ticks()["I"].iloc[-1]
    page.wait_for_text("run-reason", "Paused by the user")
    page.wait_for_text("curves", rf"(?s)tick\s*{paused_tick:,}\s.*\bI\s*{infectious_count:,}\s")


def test_page_removes_ticks_that_become_suspect(page: Page, active_run: Run) -> None:
    page.browser.execute_script("location.hash = arguments[0]", active_run.run_id)
    page.wait_for_text("curves", r"tick\s*\d[\d,]+\s")
    page.browser.execute_script(MARK_SUSPECT_SCRIPT)
    page.wait_for_text("run-reason", "Ticks from 3 on may be wrong")
    page.wait_for_text("run-summary", "(?i)suspect")
    page.wait_for_text("curves", r"tick\s*2\s")


def test_page_shows_lost_shards_and_a_lost_quorum(page: Page, local_cluster: LocalCluster, active_run: Run) -> None:
    page.browser.execute_script("location.hash = arguments[0]", active_run.run_id)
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
