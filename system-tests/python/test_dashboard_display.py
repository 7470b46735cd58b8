"""What the dashboard, the status command and the client show for unusual states and texts."""

import json
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from selenium.webdriver.common.action_chains import ActionChains
from selenium.webdriver.common.by import By

from browser_fixtures import Page
from cluster_fixtures import ENDEMIC_SCENARIO, TIMEOUT_SECONDS, wait_until
from tickgraph import Cluster, Run

# Passes polls, as pairs of seconds and committed tick, to the page's module. Returns each poll's time left.
REPLAY_POLLS_SCRIPT = """
const { formatTimeLeft, recordCommits } = await import("./dashboard/runs.js");
return arguments[0].map(([seconds, tick]) => {
  const run = { run_id: 1, state: "RUNNING", committed_tick: tick, final_tick: tick + 600 };
  performance.now = () => 1000 * seconds;
  recordCommits([run]);
  return formatTimeLeft(run);
});
"""

COUNT_BADGE_LINES_SCRIPT = """
return [...document.querySelectorAll(".badge")].map((badge) => badge.getClientRects().length);
"""


@pytest.fixture
def sampled_run(cluster: Cluster, graph_directory: Path) -> Iterator[Run]:
    """A completed run of the ticks 0 to 200, none of which is verified."""
    run = cluster.submit_run(ENDEMIC_SCENARIO, graph_directory, {"ticks": 200, "verify": "sampled"})
    yield run.wait_for_completion(timeout_seconds=TIMEOUT_SECONDS, shows_progress=False)
    run.delete_run()


def read_status(cluster: Cluster, *arguments: object) -> str:
    command = ["tickgraph", "status", *map(str, arguments), *cluster.command_options]
    return subprocess.run(command, check=True, timeout=TIMEOUT_SECONDS, capture_output=True, text=True).stdout


def show_run(page: Page, run: Run, **fields: object) -> None:
    page.transform_responses("/runs", f"(runs) => runs.map((run) => ({{ ...run, ...{json.dumps(fields)} }}))")
    page.select_run(run)


def create_event(event_type: str, time: str, tick: int, **fields: object) -> dict[str, Any]:
    event = {"type": event_type, "time": f"1970-01-01T{time}Z", "from_tick": tick, "to_tick": tick, "shard": 0}
    event |= {"worker": "worker-1", "detail": "from worker-2", "lost_millis": -1, "recovery_tick": -1, "ongoing": False}
    return event | fields


def test_page_shows_the_verified_tick_and_marks_its_lag(page: Page, sampled_run: Run) -> None:
    page.select_run(sampled_run)
    page.wait_for_text("run-summary", r"completed\s+unverified(?s:.*)Verified tick\s+none\s+201 ticks unverified")
    page.wait_for_text("run-list", r"completed\s+unverified(?s:.*)verified tick none")
    assert page.filter_runs("state=unverified") == [sampled_run.run_id]

    show_run(page, sampled_run, verified_tick=150)
    page.wait_for_text("run-summary", r"Verified tick\s+150\s+50 ticks unverified")

    show_run(page, sampled_run, verified_tick=200)
    page.wait_for_text("run-summary", r"Verified tick\s+200\s+Signals")
    assert page.count_elements(".unverified") == 0


def test_status_and_client_show_that_no_tick_is_verified(
    cluster: Cluster, sampled_run: Run, capsys: pytest.CaptureFixture[str]
) -> None:
    expected_text = "-1 (201 ticks UNVERIFIED)"
    assert f"Verified tick {expected_text}" in " ".join(read_status(cluster, sampled_run.run_id).split())
    assert f"200/200 {expected_text}" in " ".join(read_status(cluster).split())
    listed_status = json.loads(read_status(cluster, "--json"))["runs"][-1]
    for status in [listed_status, json.loads(read_status(cluster, sampled_run.run_id, "--json"))]:
        assert (status["verified_tick"], status["unverified_tick_count"]) == (-1, 201)

    assert sampled_run.wait_for_completion().get_status().unverified_tick_count == 201
    assert "COMPLETED, verified_tick=-1 (201 ticks UNVERIFIED)" in capsys.readouterr().err


@pytest.mark.parametrize("outage_seconds", [8, 25, 120])
@pytest.mark.parametrize("is_outage_observed", [True, False])
def test_time_left_ignores_the_burst_after_an_outage(
    anonymous_page: Page, outage_seconds: int, is_outage_observed: bool
) -> None:
    # The barrier passes 10 ticks per second throughout. The delayed commits arrive in two polls.
    polls = [(second, 10 * second) for second in range(40)] if is_outage_observed else []
    end = 40 + outage_seconds
    polls += [(end, 395), (end + 1, 200 + 5 * end), *((second, 10 * second) for second in range(end + 2, end + 40))]

    texts = anonymous_page.browser.execute_script(REPLAY_POLLS_SCRIPT, polls)

    assert [text for text in texts if text.endswith(" s") and int(text[:-2]) < 60] == []
    assert set(texts[-9:]) == {"60 s"}


def test_slow_run_has_a_time_left_after_two_ticks(anonymous_page: Page) -> None:
    assert anonymous_page.browser.execute_script(REPLAY_POLLS_SCRIPT, [(0, 5), (60, 6)]) == ["", "10 h 0 min"]


def test_migrations_have_their_own_times(page: Page, sampled_run: Run) -> None:
    page.browser.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": "UTC"})
    ticks_by_time = {"10:00:00": 10, "10:00:20": 20, "11:30:00": 150}
    events = [create_event("migration", time, tick) for time, tick in ticks_by_time.items()]
    page.transform_responses("/events", f"() => {json.dumps(events)}")
    page.select_run(sampled_run)

    page.wait_for_text("events", r"(?s)11:30:00\s+migration.* 150\s.*10:00:00 to .*10:00:20\s+migration.*10\u201320")


@pytest.mark.parametrize("width", [1400, 640])
def test_long_name_leaves_the_badges_whole(page: Page, sampled_run: Run, width: int) -> None:
    page.set_viewport(width, 900)
    name = "long-name " * 19 + "end"
    show_run(page, sampled_run, name=name, first_suspect_tick=3)
    page.wait_for_text("run-summary", name)

    assert set(page.browser.execute_script(COUNT_BADGE_LINES_SCRIPT)) == {1}
    assert not page.has_horizontal_overflow("html, #run-list, #run-list a, #run-summary")


@pytest.mark.parametrize("width", [1400, 800])
def test_long_texts_leave_every_column_visible(page: Page, sampled_run: Run, width: int) -> None:
    page.set_viewport(width, 900)
    long_name = "node" * 40
    trace = "java.lang.IllegalStateException" + f"\n\tat org.example.{'Model' * 40}.update(Model.java:7)" * 30
    event = create_event("error", "10:00:00", 5, detail=trace, worker=long_name)
    page.transform_responses("/events", f"() => {json.dumps([event])}")
    page.transform_responses(
        "/cluster",
        f"(cluster) => ({{ ...cluster, workers: [{{ ...cluster.workers[0], machine: '{long_name}' }}] }})",
    )
    page.select_run(sampled_run)
    page.wait_for_text("events", "IllegalStateException")
    wait_until(lambda: long_name in page.list_properties("#workers", "textContent")[0])

    assert not page.has_horizontal_overflow("html, #events, #workers")
    assert page.list_properties("#events", "scrollHeight") == page.list_properties("#events", "clientHeight")


def test_filter_finds_the_texts_of_a_card(page: Page, sampled_run: Run) -> None:
    variants = [
        {"run_id": 14},
        {"run_id": 140, "priority": "high"},
        {"run_id": 141, "parent_run_id": 14, "fork_tick": 30},
        {"run_id": 142, "name": "test run 7"},
    ]
    page.transform_responses(
        "/runs", f"(runs) => {json.dumps(variants)}.map((fields) => ({{ ...runs[0], ...fields }}))"
    )
    page.select_run(sampled_run)
    page.wait_for_text("run-list", "Run 142")

    expected_ids_by_filter = {
        "run 14": [14],
        "Run 14 endemic": [14],
        "run": [142, 141, 140, 14],
        "run 15": [],
        "fork of run 14": [141],
        "high priority": [140],
        "test run 7": [142],
    }
    assert {text: page.filter_runs(text) for text in expected_ids_by_filter} == expected_ids_by_filter


def test_logarithmic_scale_keeps_the_zoom(page: Page, sampled_run: Run) -> None:
    def read_tick_at_offset(offset_pixels: int) -> str:
        plot = page.browser.find_element(By.CSS_SELECTOR, "#chart .u-over")
        ActionChains(page.browser).move_to_element_with_offset(plot, offset_pixels, 0).perform()
        return page.read_text("curve-tick")

    page.select_run(sampled_run)
    page.wait_for_text("curve-tick", "tick 200")
    with page.suspend_refreshes():
        page.set_viewport(1500, 2000)  # The chart follows its element without a refresh.
        page.wait_for_chart_width()
        unzoomed_text = read_tick_at_offset(-100)
        read_tick_at_offset(0)
        ActionChains(page.browser).click_and_hold().move_by_offset(100, 0).release().perform()
        zoomed_text = read_tick_at_offset(-100)
        assert zoomed_text != unzoomed_text

        for _ in range(2):
            page.browser.find_element(By.ID, "logarithmic").click()
            assert read_tick_at_offset(-100) == zoomed_text

        page.double_click("#chart .u-over")
        assert read_tick_at_offset(-100) == unzoomed_text
