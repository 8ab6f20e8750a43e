"""The data that earlier releases stored opens and gives the same answers.

The archives in data/ are frozen. Release 0.1.0 wrote cluster-0.1.0.tar.xz, in format 1, commit
fabf74b cluster-format-2.tar.xz, release 0.3.0 cluster-format-3.tar.xz, and the commit that added it
cluster-format-4.tar.xz. Each is from three nodes with two drives each:

    store/             two indexes in several shards, and their catalog backups
    node0/ to node2/   drive files and shard layouts
    etcd_records.json  the base64 value of every etcd key without a lease
    queries.fbin
    answers.json       [index][version][k]: the ids of the answer to each query

The index `items` is for inner product and has a denylist. `tagged` has a model tag, and serves
version 2 (L2) with version 1 (cosine, raw encoding) on standby. In format 2 the shards
overlap, one holds a part of a partition, and the answers depend on the home penalties and on both
skipped shares. In format 3 `items` has attributes, and filtered_answers.json the ids by filter.
In format 4 both have a denylist, behind which queries read raw and residual precise lists.

filtered-answers-0.3.0.jsonl has further answers of release 0.3.0 from its `items`, each with a
recall of at least 0.95.
"""

import base64
import json
import re
import shutil
import tarfile

import pytest

from harness import generate_dataset, read_matrix, wait_until
from harness.command import REPOSITORY

DATA_DIRECTORY = REPOSITORY / "tests" / "data"
NODE_NAMES = ("node0", "node1", "node2")
ARCHIVE_NAMES = (
    "cluster-0.1.0.tar.xz",
    *(f"cluster-format-{number}.tar.xz" for number in (2, 3, 4)),
)
VERSIONS = [("items", 1), ("tagged", 1), ("tagged", 2)]


@pytest.fixture(scope="module", params=ARCHIVE_NAMES)
def release_directory(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("release")
    with tarfile.open(DATA_DIRECTORY / request.param) as archive:
        archive.extractall(directory, filter="data")
    return directory


@pytest.fixture
def cluster(start_cluster, release_directory):
    """A stopped cluster with the release's object store, and with empty drives and etcd."""
    cluster = start_cluster(nodes=len(NODE_NAMES), drives_per_node=2, drive_size_mb=16)
    cluster.stop()
    shutil.rmtree(cluster.directory / "etcd0" / "data")
    if (release_directory / "store" / "cluster-id").exists():
        # The archive's cluster would refuse every catalog copy of this one.
        shutil.rmtree(cluster.directory / "store" / "catalog")
        for path in (f"{name}/state/catalog" for name in NODE_NAMES):
            shutil.copy(release_directory / path, cluster.directory / path)
    shutil.copytree(release_directory / "store", cluster.directory / "store", dirs_exist_ok=True)
    return cluster


def put_etcd_records(cluster, records):
    wait_until(lambda: cluster.run_etcdctl("endpoint", "health", check=False).returncode == 0)
    value_path = cluster.directory / "etcd_value"
    # The recorded ports may be another process's by now. All have 5 digits, as this one does.
    address = cluster.read_config()["cluster"]["native_addresses"][0].encode()
    for key, value in records.items():
        if not value:
            cluster.run_etcdctl("put", key, "")
            continue
        value_path.write_bytes(re.sub(rb"127\.0\.0\.1:\d{5}", address, base64.b64decode(value)))
        with value_path.open("rb") as value_file:
            cluster.run_etcdctl("put", key, stdin=value_file)


def list_builds(cluster):
    """Returns the index and the version of each build, all of which must be complete."""
    builds = cluster.run_json("builds")["builds"]
    assert all(build["progress"] == 1 and build["start_unix_seconds"] > 0 for build in builds)
    return [(build["index"], build["version"]) for build in builds]


def check_answers(cluster, release_directory, index, version):
    answers = json.loads((release_directory / "answers.json").read_text())
    for k, expected_ids in answers[index][str(version)].items():
        rows = cluster.search(index, release_directory / "queries.fbin", k)
        assert {row["version"] for row in rows} == {version}
        assert [row["ids"] for row in rows] == expected_ids


def check_all_versions(cluster, release_directory):
    for index, version in VERSIONS:
        cluster.run("verify", index, version)
    check_answers(cluster, release_directory, "items", 1)
    for path in release_directory.glob("filtered_answers.json"):
        for conditions, expected_ids in json.loads(path.read_text()).items():
            k = len(expected_ids[0])
            rows = cluster.search("items", release_directory / "queries.fbin", k, filter=conditions)
            assert [row["ids"] for row in rows] == expected_ids
    check_answers(cluster, release_directory, "tagged", 2)
    cluster.run("rollback", "tagged")
    check_answers(cluster, release_directory, "tagged", 1)


def test_catalog_backup_is_restored_and_can_be_rolled_back_to(cluster, release_directory, tmp_path):
    cluster.start()
    cluster.run("publish", "items", 1)
    cluster.run("publish", "tagged", 2)
    check_all_versions(cluster, release_directory)
    wait_until(lambda: len(list_builds(cluster)) == len(VERSIONS))
    assert sorted(list_builds(cluster)) == VERSIONS

    dataset = generate_dataset(tmp_path, 5000, dimension=16)
    cluster.build("items", dataset.base_path, "ip", queries=dataset.learn_path, k_range="10:200")
    cluster.run("rollback", "items")
    check_answers(cluster, release_directory, "items", 1)


def test_etcd_records_and_drives_are_reused(cluster, release_directory):
    for name in NODE_NAMES:
        shutil.copytree(release_directory / name, cluster.directory / name, dirs_exist_ok=True)
    shutil.rmtree(cluster.directory / "store" / "catalog" / "indexes")
    cluster.restart("etcd0", wait=False)
    records = json.loads((release_directory / "etcd_records.json").read_text())
    put_etcd_records(cluster, records)
    drive_paths = list(cluster.directory.glob("node*/drive*"))
    write_times = [path.stat().st_mtime_ns for path in drive_paths]

    cluster.start()
    check_all_versions(cluster, release_directory)
    assert [path.stat().st_mtime_ns for path in drive_paths] == write_times
    assert list_builds(cluster) == VERSIONS


@pytest.mark.parametrize("release_directory", ["cluster-format-3.tar.xz"], indirect=True)
def test_correct_answers_keep_their_ids_if_the_query_reads_more(cluster, release_directory):
    cluster.start()
    cluster.run("publish", "items", 1)
    client, queries = cluster.connect(), read_matrix(release_directory / "queries.fbin")
    for line in (DATA_DIRECTORY / "filtered-answers-0.3.0.jsonl").read_text().splitlines():
        answer = json.loads(line)
        query, k = queries[answer["query_index"]], len(answer["ids"])
        result = client.search("items", query, k, filter=answer["filter"], timeout=60)
        assert result.ids.tolist() == answer["ids"]


@pytest.mark.xfail(reason="further scans only estimate the recall of an answer", strict=True)
@pytest.mark.parametrize("release_directory", ["cluster-format-3.tar.xz"], indirect=True)
def test_an_answer_exactly_at_the_target_keeps_its_ids(cluster, release_directory):
    cluster.start()
    cluster.run("publish", "items", 1)
    query = read_matrix(release_directory / "queries.fbin")[4]
    conditions = {"price": {"$nin": [7, 38, 57]}}
    result = cluster.connect().search("items", query, 10, filter=conditions, timeout=60)
    # The answer of release 0.3.0, with a recall of 0.9.
    assert result.ids.tolist() == [4197, 4145, 4130, 882, 2093, 3735, 3738, 3226, 3875, 938]


@pytest.mark.xfail(
    reason="only an upgraded node corrects an answer below the target",
    raises=AssertionError,
    strict=True,
)
@pytest.mark.parametrize("release_directory", ["cluster-format-3.tar.xz"], indirect=True)
def test_an_answer_below_the_target_equals_that_of_an_earlier_node(cluster, release_directory):
    cluster.start()
    cluster.run("publish", "items", 1)
    query = read_matrix(release_directory / "queries.fbin")[28]
    conditions = {"price": {"$nin": [7, 38, 57]}}
    result = cluster.connect().search("items", query, 10, filter=conditions, timeout=60)
    # The answer of an entry node that still runs release 0.3.0.
    assert result.ids.tolist() == [4718, 4715, 2921, 1777, 137, 65, 4579, 3428, 3824, 3484]


def test_configuration_keys_are_accepted(start_cluster):
    cluster = start_cluster(nodes=1, workers=0)
    # Later files override earlier ones, so the addresses are those of the cluster.
    configs = ("--config", DATA_DIRECTORY / "config-0.1.0.toml", "--config", cluster.config_path)
    assert "node0" in cluster.run(*configs, "status").stdout
