"""Writes through the Python clients and the CLI, checked by searches that return every row."""

import asyncio
import json
import re
import signal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import flashvec
from harness import run_flashvec

ROW_COUNT = 1000
DIMENSION = 8
MAX_K = 3000
TOKENS = {f"security.{role}_token": role * 4 for role in ("query", "write", "admin", "cluster")}
GENERATOR = np.random.default_rng(1)


def draw_vectors(row_count):
    return GENERATOR.normal(size=(row_count, DIMENSION)).astype(np.float32)


def write_table(path, ids, has_vectors=True, **columns):
    columns = {"id": list(ids), **columns}
    if has_vectors:
        columns.setdefault("embedding", draw_vectors(len(ids)).tolist())
    table = pa.table(columns)
    path.parent.mkdir(parents=True, exist_ok=True)
    if path.suffix == ".parquet":
        pq.write_table(table, path)
    else:
        path.write_text("\n".join(map(json.dumps, table.to_pylist())))
    return path


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("input")
    columns = {
        "price": [1] * ROW_COUNT,
        "country": ["us"] * ROW_COUNT,
        "active": [True] * ROW_COUNT,
    }
    write_table(directory / "items.parquet", range(ROW_COUNT), **columns)
    np.save(directory / "queries.npy", draw_vectors(20))
    return directory


def build_index(cluster, directory, index):
    options = {"k_range": (1, MAX_K), "attribute_columns": ["price", "country", "active"]}
    cluster.connect_admin().build(
        index, directory / "items.parquet", "l2", use_raw_encoding=True, **options
    )
    return index


@pytest.fixture(scope="module")
def cluster(start_module_cluster, directory):
    """The index `items` has a base row for each id below ROW_COUNT, and gets no write."""
    cluster = start_module_cluster(settings=TOKENS)
    build_index(cluster, directory, "items")
    return cluster


@pytest.fixture
def index(cluster, directory):
    return build_index(cluster, directory, f"items{len(cluster.get_status()['indexes'])}")


@pytest.fixture
def signed_index(cluster, directory, tmp_path_factory):
    """Like `index`, but built with a negative id, which is then deleted."""
    table = pq.read_table(directory / "items.parquet")
    negative_row = table.slice(0, 1).set_column(0, "id", pa.array([-9]))
    signed_directory = tmp_path_factory.mktemp("signed")
    pq.write_table(pa.concat_tables([table, negative_row]), signed_directory / "items.parquet")
    index = build_index(cluster, signed_directory, signed_directory.name)
    cluster.connect().delete(index, [-9])
    return index


def list_ids(client, index, **conditions):
    result = client.search(index, np.ones(DIMENSION), MAX_K, filter=conditions, timeout=60)
    return sorted(result.ids.tolist())


def list_current_ids(cluster, index, **conditions):
    client = cluster.connect()
    client.get_revision(index)
    return list_ids(client, index, **conditions)


def test_client_sees_each_of_its_writes_at_once(cluster, signed_index):
    index = signed_index
    client = cluster.connect()
    attributes = pa.table({"price": [7, None, 9], "country": ["de", "mx", None]})
    revisions = [client.upsert(index, [5, -2, 2**40], draw_vectors(3), attributes)]
    assert list_ids(client, index) == [-2, *range(ROW_COUNT), 2**40]
    assert list_ids(client, index, price={"$gt": 1}) == [5, 2**40]
    assert 5 not in list_ids(client, index, active=True)

    revisions.append(client.update(index, [-2, 6, 5000], attributes={"price": [8, 8, 8]}))
    assert list_ids(client, index, price=8) == [-2, 6]
    assert list_ids(client, index, country="mx") == [-2]

    revisions.append(client.delete(index, {-2, 0, 5000}))
    assert list_ids(client, index) == [*range(1, ROW_COUNT), 2**40]
    assert revisions == sorted(set(revisions))
    assert client.get_revision(index) == client.upsert(index, [], []) == revisions[-1]
    result = cluster.connect().search(index, np.ones(DIMENSION), 1, min_revision=revisions[-1])
    assert result.revision == revisions[-1]


def test_async_client_writes_concurrently(cluster, index):
    async def write_and_search():
        async with flashvec.AsyncClient.from_config(cluster.config_path) as client:
            upserts = (client.upsert(index, [2000 + row], draw_vectors(1)) for row in range(50))
            assert len(set(await asyncio.gather(*upserts))) == 50
            await client.update(index, range(2000, 2050), {"active": np.zeros(50, bool)})
            assert await client.delete(index, [2000]) == await client.get_revision(index)
            return await client.search(index, np.ones(DIMENSION), MAX_K, filter={"active": False})

    assert sorted(asyncio.run(write_and_search()).ids) == list(range(2001, 2050))


def test_repeated_request_id_changes_nothing(cluster, index):
    client, vectors = cluster.connect(), draw_vectors(1)
    revision = client.upsert(index, [2000], vectors, request_id="call-1")
    client.delete(index, [2000])
    assert cluster.connect().upsert(index, [2000], vectors, request_id="call-1") == revision
    assert 2000 not in list_current_ids(cluster, index)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({"ids": [2000, 2000]}, "row 1, ids"),
        ({"vectors": [[1] * DIMENSION, [1e300] * DIMENSION]}, "row 1, vectors"),
        ({"attributes": {"price": [None, "high"]}}, "row 1, attribute 'price'"),
        ({"attributes": {"prize": [1, 2]}}, "no attribute 'prize'"),
    ],
)
def test_bad_row_refuses_its_call(cluster, arguments, message):
    client = cluster.connect()
    with pytest.raises(flashvec.InvalidArgumentError, match=message):
        client.upsert("items", **({"ids": [2000, 2001], "vectors": draw_vectors(2)} | arguments))
    assert client.get_revision("items") == 0


def test_query_token_cannot_write(cluster):
    with pytest.raises(flashvec.PermissionDeniedError, match="write token"):
        cluster.connect("node0").delete("items", [0])


def test_client_continues_on_a_recreated_index(cluster, directory, index):
    client = cluster.connect()
    revision = client.delete(index, [0])
    cluster.connect_admin().drop_index(index)
    with pytest.raises(flashvec.NotFoundError):
        client.delete(index, [1])
    build_index(cluster, directory, index)
    assert list_ids(client, index) == list(range(ROW_COUNT))
    assert client.delete(index, [2]) > revision
    assert 2 not in list_ids(client, index)


@pytest.mark.parametrize("suffix", ["parquet", "jsonl"])
def test_commands_write_tables(cluster, directory, signed_index, tmp_path, suffix):
    index = signed_index
    write_table(tmp_path / f"new/country=de/0.{suffix}", [2000, -1], price=[7, None])
    write_table(tmp_path / f"new/country=007/0.{suffix}", [3], active=[False])
    assert cluster.run_json("upsert", index, input=tmp_path / "new")["call_count"] == 1
    assert list_current_ids(cluster, index, country="de") == [-1, 2000]
    assert list_current_ids(cluster, index, country="007", active=False) == [3]

    path = write_table(tmp_path / f"prices.{suffix}", [-1, 4, 2000], False, price=[7, 7, None])
    cluster.run("update", index, input=path)
    assert list_current_ids(cluster, index, price=7) == [-1, 4]
    assert list_current_ids(cluster, index, country="de") == [-1, 2000]

    (tmp_path / "ids.txt").write_text("-1\n9999\n-1\n")
    revision = cluster.run_json("delete", index, 0, ids=tmp_path / "ids.txt")["revision"]
    options = {"min_revision": revision, "details": True, "limit": 1}
    (row,) = cluster.search(index, directory / "queries.npy", MAX_K, **options)
    assert (sorted(row["ids"]), row["revision"]) == ([*range(1, ROW_COUNT), 2000], revision)


def test_upsert_of_a_matrix_needs_explicit_ids(cluster, signed_index, tmp_path):
    index = signed_index
    vectors = draw_vectors(2)
    np.save(tmp_path / "vectors.npy", vectors)
    assert "--row-index-ids" in cluster.run_failing("upsert", index, input=tmp_path)
    np.save(tmp_path / "ids.npy", np.array([-5, 2000]))
    cluster.run("upsert", index, input=tmp_path, ids=tmp_path / "ids.npy")
    assert list_current_ids(cluster, index) == [-5, *range(ROW_COUNT), 2000]


def test_commands_check_all_rows_before_the_first_call(cluster, tmp_path):
    def get_error(command, ids, **columns):
        path = write_table(tmp_path / "rows.parquet", ids, command == "upsert", **columns)
        return cluster.run_failing(command, "items", input=path)

    ids, vectors = range(10_001), draw_vectors(10_001)
    vectors[-1, 0] = np.nan
    assert "rows.parquet: row 10000: id 7 is repeated" in get_error("upsert", [*ids[:-1], 7])
    assert "rows.parquet: row 10000" in get_error("upsert", ids, embedding=vectors.tolist())
    assert "row 10000: attribute 'price'" in get_error("update", ids, price=[None] * 10_000 + ["1"])
    assert "column 'prize'" in get_error("upsert", [1], prize=[1])
    assert "column 'prize'" in get_error("update", [1], prize=[1], active=[True])
    assert "dimension 2" in get_error("upsert", [1], embedding=[[1.0, 2.0]])
    for second_row in ('{"id": 2, "active": false}', '{"id": 2, "price": 3, "active": false}'):
        (tmp_path / "rows.jsonl").write_text('{"id": 1, "price": 3}\n' + second_row)
        assert "row 1" in cluster.run_failing("update", "items", input=tmp_path / "rows.jsonl")
    assert cluster.connect().get_revision("items") == 0


def test_interrupted_command_reports_the_written_rows_and_continues(cluster, index, tmp_path):
    # Each call of 10,000 ids has one base row, and absent ones.
    call_count = 30
    ids = np.arange(call_count * 10_000) + ROW_COUNT
    ids[::10_000] = range(call_count)
    np.save(tmp_path / "ids.npy", ids)
    process = cluster.spawn("delete", index, ids=tmp_path / "ids.npy")
    assert "Wrote 10000 of" in process.stderr.readline()
    process.send_signal(signal.SIGINT)
    report = json.load(process.stdout)
    row_count, checksum = report["written_row_count"], report["written_rows_checksum"]
    assert process.wait() == 1
    assert f"--skip-rows {row_count} --skipped-rows-checksum {checksum} " in process.stderr.read()
    assert list_current_ids(cluster, index) == list(range(row_count // 10_000, ROW_COUNT))

    options = {"ids": tmp_path / "ids.npy", "skip_rows": row_count}
    assert "--skipped-rows-checksum" in cluster.run_failing("delete", index, **options)
    options["skipped_rows_checksum"] = checksum
    # The command would skip the last row of the index, which no call has deleted.
    np.save(tmp_path / "ids.npy", np.concatenate([[ROW_COUNT - 1], ids[1:]]))
    assert "do not match" in cluster.run_failing("delete", index, **options)
    np.save(tmp_path / "ids.npy", ids)
    report = cluster.run_json("delete", index, **options)
    assert report["call_count"] == call_count - row_count // 10_000
    assert list_current_ids(cluster, index) == list(range(call_count, ROW_COUNT))


@pytest.mark.parametrize("column", ["embedding", "price"])
def test_continuation_is_refused_if_a_skipped_value_has_changed(cluster, tmp_path, column):
    index, path = f"continued_{column}", tmp_path / "rows.parquet"
    columns = {"id": range(200), "embedding": list(draw_vectors(200)), "price": list(range(200))}
    pq.write_table(pa.table(columns), path)
    cluster.build(index, path, k_range="1:1", attribute_columns="price")
    pq.write_table(pa.table(columns).slice(0, 100), path)
    checksum = cluster.run_json("upsert", index, input=path)["written_rows_checksum"]
    options = {"input": path, "skip_rows": 100, "skipped_rows_checksum": checksum}
    pq.write_table(pa.table(columns), path)
    cluster.run("upsert", index, **options)
    columns[column][99] = columns[column][0]
    pq.write_table(pa.table(columns), path)
    assert "do not match" in cluster.run_failing("upsert", index, **options)


@pytest.mark.parametrize("command", ["delete", "upsert"])
def test_continuation_is_refused_after_a_drop(cluster, tmp_path, command):
    index, path = f"dropped_{command}", tmp_path / "rows.parquet"
    pq.write_table(pa.table({"id": range(200), "embedding": list(draw_vectors(200))}), path)
    np.save(tmp_path / "ids.npy", np.arange(200))
    options = {"ids": tmp_path / "ids.npy"} if command == "delete" else {"input": path}
    cluster.build(index, path, k_range="1:1")
    checksum = cluster.run_json(command, index, **options)["written_rows_checksum"]
    options |= {"skip_rows": 200, "skipped_rows_checksum": checksum}
    cluster.run(command, index, **options)
    cluster.run("drop", index)
    cluster.build(index, path, k_range="1:1")
    assert "do not match" in cluster.run_failing(command, index, **options)


def test_continuation_without_controllers_is_refused_after_a_drop(cluster, tmp_path):
    index, path = "dropped_without_controllers", tmp_path / "rows.parquet"
    pq.write_table(pa.table({"id": range(200), "embedding": list(draw_vectors(200))}), path)
    config_path = cluster.directory / "nodes.toml"
    config, count = re.subn(r"controllers = \[[^]]*]", "", cluster.config_path.read_text())
    assert count == 1
    config_path.write_text(config)
    arguments = ["--config", config_path, "--json", "delete", index, 1, 2]
    cluster.build(index, path, k_range="1:1")
    checksum = json.loads(run_flashvec(*arguments).stdout)["written_rows_checksum"]
    options = {"skip_rows": 2, "skipped_rows_checksum": checksum}
    run_flashvec(*arguments, **options)
    cluster.run("drop", index)
    cluster.build(index, path, k_range="1:1")
    process = run_flashvec(*arguments, check=False, **options)
    assert "do not match" in process.stdout + process.stderr


def test_command_names_the_rows_with_an_unknown_outcome(cluster, index):
    cluster.pause("controller0")
    error = cluster.run_failing("delete", index, 0, 1, timeout_ms=1000, request_id="call-1")
    cluster.resume("controller0")
    assert "possibly rows 0 to 1" in error
    assert "--skip-rows 0 --request-id call-1" in error
    assert cluster.run_json("delete", index, 0, 1, request_id="call-1")["revision"] == 1


def test_bench_scores_the_live_rows(cluster, directory, index, tmp_path):
    np.save(tmp_path / "upserts.npy", draw_vectors(600))
    options = {
        "queries": directory / "queries.npy",
        "rate": 50,
        "duration_s": 2,
        "k": 500,
        "timeout_ms": 60_000,
    }
    upserts = {"upserts": tmp_path / "upserts.npy", "write_rate": 500, "first_upsert_id": 700}
    report = cluster.run_json("bench", index, **options, **upserts)
    writes = report["writes"]
    assert writes["failed_rows_by_code"] == {}
    assert writes["acknowledgement_p50_ms"] > 0
    assert writes["last_revision"] == cluster.connect().get_revision(index)
    assert list_current_ids(cluster, index) == list(range(1300))

    cluster.connect().delete(index, range(400))
    for scores in (report, cluster.run_json("bench", index, **options)):
        assert scores["recall_mean"] >= 0.9
        assert scores["written_recall"] >= 0.9
        assert scores["written_neighbor_count"] > 100


def test_writes_fail_over_from_paused_and_dead_nodes(cluster, index):
    client = cluster.connect()
    revisions = [client.delete(index, [0])]
    cluster.pause("node0")
    revisions += [client.delete(index, [row]) for row in range(1, 10)]
    cluster.kill("node0")
    revisions += [client.delete(index, [row]) for row in range(10, 20)]
    cluster.start()
    assert revisions == list(range(revisions[0], revisions[0] + 20))
    assert list_ids(client, index) == list(range(20, ROW_COUNT))
