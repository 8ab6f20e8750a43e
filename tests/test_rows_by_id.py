"""`get` and `query_id` see the stored rows with the writes and denials of one revision."""

import asyncio
import json
import threading

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import flashvec
from benchmarks.node_stats import fetch_node_stats

ROW_COUNT = 30_000
IDS = np.arange(ROW_COUNT) * 3 - 600
VECTORS = 5 * np.random.default_rng(1).standard_normal((ROW_COUNT, 64), np.float32)
PRICES = np.arange(ROW_COUNT) % 1000
NAMES = np.array([f"name{price}" for price in PRICES], object)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(
        nodes=2, replicas=1, settings={"controller.compaction_min_changed_rows": 1_000_000}
    )


def build_index(cluster, index, row_count=2000, **options):
    path = cluster.directory / f"{index}.parquet"
    columns = {"id": IDS, "embedding": list(VECTORS), "price": PRICES, "name": NAMES}
    pq.write_table(pa.table(columns).slice(0, row_count), path)
    options = {"metric": "l2", "k_range": "10:10", "max_excluded_ids": 1} | options
    return cluster.run_json("build", index, input=path, attribute_columns="price,name", **options)


@pytest.fixture(scope="module")
def client(cluster):
    build_index(cluster, "items", encoding="raw")
    return cluster.connect()


def check_rows(client, index, is_live, vectors, prices, names):
    for part in np.split(np.random.default_rng(2).permutation(ROW_COUNT), 3):
        rows = client.get(index, IDS[part])
        assert rows.found.tolist() == is_live[part].tolist()
        expected_vectors = vectors[part] * is_live[part, None]
        np.testing.assert_allclose(rows.vectors, expected_vectors, rtol=2**-11, atol=2**-25)
        for name, values in {"price": prices, "name": names}.items():
            assert rows.attributes[name].tolist() == np.where(is_live, values, None)[part].tolist()


def test_sharded_rows_have_every_write_before_and_after_a_compaction(cluster):
    build_index(cluster, "sharded", ROW_COUNT, metric="cosine", shards=2, copies=1)
    client = cluster.connect()
    state = np.ones(ROW_COUNT, bool), VECTORS.copy(), PRICES.copy(), NAMES.copy()
    is_live, vectors, prices, names = state
    check_rows(client, "sharded", *state)

    client.update("sharded", IDS[:100], {"name": ["replaced"] * 100})
    # Every node has the first 16,384 upserts, and only one has each of the others.
    for part in (slice(0, 10_000), slice(5000, 15_000), slice(0, 1000)):
        vectors[part], prices[part], names[part] = vectors[part, ::-1] * 2, prices[part] + 1, None
        client.upsert("sharded", IDS[part], vectors[part], {"price": prices[part]})
    prices[::7] = -1
    client.update("sharded", IDS[::7], {"price": prices[::7]})
    is_live[::11] = is_live[1] = is_live[-1] = False
    client.delete("sharded", IDS[::11])
    cluster.run("deny", "sharded", "--", IDS[1], IDS[-1])
    check_rows(client, "sharded", *state)
    cluster.run("rebuild", "sharded")
    check_rows(client, "sharded", *state)


def test_response_of_several_messages_has_one_revision(cluster):
    build_index(cluster, "busy")
    client, writer, is_done = cluster.connect(), cluster.connect(), threading.Event()

    def write_rows():
        for price in range(2000):
            writer.upsert("busy", IDS[[price]], VECTORS[:1], {"price": [-1]})
            writer.update("busy", IDS[:1], {"price": [price]})
            if is_done.is_set():
                return

    thread = threading.Thread(target=write_rows)
    thread.start()
    revisions = set()
    try:
        while len(revisions) < 20 and thread.is_alive():
            rows = client.get("busy", np.tile(IDS[:1000], 10))
            prices = rows.attributes["price"].reshape(10, -1)
            assert (prices == prices[0]).all()
            revisions.add(rows.revision)
    finally:
        is_done.set()
        thread.join()
    assert len(revisions) == 20


def test_id_index_is_read_from_the_store_only_if_the_drive_space_is_too_small(cluster):
    def get_drive_reads():
        nodes = [fetch_node_stats(cluster.directory, name) for name in ("node0", "node1")]
        return sum(drive.read_count for node in nodes for drive in node.drives)

    def build_and_get(copies):
        options = {"copies": copies, "bits_per_dimension": 6, "no_precise_lists": True}
        build = build_index(cluster, "sized", 10_000, **options)
        previous_count = get_drive_reads()
        rows = cluster.connect().get("sized", IDS[:50])
        assert (rows.vectors == VECTORS[:50].astype(np.float16)).all()
        is_on_drives = get_drive_reads() > previous_count
        assert is_on_drives != any("the id index stays" in text for text in build["warnings"])
        return build["summary"]["list_bytes"] / 10_000, is_on_drives

    small_bytes, is_small_on_drives = build_and_get(8)
    medium_bytes, is_medium_on_drives = build_and_get(12)
    assert is_small_on_drives and is_medium_on_drives
    # Only the id index, of about 150 bytes for each row, takes this version beyond 1,150 bytes.
    copies = 12 + round(4 * (1150 + 75 - medium_bytes) / (medium_bytes - small_bytes))
    assert build_and_get(copies)[1]
    cluster.run("set-quota", "sized", size_mb=20)
    assert not build_and_get(copies)[1]


def test_compaction_warns_if_it_leaves_the_id_index_in_the_store(cluster):
    build = build_index(cluster, "compacted")
    assert "the id index stays" not in str(build["warnings"])
    size_mb = round(1.5 * build["summary"]["list_bytes"] / 2**20)
    cluster.run("set-quota", "compacted", size_mb=size_mb)
    cluster.connect().delete("compacted", IDS[:1], timeout=60)
    log_size = len(cluster.read_log("controller0"))
    (warning,) = cluster.run_json("rebuild", "compacted")["warnings"]
    assert "the id index stays" in warning
    assert warning in cluster.read_log("controller0")[log_size:]


def test_every_client_returns_the_rows_in_the_order_of_the_ids(cluster, client):
    async def get_rows(ids):
        async with flashvec.AsyncClient.from_config(cluster.config_path) as async_client:
            return await async_client.get("items", ids)

    for rows in (client.get("items", [0, 1, -600, 0]), asyncio.run(get_rows([0, 1, -600, 0]))):
        assert rows.found.tolist() == [True, False, True, True]
        assert (rows.vectors[rows.found] == VECTORS[[200, 0, 200]]).all()
        assert rows.attributes["price"].tolist() == [200, None, 0, 200]
    assert client.get("items", []).vectors.shape == (0, 64)

    absent_row, row = cluster.run_json("get", "items", 1, 0)["rows"]
    assert (absent_row["id"], absent_row["found"], row["id"]) == (1, False, 0)
    assert row["vector"] == VECTORS[200].tolist()
    assert row["attributes"] == {"price": 200, "name": "name200"}
    ids_path, output_path = cluster.directory / "ids.npy", cluster.directory / "rows.jsonl"
    np.save(ids_path, IDS)
    assert cluster.run_json("get", "items", ids=ids_path, output=output_path) == {
        "found": 2000,
        "missing": 28_000,
    }
    assert [json.loads(line)["id"] for line in output_path.read_text().splitlines()] == IDS.tolist()


def test_invalid_requests_are_refused(client):
    with pytest.raises(flashvec.InvalidArgumentError, match="10001"):
        client.get("items", IDS[:10_001])
    with pytest.raises(flashvec.NotFoundError):
        client.get("absent", [0])
    with pytest.raises(flashvec.NotFoundError, match="query_id -1 is absent"):
        client.search("items", query_id=-1, k=10)
    with pytest.raises(flashvec.InvalidArgumentError, match="query and query_id"):
        client.search("items", VECTORS[0], query_id=0, k=10)


def test_query_id_searches_with_the_live_vector_and_omits_its_row(cluster, client):
    def check_answer(query_id, vector):
        result = client.search("items", query_id=query_id, k=10)
        expected_result = client.search("items", vector, 10, exclude_ids=[query_id])
        assert result.ids.tolist() == expected_result.ids.tolist()
        return result.ids.tolist()

    ids = check_answer(0, VECTORS[200])
    assert client.search("items", query_id=0, k=10, exclude_ids=ids[:1]).ids[0] == ids[1]
    output_path = cluster.directory / "results.jsonl"
    cluster.run("search", "items", "--query-id", 0, "-k", 10, "--output", output_path)
    assert json.loads(output_path.read_text())["ids"] == ids

    client.upsert("items", [-3], VECTORS[-1:])
    check_answer(-3, VECTORS[-1])
    client.delete("items", [-3])
    with pytest.raises(flashvec.NotFoundError):
        client.search("items", query_id=-3, k=10)
