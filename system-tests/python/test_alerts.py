"""The Prometheus alert rules, and the metrics that they use."""

import json
import re
import shutil
import subprocess
from pathlib import Path
from urllib.request import ProxyHandler, Request, build_opener

import pytest

from cluster_fixtures import REPOSITORY, TIMEOUT_SECONDS, wait_until
from tickgraph import Cluster, Run

RULES = (REPOSITORY / "deploy/prometheus/alerts.yml").read_text()
RULE_TESTS_FILE = Path(__file__).with_name("alerts_test.yml")


def scrape_coordinators(cluster_file: Path) -> str:
    description = json.loads(cluster_file.read_bytes())
    texts = []
    for url in description["api_urls"]:
        request = Request(f"{url}/metrics", headers={"Authorization": f"Bearer {description['token']}"})
        try:
            with build_opener(ProxyHandler({})).open(request, timeout=TIMEOUT_SECONDS) as response:
                texts.append(response.read().decode())
        except OSError as error:
            print(f"Cannot scrape {url}: {error}")
    return "".join(texts)


def test_rules_raise_the_expected_alerts() -> None:
    promtool = shutil.which(REPOSITORY / "build/promtool/usr/bin/promtool") or shutil.which("promtool")
    if promtool is None:
        pytest.skip("promtool is not on PATH, and bin/test could not download Debian's package prometheus")
    assert set(re.findall(r"alert: (\w+)", RULES)) == set(re.findall(r"alertname: (\w+)", RULE_TESTS_FILE.read_text()))

    subprocess.run([promtool, "test", "rules", RULE_TESTS_FILE], check=True, timeout=TIMEOUT_SECONDS)


def test_cluster_reports_the_metrics_of_the_rules(cluster: Cluster, active_run: Run, tmp_path: Path) -> None:
    cluster_file = tmp_path / "prometheus.json"
    cluster.create_token("prometheus", cluster_file, role="reader")
    active_run.pause_run()
    archived_tick = active_run.write_archive(tmp_path / "archive", interval_seconds=3600).archived_tick
    labels = f'run="{active_run.run_id}"'
    # Only a corrupt run has a suspect tick.
    names = set(re.findall(r"tickgraph_\w+", RULES)) - {"tickgraph_run_first_suspect_tick"}
    expected_lines = [
        f'tickgraph_run_paused{{reason="user",{labels}}} 1.0',
        f"tickgraph_run_archived_tick{{{labels}}} {archived_tick}.0",
        f"tickgraph_run_archive_interval_seconds{{{labels}}} 3600.0",
        f"tickgraph_run_failing_archives{{{labels}}} 0.0",
    ]

    def has_expected_metrics() -> bool:
        text = scrape_coordinators(cluster_file)
        return names <= set(re.findall(r"^\w+", text, re.MULTILINE)) and set(expected_lines) <= set(text.splitlines())

    wait_until(has_expected_metrics)

    active_run.resume_run()
    wait_until(lambda: "tickgraph_run_paused{" not in scrape_coordinators(cluster_file))
