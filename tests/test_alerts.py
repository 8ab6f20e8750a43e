"""The alert rules in a real Prometheus, with each minute shortened to a second."""

import http.server
import json
import re
import shutil
import subprocess
import threading
import time

import pytest

from harness import REPOSITORY, wait_until


class RequestHandler(http.server.BaseHTTPRequestHandler):
    """Serves the metrics of a busy node, and receives alerts as Alertmanager does."""

    def do_GET(self):
        self.server.scrape_count += 1
        self.send_response(self.server.scrape_status)
        self.send_header("Content-Type", "text/plain; version=0.0.4")
        self.end_headers()
        self.wfile.write(b'flashvec_queries_total{code="OK"} %f\n' % (1e6 * time.monotonic()))
        self.wfile.write(b'flashvec_nodes{state="down"} %d\n' % self.server.down_node_count)
        for labels, (answer_rate, on_time_rate) in self.server.query_rates.items():
            for series, rate in {
                f'queries_total{{{labels},code="OK"}}': answer_rate,
                f'answer_latency_seconds_bucket{{{labels},le="0.02"}}': on_time_rate,
            }.items():
                self.wfile.write(f"flashvec_{series} {rate * self.server.scrape_count}\n".encode())

    def do_POST(self):
        alerts = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.server.alert_names.update(alert["labels"]["alertname"] for alert in alerts)
        self.server.alert_labels += [alert["labels"] for alert in alerts]
        self.send_response(200)
        self.end_headers()


@pytest.fixture
def server(tmp_path):
    if not shutil.which("prometheus"):
        pytest.skip("prometheus is not on PATH")
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), RequestHandler)
    server.scrape_count, server.scrape_status, server.alert_names = 0, 200, set()
    server.down_node_count = 0
    server.alert_labels = []
    # The answers of each scrape, and those within 20 ms.
    server.query_rates = {
        'index="large",priority="interactive"': (10**6, 10**6),
        'index="large",priority="batch"': (10**6, 0),
        'index="small",priority="interactive"': (10, 9),
    }
    threading.Thread(target=server.serve_forever, daemon=True).start()
    rules = (REPOSITORY / "deploy/prometheus/alerts.yml").read_text()
    (tmp_path / "alerts.yml").write_text(re.sub(r"(\d)m\b", r"\1s", rules))
    targets = {"static_configs": [{"targets": [f"127.0.0.1:{server.server_port}"]}]}
    config = {
        "global": {"scrape_interval": "500ms", "evaluation_interval": "500ms"},
        "rule_files": ["alerts.yml"],
        "scrape_configs": [{"job_name": "flashvec-node"} | targets],
        "alerting": {"alertmanagers": [targets]},
    }
    (tmp_path / "prometheus.yml").write_text(json.dumps(config))
    command = [
        "prometheus",
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=data",
        "--web.listen-address=127.0.0.1:0",
    ]
    with server, subprocess.Popen(command, cwd=tmp_path) as prometheus:
        try:
            wait_until(lambda: server.scrape_count >= 6)
            yield server
        finally:
            prometheus.kill()
            server.shutdown()


def test_answers_stopped_fires_when_scrapes_fail_too(server):
    server.scrape_status = 401
    wait_until(lambda: "FlashvecAnswersStopped" in server.alert_names)


def test_node_down_fires_for_a_node_that_can_be_scraped(server):
    assert "FlashvecNodeDown" not in server.alert_names
    server.down_node_count = 1
    wait_until(lambda: "FlashvecNodeDown" in server.alert_names)


def test_missed_deadlines_count_for_each_index_and_omit_batch_queries(server):
    def list_indexes():
        name = "FlashvecQueriesMissDeadline"
        return {
            labels.get("index") for labels in server.alert_labels if labels["alertname"] == name
        }

    wait_until(list_indexes)
    scrape_count = server.scrape_count
    wait_until(lambda: server.scrape_count >= scrape_count + 6)
    assert list_indexes() == {"small"}
