"""benchmarks/soak.py runs against the current commands and metrics."""

import json
import sys

from harness import REPOSITORY, run_command
from harness.command import BINARY


def test_soak_reports_the_resources_of_every_round(tmp_path):
    result = run_command(
        sys.executable, "-m", "benchmarks.soak", "--binary", BINARY,
        "--directory", tmp_path, "--vectors", 1000, "--rate", 20, "--round-s", 1, "--duration-s", 4,
        cwd=REPOSITORY,
    )  # fmt: skip
    *rounds, summary = map(json.loads, result.stdout.splitlines())
    assert len(rounds) == 4
    for report in rounds:
        assert report["answered"] > 0 and not report["refused_by_code"]
    for key in ("controller0.heap_allocated_bytes", "node0.drive_allocated_extents", "etcd.keys"):
        assert min(summary[key]["medians"]) > 0
