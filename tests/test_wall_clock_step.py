"""Timers keep running when the wall clock is set back by a day during every timed wait."""

import time
from pathlib import Path

import pytest

from build_faults.stored_version import get_store_directory
from harness import BINARY, Cluster, generate_dataset, run_command, wait_until
from harness.command import ENVIRONMENT
from harness.wall_clock import DAY_SECONDS, create_wall_clock_environment


@pytest.fixture
def backstep_environment(tmp_path):
    return create_wall_clock_environment(tmp_path, backstep_s=DAY_SECONDS)


@pytest.fixture
def cluster(tmp_path, backstep_environment, monkeypatch):
    for variable, value in backstep_environment.items():
        monkeypatch.setitem(ENVIRONMENT, variable, value)
    settings = {"controller.garbage_collection_interval_s": 0.2}
    with Cluster(tmp_path / "cluster", nodes=1, workers=0, settings=settings) as cluster:
        memory_map = Path(f"/proc/{cluster.get_pid('controller0')}/maps").read_text()
        assert backstep_environment["LD_PRELOAD"] in memory_map
        yield cluster


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return generate_dataset(tmp_path_factory.mktemp("input"), 2000, dimension=16)


def test_a_running_build_reports_progress(cluster, dataset):
    admin = cluster.connect_admin()
    admin.start_build("items", dataset.base_path, "l2", k_range=(10, 20))
    deadline = time.monotonic() + 120

    # Without a worker the build cannot end, so only timeouts produce and deliver reports.
    def start_worker_after_progress(build):
        if build.elapsed_seconds > 2:
            cluster.start(workers=1)
        else:
            assert time.monotonic() < deadline, "elapsed_seconds does not advance"

    admin.wait_for_build("items", on_progress=start_worker_after_progress)
    assert len(cluster.search("items", dataset.query_path, 10, limit=1)[0]["ids"]) == 10


def test_garbage_collection_stays_periodic(cluster, dataset):
    cluster.start(workers=1)
    build = cluster.build("items", dataset.base_path, k_range="10:20")
    manifest_path = get_store_directory(cluster) / build["summary"]["manifest_key"]
    garbage_path = manifest_path.with_name("late-output")
    # The end of the build requests a collection, which may delete the first file.
    for _ in range(3):
        garbage_path.write_text("written by a worker that has lost its lease")
        wait_until(lambda: not garbage_path.exists())


def test_the_cpp_client_refreshes_its_routes(backstep_environment):
    test_name = "ClientRoutingTest.LoadsTheNextTableBeforeItsVersionIsPublished"
    command = [BINARY.with_name("client_test"), f"--gtest_filter={test_name}"]
    process = run_command(*command, env=ENVIRONMENT | backstep_environment)
    assert "[  PASSED  ] 1 test" in process.stdout
