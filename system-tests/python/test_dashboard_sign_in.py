"""A second sign-in to the dashboard, as after the creation of a new cluster at the same address."""

from browser_fixtures import Page
from cluster_fixtures import LocalCluster, wait_until


def test_page_keeps_no_data_across_a_sign_in(page: Page, local_cluster: LocalCluster) -> None:
    page.browser.execute_script("window.cachedValue = 1; sessionStorage.setItem('tickgraph.token', 'outdated')")
    page.submit_token(local_cluster.read_file()["token"])

    wait_until(lambda: page.browser.execute_script("return window.cachedValue === undefined"))
    page.wait_for_text("cluster-summary", "3 live workers")
