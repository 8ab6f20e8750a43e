"""Metrics, the files in deploy/ that use them, and the status page in a real browser."""

import re
import shutil
import urllib.error
import urllib.request

import grpc
import pytest

from harness import REPOSITORY, generate_dataset, wait_until
from harness.browser import Browser

TOKENS = {role: f"{role}-token-for-tests" for role in ("query", "write", "admin", "cluster")}
NODE_NAMES = ("node0", "node1")
MARKUP = "<img src=x id=injected>"


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return generate_dataset(tmp_path_factory.mktemp("dataset"), 10_000)


@pytest.fixture(scope="module")
def cluster(start_module_cluster, dataset):
    settings = {f"security.{role}_token": token for role, token in TOKENS.items()}
    cluster = start_module_cluster(settings=settings | {"node.queries_per_recall_audit": 5})
    cluster.build("items", dataset.base_path, queries=dataset.learn_path, k_range="100:1000")
    cluster.run_failing("build", "broken", input=f"/absent/{MARKUP}.fbin", metric="l2")
    return cluster


def get_url(cluster, process_name, path):
    (section,) = cluster.read_config(process_name).values()
    return f"http://{section['http_address']}{path}"


def fetch_text(url, token=TOKENS["query"], data=None):
    request = urllib.request.Request(url, data, {"Authorization": f"Bearer {token}"})
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(request, timeout=60) as response:
        return response.read().decode()


def scrape_metrics(cluster, *process_names):
    """Returns the sum over the processes of each series."""
    totals = {}
    for name in process_names:
        for line in fetch_text(get_url(cluster, name, "/metrics")).splitlines():
            if not line.startswith("#"):
                series, value = line.rsplit(" ", 1)
                totals[series] = totals.get(series, 0) + float(value)
    return totals


def test_metrics_count_answers_and_refusals(cluster, dataset):
    before = scrape_metrics(cluster, *NODE_NAMES)
    cluster.search("items", dataset.query_path, 100, limit=30, front_end="grpc")
    cluster.search("items", dataset.query_path, 5000, limit=7, front_end="grpc", check=False)
    after = scrape_metrics(cluster, *NODE_NAMES)
    labels = 'index="items",model_tag="",priority="batch"'
    for series, expected_increase in {
        f'flashvec_queries_total{{{labels},code="OK"}}': 30,
        f'flashvec_queries_total{{{labels},code="INVALID_ARGUMENT"}}': 7,
        f'flashvec_answer_latency_seconds_bucket{{{labels},le="+Inf"}}': 30,
    }.items():
        assert after[series] - before.get(series, 0) == expected_increase, series

    metrics = scrape_metrics(cluster, "controller0")
    assert metrics['flashvec_nodes{state="ready"}'] == 2
    assert metrics['flashvec_served_vectors{index="items",model_tag=""}'] == 10_000
    assert metrics['flashvec_build_failed{index="items",model_tag=""}'] == 0
    assert metrics['flashvec_build_failed{index="broken",model_tag=""}'] == 1


def test_allocated_drive_space_is_that_of_the_assigned_replicas(cluster):
    def sum_series(metrics, name):
        return sum(value for series, value in metrics.items() if series.startswith(name))

    assigned_bytes = sum_series(scrape_metrics(cluster, "controller0"), "flashvec_node_assigned")
    metrics = scrape_metrics(cluster, *NODE_NAMES)
    # The assigned bytes are those of the lists. A node stores their centroids behind them.
    centroid_bytes = sum_series(metrics, "flashvec_drive_allocated_bytes") - assigned_bytes
    assert 0 < centroid_bytes < assigned_bytes / 50
    assert sum_series(metrics, "flashvec_drive_allocated_extents") >= len(NODE_NAMES)


def test_replaced_and_dropped_versions_free_all_their_drive_space(start_cluster, dataset):
    cluster = start_cluster()

    def sum_allocations():
        metrics = scrape_metrics(cluster, *NODE_NAMES)
        return sum(value for name, value in metrics.items() if "drive_allocated" in name)

    for _ in range(3):
        cluster.build("items", dataset.base_path, k_range="100:100", encoding="raw")
        cluster.search("items", dataset.query_path, 100)
    assert sum_allocations() > 0
    cluster.run("drop", "items")
    wait_until(lambda: sum_allocations() == 0)


def test_alerts_dashboard_and_manual_match_the_exported_metrics(cluster, dataset):
    def scrape_after_audit():
        cluster.search("items", dataset.query_path, 100)
        series = "\n".join(scrape_metrics(cluster, "controller0", *NODE_NAMES))
        return "flashvec_audited_written_row_recall" in series and series

    def list_names(text):
        names = re.findall(r"flashvec_\w+", text)
        return {re.sub(r"_(bucket|sum|count)$", "", name) for name in names}

    # The audit scores written rows only if there are some. These replace rows by themselves.
    cluster.connect().upsert("items", range(2000), dataset.base[:2000])
    # Only a process with TLS has the last one; see test_security.py.
    series = wait_until(scrape_after_audit) + "\nflashvec_certificate_expiry_timestamp_seconds"
    for path in ("deploy/prometheus/alerts.yml", "deploy/grafana/dashboard.json"):
        assert list_names((REPOSITORY / path).read_text()) <= list_names(series)
    # The alert on missed deadlines selects this bucket by its text.
    assert 'le="0.02"' in series
    manual = (REPOSITORY / "docs/reference/monitoring.md").read_text()
    assert list_names(manual) == list_names(series)
    assert [
        event for event in re.findall(r'event="(\w+)"', series) if f"`{event}`" not in manual
    ] == []


def test_every_status_code_is_selected_by_an_alert():
    rules = (REPOSITORY / "deploy/prometheus/alerts.yml").read_text()
    matchers = re.findall(r'flashvec_queries_total\{code([=!])~"(.*?)"', rules)

    def is_selected(code):
        return any(
            bool(re.fullmatch(pattern, code)) == (operator == "=") for operator, pattern in matchers
        )

    assert [code.name for code in grpc.StatusCode if not is_selected(code.name)] == []


@pytest.mark.parametrize(
    ("process_name", "path"),
    [("node0", "/metrics"), ("controller0", "/metrics"), ("controller0", "/status.json")],
)
def test_data_needs_a_token_and_is_read_only(cluster, process_name, path):
    url = get_url(cluster, process_name, path)
    assert not any(token in fetch_text(url) for token in TOKENS.values())
    for token in ("", "an-unknown-token-value"):
        with pytest.raises(urllib.error.HTTPError, match="401"):
            fetch_text(url, token)
    with pytest.raises(urllib.error.HTTPError, match="404"):
        fetch_text(url, data=b"")


@pytest.mark.skipif(shutil.which("chromium") is None, reason="needs chromium")
def test_status_page_in_a_browser(cluster, dataset, tmp_path):
    load = {"queries": dataset.query_path, "k": 1000, "rate": 100, "duration_s": 600}
    cluster.spawn("bench", "items", recall_queries=0, timeout_ms=10_000, **load)
    cluster.search("items", dataset.query_path, 5000, limit=1, check=False)
    with Browser(get_url(cluster, "controller0", "/"), tmp_path / "profile") as browser:
        wait_until(lambda: "UNAUTHENTICATED" in browser.get_text("#connection"))
        assert "items" not in browser.get_text("body")
        browser.evaluate(f"document.querySelector('#token').value = '{TOKENS['query']}'")
        browser.evaluate("document.querySelector('#login button').click()")

        wait_until(lambda: re.search(r"Answered per second\s+[1-9]", browser.get_text("#traffic")))
        assert re.search(
            r"Mean latency\s+[\d.,]+ ms.*INVALID_ARGUMENT", browser.get_text("#traffic"), re.S
        )
        wait_until(
            lambda: re.search(r"items\s+1\s+serving.*\(n = \d+\)", browser.get_text("#versions"))
        )
        assert re.match(r"\s*Nodes\s*2 ready", browser.get_text("main"))
        wait_until(lambda: re.search(r"items\s+[1-9].* ms", browser.get_text("#indexes")))
        assert browser.evaluate("document.querySelectorAll('.drives span').length") == 24
        assert MARKUP in browser.get_text("#builds")
        assert browser.evaluate("document.getElementById('injected') === null")
        browser.save_screenshot(tmp_path / "status_page.png")

        cluster.kill("node1")
        wait_until(lambda: re.search(r"node1\s+down", browser.get_text("#nodes")))
        cluster.kill("controller0")
        wait_until(lambda: browser.evaluate("document.querySelector('main.stale') !== null"))
