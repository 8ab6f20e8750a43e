"""No build, publication, rollback, compaction or trimming loses a write or revives a row."""

import functools
import signal
import time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import flashvec
from harness import wait_until
from harness.etcd_data import restart_etcd_from_snapshot, save_etcd_snapshot
from test_audit import read_audit_metric
from test_backup_restore import back_up_store, restore_store
from test_monitoring import fetch_text, get_url

ROW_COUNT = 1000
DIMENSION = 16
# Above the number of rows, so an answer has all of them.
K = 2000
SETTINGS = {
    "controller.garbage_collection_interval_s": 0.3,
    "controller.leader_ttl_s": 2,
    "controller.compaction_min_changed_rows": 1,
    "controller.compaction_changed_share": 0.25,
}


class MirroredIndex:
    """Applies each write to the index `items` and to `rows`: id -> (vector, price)."""

    def __init__(self, cluster):
        self.cluster, self.client, self.admin = cluster, cluster.connect(), cluster.connect_admin()
        self.random = np.random.default_rng(1)
        self.rows = {i: (vector, i % 4) for i, vector in enumerate(self.draw_vectors(ROW_COUNT))}
        self.revision = 0

    def draw_vectors(self, count):
        return self.random.standard_normal((count, DIMENSION), np.float32)

    def export_rows(self):
        """Returns the options that build the rows as they are now."""
        path = self.cluster.directory / f"export-{self.revision}.parquet"
        vectors, prices = zip(*self.rows.values(), strict=True)
        pq.write_table(
            pa.table({"id": list(self.rows), "embedding": vectors, "price": prices}), path
        )
        return {"input": path, "as_of_revision": self.revision}

    def build_version(self, **options):
        options |= {"metric": "l2", "k_range": f"10:{K}", "encoding": "raw"}
        return self.cluster.run_json("build", "items", attribute_columns="price", **options)

    def write_rows(self, count=5):
        """Upserts, updates and deletes `count` random ids each."""
        upserted, updated, deleted = (
            self.random.choice(ROW_COUNT + 200, count, replace=False).tolist() for _ in range(3)
        )
        vectors, prices = self.draw_vectors(count), self.random.integers(0, 8, count).tolist()
        self.client.upsert("items", upserted, vectors, attributes={"price": prices})
        self.rows.update(zip(upserted, zip(vectors, prices, strict=True), strict=True))
        self.client.update("items", updated, attributes={"price": [9] * count})
        self.rows.update({i: (self.rows[i][0], 9) for i in updated if i in self.rows})
        self.revision = self.client.delete("items", deleted)
        for row_id in deleted:
            self.rows.pop(row_id, None)

    def check_rows(self, version=0):
        """Compares ids, distances and prices with `rows`, and returns the answering version."""
        (query,) = self.draw_vectors(1)
        for min_price in (0, 3, 9):
            options = {"filter": {"price": {"$gte": min_price}}} if min_price else {}
            result = self.client.search("items", query, K, version=version, timeout=60, **options)
            expected = {
                row_id: ((vector - query) ** 2).sum()
                for row_id, (vector, price) in self.rows.items()
                if price >= min_price
            }
            distances = dict(zip(result.ids.tolist(), result.distances, strict=True))
            assert distances == pytest.approx(expected, rel=0.01)
        return result.version

    def get_versions(self):
        return self.cluster.get_versions_by_state("items")

    def wait_for_compaction(self, state, version):
        """Returns the version that replaces `version` in `state`."""
        wait_until(lambda: self.get_versions()[state]["version"] != version)
        return self.get_versions()[state]["version"]

    def get_trimmed_revision(self):
        return self.admin.get_index("items").trimmed_revision

    def count_log_segments(self):
        directory = self.cluster.directory / "store/log/items/segments"
        return sum(len(names) for _, _, names in directory.walk())


def start_mirrored_index(start_cluster, settings=None, nodes=1):
    cluster = start_cluster(
        nodes=nodes, workers=1, drives_per_node=1, settings=SETTINGS | (settings or {})
    )
    index = MirroredIndex(cluster)
    index.build_version(**index.export_rows())
    return index


@pytest.fixture
def start_index(start_cluster):
    return functools.partial(start_mirrored_index, start_cluster)


def test_every_kind_of_version_has_every_write(start_index):
    index = start_index(nodes=2)
    first_export = index.export_rows()
    index.write_rows()
    export = index.export_rows()
    index.write_rows()
    for command in ("recalibrate", "reshard"):
        assert index.cluster.run_json(command, "items")["summary"]["base_revision"] == 0
    index.check_rows()
    error = index.cluster.run_failing("build", "items", **export | {"as_of_revision": 99})
    assert f"only at revision {index.revision}" in error

    assert index.build_version(**export)["summary"]["base_revision"] == index.revision
    assert index.check_rows() == 4
    index.admin.build("items", first_export["input"], publish=False)
    index.write_rows()
    index.admin.load_version("items", 5)
    index.check_rows(version=5)
    index.admin.rollback("items")
    assert index.check_rows() == 3
    index.admin.publish("items", 1)
    assert index.check_rows() == 1

    index.admin.release("items")
    index.revision = index.client.delete("items", list(range(150)))
    index.rows = {row_id: row for row_id, row in index.rows.items() if row_id >= 150}
    assert index.admin.rebuild("items").vector_count == len(index.rows)
    index.check_rows()


def test_compaction_keeps_the_rollback_target_and_the_hold(start_index):
    index = start_index()
    index.build_version(**index.export_rows())
    index.write_rows(150)
    index.wait_for_compaction("serving", 2)
    standby_version = index.wait_for_compaction("standby", 1)
    assert index.cluster.run_json("attach", "items")["version"] == 2
    assert "compaction of build 1" in index.cluster.run("versions", "items").stdout

    index.admin.rollback("items")
    index.check_rows()
    index.write_rows(150)
    index.wait_for_compaction("serving", standby_version)
    index.check_rows()
    versions = index.get_versions()
    assert versions["serving"]["is_publication_held"]
    assert versions["serving"]["summary"]["input_version"] == 1
    assert versions["rolled_back"]["summary"]["input_version"] == 2


def test_compaction_and_build_both_survive_a_change_of_leader(start_index):
    index = start_index({"controller.write_retention_s": 0})
    cluster = index.cluster
    cluster.kill("worker0")
    index.build_version(detach=True, **index.export_rows())
    index.write_rows(100)
    wait_until(lambda: "compacting into version 3" in cluster.run("status").stdout)
    assert 'compaction_running{index="items"} 1' in fetch_text(
        get_url(cluster, "controller0", "/metrics")
    )
    cluster.kill("controller0")
    cluster.restart("controller0")
    index.write_rows()
    cluster.start()
    for version in (2, 3):
        assert cluster.run_json("attach", "items", version)["state"] == "published"
    assert index.get_versions()["standby"]["version"] == 3
    assert index.get_versions()["serving"]["summary"]["input_version"] == 2
    index.check_rows()


def test_compaction_frees_the_memory_budget(start_index):
    index = start_index({"node.write_memory_mb": 2, "controller.compaction_changed_share": 100})
    index.cluster.kill("worker0")
    ids = list(index.rows)

    def try_upsert():
        vectors = index.draw_vectors(ROW_COUNT)
        try:
            index.client.upsert("items", ids, vectors, attributes={"price": [3] * ROW_COUNT})
        except flashvec.ResourceExhaustedError:
            return False
        index.rows = {i: (vector, 3) for i, vector in zip(ids, vectors, strict=True)}
        return True

    def get_memory_share():
        memory = index.admin.get_status().nodes[0].write_memory
        return memory.used_bytes / max(memory.budget_bytes, 1)

    wait_until(lambda: not try_upsert())
    wait_until(lambda: get_memory_share() > 0.5)
    assert index.check_rows() == 1
    index.cluster.start()
    wait_until(lambda: get_memory_share() < 0.5)
    wait_until(try_upsert)
    assert index.check_rows() > 1


def test_trimmed_log_refuses_whatever_would_lose_a_write(start_index):
    index = start_index(
        {"controller.write_retention_s": 0, "controller.stored_version_write_retention_s": 0}
    )
    cluster = index.cluster
    old_export = index.export_rows()
    index.build_version(no_publish=True, **old_export)
    index.write_rows()
    time.sleep(2.5)
    assert index.get_trimmed_revision() == 0
    index.write_rows(150)
    wait_until(lambda: index.get_trimmed_revision() > 3 and index.count_log_segments() < 3)

    for command in ("publish", "load"):
        assert "would lose writes" in cluster.run_failing(command, "items", 2)
    assert index.admin.publish("items", 1).default_version > 2
    assert "use a newer export" in cluster.run_failing("build", "items", **old_export)
    assert "pass --as-of-revision" in cluster.run_failing(
        "build", "items", input=old_export["input"]
    )
    export = index.export_rows()
    index.admin.build("items", export["input"], as_of_revision=export["as_of_revision"])
    index.write_rows()
    cluster.kill("node0", signal.SIGTERM)
    cluster.start()
    index.check_rows()
    index.admin.rollback("items")
    index.check_rows()


def test_dropped_index_leaves_no_write_to_its_successor(start_index):
    index = start_index()
    rows, export = dict(index.rows), index.export_rows()
    index.write_rows()
    index.admin.drop_index("items")
    wait_until(lambda: index.count_log_segments() == 0)
    index.build_version(input=export["input"])
    index.rows = rows
    index.check_rows()
    index.write_rows()
    index.check_rows()


def test_restored_backup_has_its_writes_and_can_be_compacted(start_index):
    index = start_index()
    index.write_rows()
    save_etcd_snapshot(index.cluster)
    back_up_store(index.cluster)
    rows = dict(index.rows)
    index.write_rows()
    restore_store(index.cluster)
    restart_etcd_from_snapshot(index.cluster)
    index.cluster.start()
    index.rows = rows
    index.check_rows()
    index.write_rows(150)
    index.wait_for_compaction("serving", 1)
    index.check_rows()


def test_audit_equals_exact_search_at_the_revision_of_each_answer(start_index):
    settings = {"controller.min_audit_interval_s": 0.5, "controller.auto_compaction": False}
    index = start_index(settings)
    recalls = []
    for query in index.draw_vectors(100):
        index.write_rows(30)
        min_price = len(recalls) % 2 * 5
        options = {"filter": {"price": {"$gte": min_price}}} if min_price else {}
        ids = index.client.search("items", query, 50, timeout=60, **options).ids
        distances = {
            i: ((row[0] - query) ** 2).sum() for i, row in index.rows.items() if row[1] >= min_price
        }
        recalls.append(np.isin(sorted(distances, key=distances.get)[:50], ids).mean())

    def read_metric(name):
        return read_audit_metric(index.cluster, name, "items") or 0

    # A node skips the rare answer that coincides with a call from the controller.
    wait_until(lambda: read_metric("audited_queries") >= 97)
    assert read_metric("audited_recall") == pytest.approx(np.mean(recalls), abs=0.005)
