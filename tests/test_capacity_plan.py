"""`plan` uses the measured limit of the service level, and its fleet grows with the rate."""

import json

import pytest

from harness import run_flashvec

MEASUREMENT = {
    "index": {
        "vector_count": 1e8,
        "dimension": 64,
        "node_count": 10,
        "replicated_list_bytes": 1e11,
    },
    "k_mean": 1000,
    "lists_per_query": 100,
    "reads_per_query": 60,
    "bytes_read_per_query": 1e6,
    "cpu_ms_per_query": 3,
    "nodes_per_query": 3,
}


def run_plan(tmp_path, measurement, **options):
    path = tmp_path / "measurement.json"
    path.write_text(json.dumps(measurement))
    result = run_flashvec("--json", "plan", measurement=path, vectors=10**8, cores=1, **options)
    return json.loads(result.stdout)


def test_plan_of_a_large_fleet_does_not_diverge(tmp_path):
    small_plan = run_plan(tmp_path, MEASUREMENT, rate=3000, utilization=0.7)
    for rate in (10**4, 10**6, 10**8):
        plan = run_plan(tmp_path, MEASUREMENT, rate=rate, utilization=0.7)
        assert plan["servers"] <= small_plan["servers"] * rate / 3000
        assert plan["servers"] == 10 * plan["clusters"]
        assert plan["goodput_qps"] >= rate
    assert small_plan["clusters"] == 1


def test_goodput_is_the_measured_share_of_the_saturation_rate(tmp_path):
    measurement = MEASUREMENT | {"goodput_qps": 1200, "saturation_qps": 3000}
    options = {"rate": 1000, "servers": 10}
    assert run_plan(tmp_path, measurement, **options)["goodput_qps"] == pytest.approx(1200)
    plan = run_plan(tmp_path, measurement, utilization=0.5, **options)
    assert plan["goodput_qps"] == pytest.approx(1500)


def test_utilization_is_conservative_unless_it_was_measured(tmp_path):
    # The service level was shown to hold on separate machines only up to 47%.
    assert run_plan(tmp_path, MEASUREMENT, rate=1000)["utilization"] <= 0.47
    measurement = MEASUREMENT | {"goodput_qps": 2700, "saturation_qps": 3000}
    assert run_plan(tmp_path, measurement, rate=1000)["utilization"] == 0.7
