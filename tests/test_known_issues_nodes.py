"""Open bugs of nodes and local clusters; see the README's known issues."""

import json

import pytest

from harness import run_flashvec


@pytest.mark.xfail(reason="the default fan-out exponent of plan exceeds 1", strict=True)
def test_plan_of_a_large_fleet_does_not_diverge(tmp_path):
    index = {"vector_count": 1e8, "dimension": 64, "node_count": 10, "replicated_list_bytes": 1e11}
    costs = {"lists": 100, "reads": 60, "bytes_read": 1e6, "cpu_ms": 3, "nodes": 3}
    measurement = {"index": index, "k_mean": 1000} | {
        f"{name}_per_query": value for name, value in costs.items()
    }
    path = tmp_path / "measurement.json"
    path.write_text(json.dumps(measurement))

    def count_servers(rate):
        options = {"measurement": path, "vectors": 10**8, "cores": 1, "rate": rate}
        return json.loads(run_flashvec("--json", "plan", **options).stdout)["servers"]

    assert count_servers(10_000) < 10 * count_servers(3000)
