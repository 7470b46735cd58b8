"""A pytest plugin that provides headless Chromium, and the dashboard of the local cluster in it."""

import os
import re
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import pytest
from selenium.webdriver.chrome.options import Options
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.chrome.webdriver import WebDriver
from selenium.webdriver.common.by import By

from cluster_fixtures import LocalCluster, wait_until
from tickgraph import Run

# No resolver knows this name. The browser maps it to loopback.
TLS_HOST_NAME = "coordinator.test"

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
    f"--host-resolver-rules=MAP {TLS_HOST_NAME} 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
]

# Passes the JSON responses for the API path arguments[0] through the function that replaces TRANSFORM.
TRANSFORM_RESPONSES_SCRIPT = """
const [fetchOriginal, path] = [window.fetch, arguments[0]];
window.fetch = async (url, options) => {
  const response = await fetchOriginal(url, options);
  const isMatch = response.ok && url.split("?")[0].endsWith(path);
  return isMatch ? Response.json((TRANSFORM)(await response.json())) : response;
};
"""

# The page reads document.hidden before each refresh, and skips the refresh if it is true.
SUSPEND_REFRESHES_SCRIPT = """
window.isSuspended = false;
Object.defineProperty(document, "hidden", { configurable: true, get: () => (window.isSuspended = true) });
"""

HAS_FITTED_CHART_SCRIPT = """
return document.querySelector("#chart .u-wrap").clientWidth === document.getElementById("chart").clientWidth;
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

    @contextmanager
    def suspend_refreshes(self) -> Iterator[None]:
        """Keeps the layout constant for pointer actions. A refresh may replace elements or insert a banner."""
        self.browser.execute_script(SUSPEND_REFRESHES_SCRIPT)
        wait_until(lambda: self.browser.execute_script("return window.isSuspended"))
        yield
        self.browser.execute_script("delete document.hidden")

    def wait_for_chart_width(self) -> None:
        wait_until(lambda: self.browser.execute_script(HAS_FITTED_CHART_SCRIPT))

    def double_click(self, selector: str) -> None:
        """Unlike a double click of WebDriver, this one does not require two commands within 500 ms."""
        box = self.browser.find_element(By.CSS_SELECTOR, selector).rect
        event = {"x": box["x"] + box["width"] / 2, "y": box["y"] + box["height"] / 2, "button": "left", "clickCount": 2}
        for event_type in ["mousePressed", "mouseReleased"]:
            self.browser.execute_cdp_cmd("Input.dispatchMouseEvent", {"type": event_type, **event})

    def list_properties(self, selector: str, name: str) -> list[Any]:
        script = "return [...document.querySelectorAll(arguments[0])].map((element) => element[arguments[1]])"
        return list(self.browser.execute_script(script, selector, name))

    def list_primary_names(self) -> list[str]:
        """Returns the worker of each shard in the shard map."""
        return re.findall(r"Worker: (\S+)", "\n".join(self.list_properties("#shard-map > *", "title")))

    def wait_for_shard_removal(self, worker_name: str) -> None:
        wait_until(lambda: worker_name not in self.list_primary_names())

    def count_elements(self, selector: str) -> int:
        return len(self.browser.find_elements(By.CSS_SELECTOR, selector))

    def filter_runs(self, text: str) -> list[int]:
        """Replaces the filter's text, and returns the ids of the listed runs."""
        filter_input = self.browser.find_element(By.ID, "run-filter")
        filter_input.clear()
        filter_input.send_keys(text)
        return [int(fragment[1:]) for fragment in self.list_properties("#run-list a", "hash")]

    def set_viewport(self, width: int, height: int) -> None:
        metrics = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False}
        self.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)

    def has_horizontal_overflow(self, selector: str) -> bool:
        pairs = zip(
            self.list_properties(selector, "scrollWidth"), self.list_properties(selector, "clientWidth"), strict=True
        )
        return any(scroll_width > client_width for scroll_width, client_width in pairs)

    def list_console_messages(self) -> list[str]:
        return [entry["message"] for entry in self.browser.execute("getLog", {"type": "browser"})["value"]]


@pytest.fixture(scope="session")
def driver_path() -> str:
    path = shutil.which("chromedriver")
    if path is None:
        pytest.skip("chromedriver is not on PATH; on Debian, install chromium and chromium-driver")
    return path


@pytest.fixture
def blank_page(driver_path: str) -> Iterator[Page]:
    options = Options()
    for argument in CHROMIUM_ARGUMENTS + (["--no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(argument)
    with WebDriver(options, Service(driver_path)) as browser:
        yield Page(browser)


@pytest.fixture
def anonymous_page(blank_page: Page, local_cluster: LocalCluster) -> Iterator[Page]:
    urls = local_cluster.read_file()["api_urls"]
    blank_page.browser.get(urls[0])
    yield blank_page
    # Only requests to a coordinator may fail. The log also has script errors and blocked origins.
    pattern = rf"({'|'.join(map(re.escape, urls))})/\S+ - Failed to load"
    assert [message for message in blank_page.list_console_messages() if not re.match(pattern, message)] == []


@pytest.fixture
def page(anonymous_page: Page, local_cluster: LocalCluster) -> Page:
    anonymous_page.submit_token(local_cluster.read_file()["token"])
    anonymous_page.wait_for_text("cluster-summary", "3 live workers")
    return anonymous_page
