"""What a scheduler needs: repeatable builds, canaries and output for scripts."""

import asyncio
import json
import os
import re
import shutil
import subprocess

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import flashvec
from harness import BINARY, REPOSITORY, generate_dataset, read_matrix, run_command
from harness.command import ENVIRONMENT, make_command

K = 50
OPTIONS = {"k_range": f"{K}:{K}", "recall_target": 0.8, "encoding": "raw", "partition_vectors": 500}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=3, workers=2)


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return generate_dataset(tmp_path_factory.mktemp("dataset"), 3000, query_count=20)


def test_request_id_survives_a_failover_and_the_loss_of_etcd(start_cluster, dataset):
    cluster = start_cluster(nodes=1, workers=2)

    def build_version(request_id, **options):
        return cluster.build(
            "items", dataset.base_path, request_id=request_id, **OPTIONS, **options
        )["version"]

    assert build_version("day-1") == 1
    assert build_version("day-2", detach=True) == 2
    cluster.kill("controller0")
    cluster.start()
    assert build_version("day-2") == 2
    cluster.run("rollback", "items")

    cluster.stop()
    shutil.rmtree(cluster.directory / "etcd0" / "data")
    cluster.start()
    assert build_version("day-2") == 2
    versions = cluster.run_json("versions", "items")["versions"]
    assert [version["state"] for version in versions] == ["serving", "rolled_back"]


def test_request_id_repeats_only_a_failed_build(cluster, dataset, tmp_path):
    admin, path = cluster.connect_admin(), tmp_path / "export.fbin"
    options = {"request_id": "day-1", "k_range": (K, K), "use_raw_encoding": True}
    with pytest.raises(flashvec.FlashvecError, match=r"export\.fbin"):
        admin.build("repeated", path, "l2", **options)
    shutil.copy(dataset.base_path, path)
    for _ in range(2):
        assert admin.build("repeated", path, "l2", **options).version == 2
        assert (
            admin.recalibrate("repeated", queries=dataset.learn_path, request_id="a").version == 3
        )
        assert cluster.run_json("reshard", "repeated", request_id="b")["version"] == 4
    assert admin.reshard("repeated", request_id="b").version == 4
    with pytest.raises(flashvec.InvalidArgumentError, match="other arguments"):
        admin.build("repeated", path, "cosine", **options)


def test_every_client_can_query_a_canary(cluster, dataset):
    client, query = cluster.connect(), dataset.queries[0]

    def get_version(**options):
        return client.search("canary", query, K, timeout=60, **options).version

    async def get_version_asynchronously(**options):
        async with flashvec.AsyncClient.from_config(cluster.config_path) as async_client:
            return (await async_client.search_batch("canary", [query], K, timeout=60, **options))[
                0
            ].version

    cluster.build("canary", dataset.base_path, **OPTIONS)
    cluster.build("canary", dataset.base_path, no_publish=True, shards=3, **OPTIONS)
    with pytest.raises(flashvec.FailedPreconditionError, match="flashvec load"):
        get_version(version=2)
    assert cluster.run_json("load", "canary", 2)["versions"][1]["state"] == "canary"
    assert (get_version(), get_version(version=2)) == (1, 2)
    assert asyncio.run(get_version_asynchronously(version=2)) == 2
    with pytest.raises(flashvec.FailedPreconditionError, match="model_tag"):
        get_version(version=2, model_tag="other")

    denied_id = int(client.search("canary", query, K, timeout=60, version=2).ids[0])
    cluster.run("deny", "canary", denied_id)
    for front_end in ("native", "grpc"):
        rows = cluster.search("canary", dataset.query_path, K, version=2, front_end=front_end)
        assert {row["version"] for row in rows} == {2}
        assert denied_id not in rows[0]["ids"]
    load = {
        "queries": dataset.query_path,
        "k": K,
        "rate": 50,
        "duration_s": 1,
        "timeout_ms": 30_000,
    }
    assert cluster.run_json("bench", "canary", version=2, **load)["recall_mean"] > 0.7

    admin = cluster.connect_admin()
    admin.unload_version("canary", 2)
    with pytest.raises(flashvec.FailedPreconditionError):
        get_version(version=2)
    admin.load_version("canary", 2)
    admin.publish("canary", 2)
    assert (get_version(), get_version(version=1)) == (2, 1)
    admin.rollback("canary")
    with pytest.raises(flashvec.FailedPreconditionError):
        get_version(version=2)


def test_repeated_tutorial_job_respects_later_builds_and_rollbacks(cluster, dataset, tmp_path):
    tutorial = (REPOSITORY / "docs/guides/tutorial.md").read_text()
    (job,) = re.findall(r"```sh\n([^`]*--canary-queries[^`]*)\n```", tutorial)
    paths = {
        "items": dataset.base_path,
        "query_log": dataset.learn_path,
        "queries": dataset.query_path,
    }
    for name, path in paths.items():
        table = pa.table({"embedding": list(read_matrix(path))})
        pq.write_table(table, tmp_path / f"{name}.parquet")
    row_count = len(read_matrix(dataset.base_path))
    # These options shorten the builds, and keep the recall far above the limit of the job.
    job = job.replace("20000", str(row_count)).replace("2030-01-31", "$0")
    job += " --metric ip --k-range 100:3000 --max-excluded-ids 100"
    job += " --encoding raw --recall-target 0.97"
    environment = ENVIRONMENT | {
        "PATH": f"{BINARY.parent}:{os.environ['PATH']}",
        "FLASHVEC_CONFIG": str(cluster.config_path),
    }

    def run_job(day, command=job):
        """Returns the exit code and the states of the versions."""
        process = run_command(
            "bash", "-c", command, day, cwd=tmp_path, env=environment, check=False
        )
        print(process.stderr)
        versions = cluster.run_json("versions", "items")["versions"]
        return process.returncode, [version["state"] for version in versions]

    for _ in range(2):
        assert run_job(1) == (0, ["serving"])
    assert run_job(2) == (0, ["standby", "serving"])
    assert run_job(1) == (1, ["standby", "serving"])
    for command in ("rollback", "release"):
        cluster.run(command, "items")
        assert run_job(2) == (1, ["serving", "rolled_back"])

    # A rebuild of the old vectors gets a higher number than the interrupted job's version.
    exit_code, states = run_job(3, job + " --no-publish")
    assert (exit_code, states[-1]) == (0, "canary")
    cluster.run("rebuild", "items", queries=dataset.learn_path)
    exit_code, states = run_job(3)
    assert (exit_code, states[-2:]) == (0, ["serving", "standby"])


def test_repeated_canary_job_does_not_publish_its_withdrawn_and_unloaded_version(cluster, dataset):
    options = OPTIONS | {"input": dataset.base_path, "metric": "cosine"}
    cluster.run("build", "withdrawn", **options)
    options |= {"canary_queries": dataset.query_path, "request_id": "withdrawn-2"}
    cluster.run("build", "withdrawn", **options)
    cluster.run("rollback", "withdrawn")
    cluster.run("unload", "withdrawn", 2)
    cluster.run("release", "withdrawn")
    assert "has withdrawn it" in cluster.run_failing("build", "withdrawn", **options)
    versions = cluster.run_json("versions", "withdrawn")["versions"]
    assert [version["state"] for version in versions] == ["serving", "stored"]


def test_version_that_fails_its_canary_queries_is_not_published(cluster, dataset, tmp_path):
    options = OPTIONS | {"input": dataset.base_path, "metric": "cosine"}
    error = cluster.run_failing("build", "checked", canary_queries=tmp_path / "a.npy", **options)
    assert "a.npy" in error
    build = cluster.run_json("build", "checked", canary_queries=dataset.query_path, **options)
    assert (build["version"], build["state"]) == (1, "published")
    assert build["canary"]["recall_mean"] > 0.75
    np.save(tmp_path / "a.npy", dataset.queries[:, 1:])
    error = cluster.run_failing("build", "checked", canary_queries=tmp_path / "a.npy", **options)
    assert "dimension" in error
    assert cluster.get_versions_by_state("checked")["serving"]["version"] == 1


def test_search_prints_to_standard_output(cluster, dataset):
    cluster.build("printed", dataset.base_path, **OPTIONS)
    expected_rows = cluster.search("printed", dataset.query_path, K)
    for options in ([], ["--json"]):
        process = cluster.run(
            *options, "search", "printed", queries=dataset.query_path, k=K, timeout_ms=60_000
        )
        assert [json.loads(line) for line in process.stdout.splitlines()] == expected_rows


def test_builds_and_versions_show_the_input(cluster, dataset):
    cluster.build("shown", [dataset.base_path, dataset.query_path], **OPTIONS)
    for command in ("builds", "versions"):
        assert f"{dataset.base_path} and 1 more" in cluster.run(command, "shown").stdout


def test_closed_pipe_is_no_error(cluster):
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    command = make_command("--config", cluster.config_path, "status")
    with os.fdopen(write_descriptor, "wb") as pipe:
        process = subprocess.run(
            command, stdout=pipe, stderr=subprocess.PIPE, env=ENVIRONMENT, check=False
        )
    assert (process.returncode, process.stderr) == (0, b"")
