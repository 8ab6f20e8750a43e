"""Builds under worker and controller faults at every stage and commit point."""

import contextlib
import json
import os
import random
import signal

import numpy as np
import pytest

from build_faults.controllers import CONTROLLER_FAULTS, INDEX_WRITE_COUNT, FaultyControllers
from build_faults.proxy import open_channel
from build_faults.stored_version import list_build_keys, read_stored_version
from build_faults.workers import LEASE_SECONDS, PROTOCOL_STEPS, WORKER_FAULTS, FaultyWorkers
from harness import generate_dataset, read_matrix, wait_until, write_matrix
from harness.command import COMMAND_TIMEOUT_SECONDS

SEED = int(os.environ.get("FLASHVEC_FAULT_SEED", "1"))
ROW_COUNT = 6000
IDS = np.random.default_rng(SEED).choice(2**40, ROW_COUNT, replace=False).astype(np.uint64)
SETTINGS = {
    "controller.task_lease_s": LEASE_SECONDS,
    "controller.garbage_collection_interval_s": 0.5,
}


@pytest.fixture(scope="module")
def build_options(tmp_path_factory):
    directory = tmp_path_factory.mktemp("input")
    dataset = generate_dataset(directory, ROW_COUNT, dimension=16, seed=SEED)
    write_matrix(directory / "ids.u64bin", IDS[:, None])
    options = {"input": dataset.base_path, "ids": directory / "ids.u64bin", "metric": "l2"}
    # The default limit of exclusions would select the raw encoding, which trains no quantizer.
    return options | {"k_range": "10:20", "max_excluded_ids": 0, "partition_vectors": 1000}


@pytest.fixture(scope="module")
def reference(start_module_cluster, build_options):
    """The JSON and the stored version of a build without faults."""
    cluster = start_module_cluster(nodes=1)
    build = cluster.run_json("build", "items", **build_options)
    return build, read_stored_version(cluster, build)


def check_published_version(cluster, build, reference):
    (stored,) = cluster.run_json("versions", "items")["versions"]
    assert (stored["version"], stored["state"]) == (build["version"], "serving")
    version = read_stored_version(cluster, build)
    assert sorted(version.primary_ids) == sorted(IDS.tolist())
    assert version.partition_bytes == reference[1].partition_bytes
    wait_until(lambda: list_build_keys(cluster) == version.keys)
    cluster.run("verify", "items")


def start_killed_workers(cluster, cleanup, reference_build):
    """Starts workers that are killed at every step of each stage of `reference_build`."""
    task_counts = [stage["task_count"] for stage in reference_build["stages"]]
    address = cluster.read_config()["cluster"]["controllers"][0]
    channel = cleanup.enter_context(open_channel(address))
    return FaultyWorkers(
        cluster, cleanup, "kill", random.Random(SEED), task_counts, lambda: channel
    )


def pair_faults():
    controller_faults = random.Random(SEED).sample(CONTROLLER_FAULTS, len(CONTROLLER_FAULTS))
    return list(zip(WORKER_FAULTS, controller_faults, strict=True))


@pytest.mark.parametrize(("worker_fault", "controller_fault"), pair_faults())
def test_faults_at_every_point_change_no_list(
    start_cluster, build_options, reference, worker_fault, controller_fault
):
    task_counts = [stage["task_count"] for stage in reference[0]["stages"]]
    # The test ends each term itself, so a loaded machine must not.
    settings = SETTINGS | {"controller.leader_ttl_s": 60}
    cluster = start_cluster(nodes=1, workers=0, controllers=2, settings=settings)
    generator = random.Random(f"{SEED} {worker_fault}")
    with contextlib.ExitStack() as cleanup:
        controllers = FaultyControllers(cluster, cleanup, controller_fault, generator)
        workers = FaultyWorkers(
            cluster, cleanup, worker_fault, generator, task_counts, controllers.get_leader_channel
        )
        build = cluster.run_json("build", "items", **build_options)
        check_published_version(cluster, build, reference)

    stages = range(len(task_counts))
    assert workers.injected_points == {(stage, step) for stage in stages for step in PROTOCOL_STEPS}
    states = ["RUNNING", "WAITING", "PUBLISHING", "PUBLISHED"]
    assert set(controllers.injected_points) == {
        *(("stage", stage) for stage in stages),
        *(("state", f"BUILD_STATE_{state}") for state in states),
        *(("index", ordinal) for ordinal in range(INDEX_WRITE_COUNT)),
    }
    assert controllers.unfenced_commits == []


def test_killed_workers_change_no_list_of_a_build_with_default_options(
    start_cluster, build_options
):
    options = {name: build_options[name] for name in ("input", "ids", "metric")}
    cluster = start_cluster(nodes=1, workers=1, settings=SETTINGS)
    first_build = cluster.run_json("build", "reference", no_publish=True, **options)
    expected = read_stored_version(cluster, first_build)
    cluster.kill("worker0")
    with contextlib.ExitStack() as cleanup:
        workers = start_killed_workers(cluster, cleanup, first_build)
        build = cluster.run_json("build", "items", **options)
    assert len(workers.injected_points) == len(build["stages"]) * len(PROTOCOL_STEPS)
    version = read_stored_version(cluster, build)
    assert sorted(version.primary_ids) == sorted(IDS.tolist())
    assert version.partition_bytes == expected.partition_bytes
    cluster.run("verify", "items")


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_follower_takes_over_when_the_leaders_lease_expires(
    start_cluster, build_options, reference, signal_number
):
    cluster = start_cluster(
        nodes=1, workers=0, controllers=1, settings=SETTINGS | {"controller.leader_ttl_s": 3}
    )
    cluster.start(controllers=2)
    cluster.run("build", "items", detach=True, **build_options)
    os.kill(cluster.get_pid("controller0"), signal_number)
    cluster.start(workers=2, only=["worker0", "worker1"])

    output, errors = cluster.spawn("attach", "items").communicate(timeout=COMMAND_TIMEOUT_SECONDS)
    if signal_number == signal.SIGSTOP:
        cluster.resume("controller0")
        wait_until(lambda: "is not the leader" in cluster.read_log("controller0"))
    assert output, errors
    check_published_version(cluster, json.loads(output), reference)


def test_worker_faults_change_no_answer_of_the_served_version(
    start_cluster, build_options, reference
):
    cluster = start_cluster(nodes=1, workers=1, settings=SETTINGS)
    cluster.run("build", "items", **build_options)
    cluster.kill("worker0")
    client, queries = cluster.connect(), read_matrix(build_options["input"])[:20]

    def search_all():
        results = [client.search("items", query, k=20, timeout=30) for query in queries]
        return [(result.version, result.ids.tolist()) for result in results]

    expected = search_all()
    with contextlib.ExitStack() as cleanup:
        start_killed_workers(cluster, cleanup, reference[0])
        build = cluster.spawn("build", "items", no_publish=True, **build_options)
        while build.poll() is None:
            assert search_all() == expected
    assert build.returncode == 0, build.stderr.read()
