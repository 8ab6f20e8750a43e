"""The data that earlier releases stored opens with all its rows, and keeps its recall.

The archives in data/ are frozen. Release 0.1.0 wrote cluster-0.1.0.tar.xz, in format 1, commit
fabf74b cluster-format-2.tar.xz, release 0.3.0 cluster-format-3.tar.xz, and the commits that added
them the later ones, with data/write_archive.py. Each is from three nodes with two drives each:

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

Format 5 also has denied_ids.json, and the index `written` with attributes of every type and a write
log. Its version 2 is a compaction of version 1, and both lack later writes. written_rows.parquet
has its rows after all writes, and deletions.json the ids and the revision by request id.

filtered-answers-0.3.0.jsonl has further answers of release 0.3.0 from its `items`.

A later release may return other ids. The recorded answers supply the requests, and must pass the
same comparison with exact search, which shows that it has the right rows. Further searches must
return every row once, with its distance and its attributes.
"""

import base64
import io
import json
import operator
import re
import shutil
import tarfile

import numpy as np
import pyarrow.parquet as pq
import pytest

from build_faults.messages import parse_message
from harness import generate_dataset, read_matrix, search_exactly, wait_until
from harness.command import REPOSITORY
from harness.recall import TARGET, assert_promise_holds

DATA_DIRECTORY = REPOSITORY / "tests" / "data"
NODE_NAMES = ("node0", "node1", "node2")
ARCHIVE_NAMES = (
    "cluster-0.1.0.tar.xz",
    *(f"cluster-format-{number}.tar.xz" for number in (2, 3, 4, 5)),
)
VERSIONS = [("items", 1), ("tagged", 1), ("tagged", 2)]
METRICS = dict(zip(VERSIONS, ("ip", "cosine", "l2"), strict=True))
DIMENSION = 16
MAX_K = 200
# Relative to the standard deviation of the distances of all rows. The codes of the archives
# cause up to 0.3.
MAX_DISTANCE_ERROR = 0.35
OPERATORS = {
    "$eq": operator.eq,
    "$ne": operator.ne,
    "$lt": operator.lt,
    "$gte": operator.ge,
    "$in": lambda value, operands: value in operands,
    "$nin": lambda value, operands: value not in operands,
}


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


def read_attribute(stream):
    key = stream.read(stream.read(1)[0])
    if key.startswith(b"s"):
        return key[1:].decode()
    return int.from_bytes(key[1:]) - (2**63 if key.startswith(b"i") else 0) if key else None


def read_stored_rows(store, manifest):
    """Returns the vectors and the attributes in id order; see docs/internals/format.md."""
    reference = manifest.stored_rows.snapshot
    data = (store / reference.key).read_bytes()[reference.offset :][: reference.size]
    rows = {}
    for file in parse_message("flashvec.pb.Snapshot", data).files:
        stream = io.BytesIO((store / file.file.uri).read_bytes())
        for segment in file.ranges:
            stream.seek(segment.byte_offset)
            for _ in range(segment.row_count):
                for _varint in ("partition", "size"):
                    while stream.read(1)[0] >= 128:
                        pass
                row_id = int.from_bytes(stream.read(8), "little")
                vector = np.frombuffer(stream.read(4 * DIMENSION), np.float32)
                columns = manifest.codec.attributes
                rows[row_id] = vector, {column.name: read_attribute(stream) for column in columns}
    return zip(*(rows[row_id] for row_id in range(manifest.vector_count)), strict=True)


def matches_filter(attributes, conditions):
    return all(
        attributes[name] is not None and OPERATORS[key](attributes[name], operand)
        for name, value in conditions.items()
        for key, operand in (value if isinstance(value, dict) else {"$eq": value}).items()
    )


class ExactIndex:
    """Exact search of one version of an archive."""

    def __init__(self, release_directory, index, version):
        store = release_directory / "store"
        (path,) = store.glob(f"builds/{index}/{version}-*/plan/manifest-*")
        manifest = parse_message("flashvec.pb.VersionManifest", path.read_bytes())
        row_count = manifest.vector_count
        if manifest.HasField("stored_rows"):
            vectors, self.attributes = read_stored_rows(store, manifest)
        else:
            dataset = generate_dataset(release_directory / "rows", row_count, dimension=DIMENSION)
            vectors, self.attributes = dataset.base, [{}] * row_count
        self.queries = read_matrix(release_directory / "queries.fbin")
        self.vectors, self.metric = np.array(vectors), METRICS[index, version]
        self.rankings, _ = search_exactly(vectors, self.queries, row_count, self.metric)
        self.is_denied = np.zeros(row_count, bool)
        for path in store.glob(f"catalog/denylists/{index}/*"):
            self.is_denied[np.fromfile(path, np.uint64)] = True
        if (path := release_directory / "denied_ids.json").exists():
            self.is_denied[json.loads(path.read_text())[index]] = True

    def compute_recall(self, query_index, conditions, k, ids):
        eligible_ids = [
            row_id
            for row_id in self.rankings[query_index].tolist()
            if not self.is_denied[row_id] and matches_filter(self.attributes[row_id], conditions)
        ]
        assert len(set(ids) & set(eligible_ids)) == len(ids) == k
        return np.isin(ids, eligible_ids[:k]).mean()


def check_recall(cluster, exact_index, index, version, recorded_answers):
    """Repeats the requests of `recorded_answers`: tuples of a query index, a filter and the ids.

    Returns the recall of each new answer.
    """
    client, recalls = cluster.connect(), []
    for query_index, conditions, recorded_ids in recorded_answers:
        query, k = exact_index.queries[query_index], len(recorded_ids)
        result = client.search(index, query, k, filter=conditions or None, timeout=60)
        assert result.version == version
        answers = (recorded_ids, result.ids.tolist())
        recalls.append(
            [exact_index.compute_recall(query_index, conditions, k, ids) for ids in answers]
        )
    for answer_recalls in np.transpose(recalls):
        assert_promise_holds(answer_recalls, k)
    return np.array(recalls)[:, 1]


def check_every_row(cluster, index, query, metric, expected_rows):
    """Searches and denies the results until no row is left, and then allows them again.

    `expected_rows` maps the id of each eligible row to its vector and its attributes.
    """
    client, admin, found_ids = cluster.connect(), cluster.connect_admin(), []
    vectors, attributes = zip(*expected_rows.values(), strict=True)
    (ranking,), (distances,) = search_exactly(vectors, [query], len(vectors), metric)
    exact_distances = dict(
        zip(np.array([*expected_rows])[ranking].tolist(), distances, strict=True)
    )
    options = {"return_attributes": list(attributes[0]), "allow_below_target": True, "timeout": 60}
    while ids := (result := client.search(index, query, MAX_K, **options)).ids.tolist():
        assert set(ids) <= expected_rows.keys() - found_ids
        errors = result.distances - [exact_distances[row_id] for row_id in ids]
        assert np.abs(errors).max() <= MAX_DISTANCE_ERROR * distances.std()
        for name in attributes[0]:
            expected_values = [expected_rows[row_id][1][name] for row_id in ids]
            assert result.attributes[name].tolist() == expected_values
        admin.deny_ids(index, ids)
        found_ids += ids
    assert sorted(found_ids) == sorted(expected_rows)
    admin.allow_ids(index, found_ids)


def check_stored_rows(cluster, release_directory, index, version):
    exact_index = ExactIndex(release_directory, index, version)
    ids = np.flatnonzero(~exact_index.is_denied).tolist()
    rows = {i: (exact_index.vectors[i], exact_index.attributes[i]) for i in ids}
    check_every_row(cluster, index, exact_index.queries[0], exact_index.metric, rows)


def check_answers(cluster, release_directory, index, version):
    answers = json.loads((release_directory / "answers.json").read_text())
    cases = [({}, rows) for rows in answers[index][str(version)].values()]
    if index == "items" and (path := release_directory / "filtered_answers.json").exists():
        cases += [(json.loads(text), rows) for text, rows in json.loads(path.read_text()).items()]
    exact_index = ExactIndex(release_directory, index, version)
    for conditions, rows in cases:
        recorded_answers = [(query_index, conditions, ids) for query_index, ids in enumerate(rows)]
        check_recall(cluster, exact_index, index, version, recorded_answers)


def list_archived_versions(release_directory):
    has_writes = (release_directory / "written_rows.parquet").exists()
    return VERSIONS + [("written", 1), ("written", 2)] * has_writes


def check_written_rows(cluster, release_directory, version):
    table, client = pq.read_table(release_directory / "written_rows.parquet"), cluster.connect()
    ids, vectors = table["id"].to_numpy(), np.stack(table["vector"].to_numpy())
    deletions = json.loads((release_directory / "deletions.json").read_text())
    for request_id, call in deletions.items():
        assert client.delete("written", call["ids"], request_id=request_id) == call["revision"]
        assert not client.get("written", call["ids"]).found.any()
    rows = client.get("written", ids)
    assert rows.version == version
    assert np.array_equal(rows.vectors, vectors)
    attributes = {name: values.tolist() for name, values in rows.attributes.items()}
    assert attributes == table.drop_columns(["id", "vector"]).to_pydict()

    queries = read_matrix(release_directory / "queries.fbin")
    row_attributes = table.drop_columns(["id", "vector"]).to_pylist()
    expected_rows = dict(zip(ids.tolist(), zip(vectors, row_attributes, strict=True), strict=True))
    check_every_row(cluster, "written", queries[0], "l2", expected_rows)
    is_matching = np.array(["l1" in (labels or []) for labels in attributes["labels"]])
    for conditions, mask in ((None, np.ones_like(is_matching)), ({"labels": "l1"}, is_matching)):
        results = client.search_batch("written", queries, k=100, filter=conditions, timeout=60)
        exact_rows, _ = search_exactly(vectors[mask], queries, 100)
        assert all(np.isin(result.ids, ids[mask]).all() for result in results)
        pairs = zip(results, ids[mask][exact_rows], strict=True)
        recalls = [np.isin(exact_ids, result.ids).mean() for result, exact_ids in pairs]
        assert_promise_holds(np.array(recalls), 100)


def check_all_versions(cluster, release_directory):
    versions = list_archived_versions(release_directory)
    for index, version in versions:
        cluster.run("verify", index, version)
    if ("written", 2) in versions:
        cluster.run("publish", "written", 2)
        check_written_rows(cluster, release_directory, 2)
        cluster.run("publish", "written", 1)
        check_written_rows(cluster, release_directory, 1)
    for index, version in (("items", 1), ("tagged", 2), ("tagged", 1)):
        if (index, version) == ("tagged", 1):
            cluster.run("rollback", "tagged")
        check_answers(cluster, release_directory, index, version)
        check_stored_rows(cluster, release_directory, index, version)


def test_catalog_backup_is_restored_and_can_be_rolled_back_to(cluster, release_directory, tmp_path):
    cluster.start()
    cluster.run("publish", "items", 1)
    cluster.run("publish", "tagged", 2)
    check_all_versions(cluster, release_directory)
    versions = list_archived_versions(release_directory)
    wait_until(lambda: len(list_builds(cluster)) == len(versions))
    assert sorted(list_builds(cluster)) == versions

    dataset = generate_dataset(tmp_path, 5000, dimension=16)
    options = {"k_range": "10:200", "attribute_columns": "", "allow_schema_change": True}
    cluster.build("items", dataset.base_path, "ip", queries=dataset.learn_path, **options)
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
    assert list_builds(cluster) == list_archived_versions(release_directory)


@pytest.mark.parametrize("release_directory", ["cluster-format-3.tar.xz"], indirect=True)
def test_fragmented_filters_keep_their_recall(cluster, release_directory):
    cluster.start()
    cluster.run("publish", "items", 1)
    lines = (DATA_DIRECTORY / "filtered-answers-0.3.0.jsonl").read_text().splitlines()
    answers = [(row["query_index"], row["filter"], row["ids"]) for row in map(json.loads, lines)]
    recalls = check_recall(cluster, ExactIndex(release_directory, "items", 1), "items", 1, answers)
    filters = np.array([json.dumps(conditions) for _, conditions, _ in answers])
    mean_recalls = {text: recalls[filters == text].mean() for text in set(filters)}
    # The rounding removes only the floating-point error of the mean.
    assert {text: mean for text, mean in mean_recalls.items() if round(mean, 9) < TARGET} == {}


# Release 0.3.0 answered query 4 exactly at the recall target, and query 28 below it.
@pytest.mark.parametrize("query_index", [4, 28])
@pytest.mark.parametrize("release_directory", ["cluster-format-3.tar.xz"], indirect=True)
def test_filtered_answer_reaches_the_target_and_is_equal_on_every_node(
    cluster, release_directory, query_index
):
    cluster.start()
    cluster.run("publish", "items", 1)
    exact_index = ExactIndex(release_directory, "items", 1)
    query, conditions = exact_index.queries[query_index], {"price": {"$nin": [7, 38, 57]}}
    answers = [
        cluster.connect(name).search("items", query, 10, filter=conditions, timeout=60).ids.tolist()
        for name in NODE_NAMES
    ]
    assert answers == [answers[0]] * len(NODE_NAMES)
    assert exact_index.compute_recall(query_index, conditions, 10, answers[0]) >= TARGET


def test_configuration_keys_are_accepted(start_cluster):
    cluster = start_cluster(nodes=1, workers=0)
    # Later files override earlier ones, so the addresses are those of the cluster.
    configs = ("--config", DATA_DIRECTORY / "config-0.1.0.toml", "--config", cluster.config_path)
    assert "node0" in cluster.run(*configs, "status").stdout
