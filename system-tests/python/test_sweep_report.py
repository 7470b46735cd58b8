"""A sweep's report in headless Chromium."""

from pathlib import Path
from xml.etree import ElementTree

import pandas as pd
from selenium.webdriver.common.by import By

from browser_fixtures import Page
from cluster_fixtures import ENDEMIC_SCENARIO, run_tickgraph, wait_until

SCENARIO_NAME = "closed </text><script>&"
SWEEP = f"""
scenario = '{ENDEMIC_SCENARIO}'
replicates = 3
set = {{ ticks = 40, "model.start_date" = 2024-01-01 }}

[[scenarios]]
name = "open"

[[scenarios]]
name = "{SCENARIO_NAME}"
set."model.interventions.0" = {{ type = "closure" }}
grid."model.interventions.0.factor" = [0.5]
"""

LIST_STROKES_SCRIPT = """
return [...document.querySelectorAll("polyline")].map(getComputedStyle).map((style) => [style.fill, style.stroke]);
"""


def test_report_starts_with_the_main_effect_and_has_standalone_figures(
    blank_page: Page, graph_directory: Path, tmp_path: Path
) -> None:
    (tmp_path / "study.toml").write_text(SWEEP)
    run_tickgraph("sweep", tmp_path / "study.toml", "--graph", graph_directory, "--output", tmp_path / "study")
    summary = pd.read_csv(tmp_path / "study" / "summary.csv").query("counter == 'new_E' and outcome == 'total'")
    page = blank_page
    page.set_viewport(640, 900)
    page.browser.get((tmp_path / "study" / "report.html").as_uri())

    main_effect = page.browser.find_element(By.CSS_SELECTOR, "h1 + section").text
    assert main_effect.startswith("Main effect: total of new_E")
    assert f" {100 * summary['difference'].iloc[1] / summary['mean'].iloc[0]:+.1f}% " in main_effect
    assert not page.has_horizontal_overflow("html, section, details")
    assert page.count_elements("script") == 0

    figure_file = tmp_path / "figure-1.svg"
    page.browser.execute_cdp_cmd("Browser.setDownloadBehavior", {"behavior": "allow", "downloadPath": str(tmp_path)})
    page.browser.find_element(By.LINK_TEXT, "Download figure 1 as SVG").click()
    wait_until(lambda: figure_file.exists() and figure_file.read_bytes().endswith(b"</svg>"))
    copied_file = tmp_path / "copy.svg"
    copied_file.write_text(page.list_properties("svg", "outerHTML")[0], encoding="utf-8")
    for file in [figure_file, copied_file]:
        texts = {element.text for element in ElementTree.parse(file).iter("{http://www.w3.org/2000/svg}text")}
        legend = {"open", f"{SCENARIO_NAME} (model.interventions.0.factor = 0.5)"}
        assert {"new_E by tick", "value of new_E", "tick and date", "2024-01-01", *legend} <= texts
        page.browser.get(file.as_uri())
        assert page.browser.execute_script(LIST_STROKES_SCRIPT) == [
            ["none", "rgb(71, 85, 105)"],
            ["none", "rgb(213, 94, 0)"],
        ]
