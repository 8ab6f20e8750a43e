"""The repetition of a committed write or command is recognized, or else refused as too old."""

import time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import flashvec

ROW_COUNT = 300
VECTORS = np.random.default_rng(1).normal(size=(ROW_COUNT, 8)).astype(np.float32)


def build_index(cluster, **attributes):
    path = cluster.directory / "input.parquet"
    pq.write_table(
        pa.table({"id": range(ROW_COUNT), "embedding": list(VECTORS), **attributes}), path
    )
    cluster.build(
        "items",
        path,
        k_range="10:10",
        encoding="raw",
        attribute_columns=",".join(attributes),
        allow_schema_change=True,
    )


@pytest.mark.parametrize(
    "first_attributes",
    [{"price": [1] * ROW_COUNT}, {"stock": [1] * ROW_COUNT}],
    ids=["missing attribute", "other type"],
)
def test_repeated_write_returns_its_revision_after_a_rollback(start_cluster, first_attributes):
    cluster = start_cluster(nodes=1, workers=1)
    build_index(cluster, **first_attributes)
    build_index(cluster, stock=[0.5] * ROW_COUNT)
    client = cluster.connect()

    def upsert_stock(stock, request_id):
        return client.upsert(
            "items", [1000], VECTORS[:1], {"stock": [stock]}, request_id=request_id
        )

    revisions = [upsert_stock(2, "integer"), upsert_stock(2.5, "float")]
    cluster.run("rollback", "items", allow_missing_upserts=True)
    assert [upsert_stock(2, "integer"), upsert_stock(2.5, "float")] == revisions
    for request_id in ("float", "new"):
        with pytest.raises(flashvec.InvalidArgumentError, match="stock") as error:
            upsert_stock("many", request_id)
        assert not error.value.is_outcome_unknown
    assert client.get_revision("items") == revisions[-1]


def test_command_with_an_expired_generated_id_is_refused_once_ids_are_evicted(start_cluster):
    cluster = start_cluster(nodes=1, workers=1)
    build_index(cluster, price=[1] * ROW_COUNT)
    admin = cluster.connect_admin()
    old_ids = [f"fv-{int(time.time()) - 3600}-{number:032x}" for number in range(2)]
    admin.set_quota("items", 10**9, request_id=old_ids[0])
    for number in range(1000):
        admin.set_quota("items", 10**8 + number)

    assert admin.set_quota("items", 10**9, request_id=old_ids[0]).drive_quota_bytes < 10**9
    with pytest.raises(flashvec.FailedPreconditionError, match="too long ago"):
        admin.set_quota("items", 10**9, request_id=old_ids[1])


def test_denial_that_is_repeated_after_a_drop_is_refused(start_cluster):
    cluster = start_cluster(nodes=1, workers=1)
    build_index(cluster, price=[1] * ROW_COUNT)
    admin = cluster.connect_admin()
    admin.deny_ids("items", [7], request_id="takedown")
    admin.drop_index("items", request_id="drop")
    build_index(cluster, price=[1] * ROW_COUNT)

    with pytest.raises(flashvec.InvalidArgumentError, match="before the index was dropped"):
        admin.deny_ids("items", [7], request_id="takedown")
    admin.drop_index("items", request_id="drop")
    for _ in range(2):
        assert admin.deny_ids("items", [7], request_id="new takedown").denied_id_count == 1


def test_write_that_is_repeated_after_a_drop_is_refused(start_cluster):
    cluster = start_cluster(nodes=1, workers=1)
    build_index(cluster)
    cluster.run("delete", "items", 7, request_id="call-1")
    cluster.run("drop", "items")
    build_index(cluster)
    assert "was dropped" in cluster.run_failing("delete", "items", 7, request_id="call-1")
    cluster.run("delete", "items", 8, request_id="call-1")
    assert cluster.connect().get("items", [7, 8], timeout=60).found.tolist() == [True, False]
