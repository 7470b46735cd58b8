"""The states and values that the dashboard derives from the API's responses."""

from pathlib import Path

from selenium.webdriver.common.action_chains import ActionChains
from selenium.webdriver.common.by import By

from browser_fixtures import Page
from cluster_fixtures import TIMEOUT_SECONDS, wait_until
from tickgraph import Cluster, Run

SHORT_SCENARIO = "ticks = 1\nmodel.name = 'signal-audit'"

# Answers each request for ticks with at most arguments[0] of them. A tick's counter and signal count are its number.
GENERATE_TICKS_SCRIPT = """
const [fetchOriginal, maxCount] = [window.fetch, arguments[0]];
window.fetch = async (url, options) => {
  const [, fromTick, toTick] = (url.match(/ticks\\?from=(\\d+)&to=(\\d+)/) ?? []).map(Number);
  const createTick = (_, index) => ({
    tick: fromTick + index, signals_sent: fromTick + index, counters: { count: fromTick + index },
  });
  return fromTick === undefined
    ? fetchOriginal(url, options)
    : Response.json(Array.from({ length: Math.min(maxCount, toTick - fromTick + 1) }, createTick));
};
"""

# Narrows the chart, and records each later change of the legend's tick.
RESIZE_CHART_SCRIPT = """
const label = document.getElementById("curve-tick");
window.shownTexts = [];
new MutationObserver(() => window.shownTexts.push(label.textContent))
  .observe(label, { childList: true, characterData: true, subtree: true });
const chart = document.getElementById("chart");
chart.style.width = `${chart.clientWidth - 40}px`;
"""


def set_committed_tick(page: Page, tick: int) -> None:
    page.transform_responses("/runs", f"(runs) => runs.map((run) => ({{ ...run, committed_tick: {tick} }}))")


def test_paused_run_that_yields_its_workers_has_no_lost_shard(page: Page, active_run: Run) -> None:
    active_run.pause_run()
    page.transform_responses("/shards", "(shards) => shards.map((shard) => ({ ...shard, worker: '' }))")
    page.select_run(active_run)

    wait_until(lambda: page.list_primary_names() == ["none"] * 6)
    page.wait_for_text("shard-legend", r"waiting 6\s+replaying 0\s+lost 0")


def test_failed_run_with_suspect_ticks_shows_both_states(page: Page, active_run: Run) -> None:
    page.transform_responses(
        "/runs", "(runs) => runs.map((run) => ({ ...run, state: 'FAILED', first_suspect_tick: 3 }))"
    )
    page.select_run(active_run)

    for element_id in ["run-summary", "run-list"]:
        page.wait_for_text(element_id, r"failed\s+suspect")
    for filter_text in ["state=failed", "state=suspect"]:
        assert active_run.run_id in page.filter_runs(filter_text)


def test_filter_compares_whole_values_with_spaces(page: Page, cluster: Cluster, graph_directory: Path) -> None:
    graph_id = cluster.upload_graph(graph_directory)
    labels = [("week 12", "zoe"), ("week 13", "yan 12"), ("for owner=zoe", "yan")]
    runs = [cluster.submit_toml(SHORT_SCENARIO, graph_id, name=name, owner=owner) for name, owner in labels]
    for run in runs:
        run.wait_for_completion(timeout_seconds=TIMEOUT_SECONDS)
        page.wait_for_text("run-list", rf"Run {run.run_id} .*\ncompleted")

    expected_indexes = {'name="week 12"': 0, "owner=zoe": 0, "'week 13'": 1, "owner=yan": 2, "name='for owner=zoe'": 2}
    for filter_text, index in expected_indexes.items():
        assert page.filter_runs(filter_text) == [runs[index].run_id], filter_text
    assert page.filter_runs("name=week") == []
    for run in runs:
        run.delete_run()


def test_filter_has_settings_of_runs_after_an_unreadable_one(
    page: Page, cluster: Cluster, graph_directory: Path
) -> None:
    # The page reads the inputs of the selected run separately.
    page.browser.execute_script("location.hash = 2 ** 41")
    page.wait_for_text("no-run", "This run does not exist")
    # Each run gets a newer copy, whose inputs get status 404.
    page.transform_responses(
        "/runs", "(runs) => runs.flatMap((run) => [run, { ...run, run_id: run.run_id + 2 ** 40 }])"
    )
    run = cluster.submit_toml("seed = 4711\n" + SHORT_SCENARIO, cluster.upload_graph(graph_directory))
    run.wait_for_completion(timeout_seconds=TIMEOUT_SECONDS)

    wait_until(lambda: page.filter_runs("seed=4711") == [run.run_id])
    run.delete_run()


def test_page_keeps_no_data_of_a_run_whose_id_is_reused(page: Page, active_run: Run) -> None:
    page.wait_for_text("run-list", f"Run {active_run.run_id}")
    page.browser.execute_script("window.cachedValue = 1")
    page.transform_responses("/runs", "(runs) => runs.map((run) => ({ ...run, submitted_at: '2020-01-01T00:00:00Z' }))")

    wait_until(lambda: page.browser.execute_script("return window.cachedValue === undefined"))
    page.wait_for_text("run-list", f"Run {active_run.run_id}")


def test_signal_count_is_that_of_the_last_tick_while_the_curve_loads(page: Page, active_run: Run) -> None:
    page.browser.execute_script(GENERATE_TICKS_SCRIPT, 1)
    set_committed_tick(page, 900_000)
    page.select_run(active_run)

    page.wait_for_text("run-summary", r"900,000 / (?s:.*)Signals in the last tick\s+900K")


def test_zoomed_chart_keeps_the_tick_under_the_cursor(page: Page, active_run: Run) -> None:
    page.browser.execute_script(GENERATE_TICKS_SCRIPT, 50_000)
    set_committed_tick(page, 900_000)
    page.select_run(active_run)
    page.wait_for_text("curve-tick", "tick 900,000")
    plot = page.browser.find_element(By.CSS_SELECTOR, "#chart .u-over")
    actions = ActionChains(page.browser).move_to_element(plot).click_and_hold().move_by_offset(100, 0).release()
    with page.suspend_refreshes():
        page.wait_for_chart_width()
        actions.move_by_offset(-20, 0).perform()
    page.wait_for_text("curve-tick", "tick 8")
    expected_text = page.read_text("curve-tick")

    set_committed_tick(page, 901_000)
    page.wait_for_text("run-summary", "901,000 / ")

    assert page.read_text("curve-tick") == expected_text

    original_width = plot.size["width"]
    page.browser.execute_script(RESIZE_CHART_SCRIPT)
    wait_until(lambda: plot.size["width"] < original_width - 20)
    assert page.browser.execute_script("return window.shownTexts") == []
