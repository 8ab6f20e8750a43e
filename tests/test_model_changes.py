"""A new model loses no upsert, and an upsert reaches only the versions of its own model."""

import re
import threading

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import flashvec
from harness import wait_until
from harness.exports import build_export

ROW_COUNT = 1000
IDS = np.arange(ROW_COUNT)
# Half of them replace a row.
WRITTEN_IDS = np.arange(ROW_COUNT - 20, ROW_COUNT + 20)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=2, workers=1, settings={"controller.auto_compaction": False})


@pytest.fixture
def stop_worker(cluster):
    """Returns a function that keeps builds from finishing until `cluster.start`."""
    yield lambda: cluster.kill("worker0")
    cluster.start()


def embed(model, ids, edition=0, dimension=16):
    """The vectors of two models are unrelated. Those of another `edition` differ slightly."""
    random = np.random.default_rng(model)
    vectors = random.standard_normal((2 * ROW_COUNT, dimension), np.float32)
    return vectors[ids] + np.float32(0.1 * edition)


def assert_vectors(client, index, ids, expected_vectors, **options):
    rows = client.get(index, ids, timeout=60, **options)
    assert rows.found.all()
    np.testing.assert_allclose(rows.vectors, expected_vectors, atol=0.01)


def test_tag_accepts_upserts_from_the_start_of_its_first_build(cluster, stop_worker):
    build_export(cluster, "early", IDS, embed(1, IDS), model_tag="v1")
    client = cluster.connect()
    new_vectors = embed(2, WRITTEN_IDS, edition=1, dimension=8)
    with pytest.raises(flashvec.FailedPreconditionError, match='not serve model_tag "v2"'):
        client.upsert("early", WRITTEN_IDS, new_vectors, model_tag="v2")

    stop_worker()
    options = {"model_tag": "v2", "metric": "cosine", "as_of_revision": 0, "detach": True}
    build_export(cluster, "early", IDS, embed(2, IDS, dimension=8), **options)
    client.upsert("early", WRITTEN_IDS, embed(1, WRITTEN_IDS, edition=1), model_tag="v1")
    client.upsert("early", WRITTEN_IDS, new_vectors, model_tag="v2")
    with pytest.raises(flashvec.InvalidArgumentError, match="row 0, vectors"):
        client.upsert("early", [1], np.zeros((1, 8)), model_tag="v2")
    cluster.start()
    cluster.run("attach", "early", 2)
    assert_vectors(client, "early", WRITTEN_IDS, new_vectors, model_tag="v2")


def test_new_tag_is_not_served_until_it_has_the_rows_upserted_since_its_export(cluster):
    build_export(cluster, "late", IDS, embed(1, IDS), model_tag="v1")
    client = cluster.connect()
    revision = client.upsert("late", IDS[:7], embed(1, IDS[:7]))
    client.upsert("late", WRITTEN_IDS, embed(1, WRITTEN_IDS, edition=1))
    client.delete("late", WRITTEN_IDS[:5])
    options = {"model_tag": "v2", "as_of_revision": revision, "check": False}
    build = build_export(cluster, "late", IDS, embed(2, IDS), **options)
    assert build.returncode != 0
    assert "version 2 lacks 35 rows, such as id 985," in build.stderr

    new_vectors = embed(2, WRITTEN_IDS, edition=1)
    cluster.run("load", "late", 2)
    client.upsert("late", WRITTEN_IDS[5:30], new_vectors[5:30], model_tag="v2")
    assert "lacks 10 rows" in cluster.run_failing("publish", "late", 2)
    path = cluster.directory / "rows.parquet"
    pq.write_table(pa.table({"id": WRITTEN_IDS[30:], "embedding": list(new_vectors[30:])}), path)
    cluster.run("upsert", "late", input=path, model_tag="v2")
    cluster.run("publish", "late", 2)
    assert_vectors(client, "late", WRITTEN_IDS[5:], new_vectors[5:], model_tag="v2")

    cluster.run("unpublish", "late", model_tag="v2")
    client.upsert("late", [1500], embed(1, [1500]))
    assert "lacks 1 rows" in cluster.run_failing("publish", "late", 2)
    cluster.connect_admin().publish("late", 2, allow_missing_upserts=True)
    assert not client.get("late", [1500], model_tag="v2", timeout=60).found.any()


@pytest.mark.parametrize("models", [(1, 2), (2, 1)])
def test_new_tag_is_published_while_a_stream_writes_both_models(cluster, models):
    index = f"stream{models[0]}"
    build_export(cluster, index, IDS, embed(1, IDS), model_tag="v1")
    build_export(cluster, index, IDS, embed(2, IDS), model_tag="v2", no_publish=True)
    client, is_done, has_written = cluster.connect(), threading.Event(), threading.Event()

    def write_rows():
        while not is_done.is_set():
            for model in models:
                client.upsert(index, WRITTEN_IDS, embed(model, WRITTEN_IDS), model_tag=f"v{model}")
            has_written.set()

    writer = threading.Thread(target=write_rows)
    writer.start()
    try:
        assert has_written.wait(60)
        cluster.run("publish", index, 2)
    finally:
        is_done.set()
        writer.join()
    assert_vectors(client, index, WRITTEN_IDS, embed(2, WRITTEN_IDS), model_tag="v2")


# Many upserts of the old model would hide the new space among the merged rows.
@pytest.mark.parametrize("upserted_count", [50, 700])
def test_upsert_reaches_only_the_versions_of_its_space(cluster, upserted_count):
    index = f"space{upserted_count}"
    build_export(cluster, index, IDS, embed(1, IDS))
    client = cluster.connect()
    old_vectors = embed(1, IDS)
    old_vectors[:upserted_count] = embed(1, IDS[:upserted_count], edition=1)
    client.upsert(index, IDS[:upserted_count], old_vectors[:upserted_count])

    new_vectors = embed(2, IDS)
    build = build_export(cluster, index, IDS, new_vectors, check=False)
    assert "not in the embedding space" in build.stderr
    build = build_export(cluster, index, IDS, new_vectors, allow_space_change=True, check=False)
    assert f"version 3 lacks {upserted_count} rows" in build.stderr
    cluster.run("publish", index, 3, allow_space_change=True, allow_missing_upserts=True)
    assert_vectors(client, index, IDS, new_vectors)

    new_vectors[-50:] = embed(2, IDS[-50:], edition=1)
    client.upsert(index, IDS[-50:], new_vectors[-50:])
    cluster.run("rebuild", index, retrain=True)
    assert_vectors(client, index, IDS, new_vectors)
    assert "lacks 50 rows" in cluster.run_failing("rollback", index)
    cluster.run("rollback", index, allow_missing_upserts=True)
    assert_vectors(client, index, IDS, old_vectors)
    cluster.run("release", index)
    cluster.run("rebuild", index)
    assert_vectors(client, index, IDS, old_vectors)


def test_space_change_is_assumed_if_the_rows_are_too_few_to_compare(cluster):
    ids = IDS[:12]
    build_export(cluster, "small", ids, embed(1, ids))
    client = cluster.connect()
    client.upsert("small", ids[:6], embed(1, ids[:6]))
    options = {"allow_space_change": True, "allow_missing_upserts": True}
    build_export(cluster, "small", ids, embed(2, ids), **options)
    assert_vectors(client, "small", ids, embed(2, ids))
    client.upsert("small", ids[:6], embed(2, ids[:6]))
    cluster.run("rollback", "small", allow_missing_upserts=True)
    assert_vectors(client, "small", ids, embed(1, ids))


def test_daily_build_of_a_new_space_keeps_its_upserts(cluster):
    build_export(cluster, "daily", IDS, embed(1, IDS))
    build_export(cluster, "daily", IDS, embed(2, IDS), allow_space_change=True)
    client = cluster.connect()
    client.upsert("daily", WRITTEN_IDS, embed(2, WRITTEN_IDS, edition=1))
    build_export(cluster, "daily", IDS, embed(2, IDS))
    assert_vectors(client, "daily", WRITTEN_IDS, embed(2, WRITTEN_IDS, edition=1))


@pytest.mark.parametrize("row_count", [12, ROW_COUNT])
def test_version_of_another_space_is_refused_if_it_would_share_the_upserts(
    cluster, stop_worker, row_count
):
    index, ids = f"shared{row_count}", IDS[:row_count]
    # Neither of two concurrent builds has a version to compare its input with.
    stop_worker()
    for model in (2, 1):
        path = cluster.directory / f"{index}-{model}.parquet"
        pq.write_table(pa.table({"id": ids, "embedding": list(embed(model, ids))}), path)
        options = {"metric": "l2", "k_range": "10:100", "encoding": "raw", "detach": True}
        cluster.run("build", index, input=path, no_publish=model == 2, **options)
    cluster.start()
    for version in (1, 2):
        cluster.run("attach", index, version)
    cluster.connect().upsert(index, [1], embed(1, [1]))
    error = cluster.run_failing("publish", index, 1, allow_space_change=True)
    assert "receives the upserts of the served version 2" in error


def test_first_builds_of_two_models_do_not_share_the_upserts(cluster):
    build_export(cluster, "first", IDS, embed(2, IDS), no_publish=True)
    build_export(cluster, "first", IDS, embed(1, IDS))
    client = cluster.connect()
    client.upsert("first", [1], embed(1, [1]))
    assert "lacks 1 rows" in cluster.run_failing("publish", "first", 1, allow_space_change=True)
    cluster.run("publish", "first", 1, allow_space_change=True, allow_missing_upserts=True)
    assert_vectors(client, "first", IDS, embed(2, IDS))


def build_unpublished_tag(cluster, index, delete_versions):
    """Serves the tag v1. The unpublished tag v2 has model 2, and upserts of WRITTEN_IDS."""
    for model in (1, 2):
        build_export(cluster, index, IDS, embed(model, IDS), model_tag=f"v{model}")
    client = cluster.connect()
    for model in (1, 2):
        vectors = embed(model, WRITTEN_IDS, edition=1)
        client.upsert(index, WRITTEN_IDS, vectors, model_tag=f"v{model}")
    cluster.run("unpublish", index, model_tag="v2", delete_versions=delete_versions)
    return client


@pytest.mark.parametrize("delete_versions", [False, True])
def test_reused_tag_does_not_serve_the_upserts_of_its_earlier_model(cluster, delete_versions):
    index = f"reused{delete_versions:d}"
    client = build_unpublished_tag(cluster, index, delete_versions)
    options = {"model_tag": "v2", "as_of_revision": 0}
    build = build_export(cluster, index, IDS, embed(3, IDS), check=False, **options)
    assert "version 3 lacks 40 rows" in build.stderr
    cluster.run("publish", index, 3, allow_missing_upserts=True)
    new_id = [ROW_COUNT + 100]
    client.upsert(index, new_id, embed(3, new_id), model_tag="v2")
    for _ in range(2):
        assert_vectors(client, index, [*IDS, *new_id], embed(3, [*IDS, *new_id]), model_tag="v2")
        assert not client.get(index, WRITTEN_IDS[20:], model_tag="v2", timeout=60).found.any()
        build_export(cluster, index, IDS, embed(3, IDS), **options)


def test_stored_version_does_not_serve_the_upserts_of_a_later_model_of_its_tag(cluster):
    client = build_unpublished_tag(cluster, "earlier", delete_versions=False)
    options = {"model_tag": "v2", "as_of_revision": client.get_revision("earlier")}
    build_export(cluster, "earlier", IDS, embed(3, IDS), **options)
    client.upsert("earlier", [7], embed(3, [7]), model_tag="v2")
    cluster.run("unpublish", "earlier", model_tag="v2")
    cluster.run("publish", "earlier", 2, allow_missing_upserts=True)
    assert_vectors(client, "earlier", [7], embed(2, [7]), model_tag="v2")


def test_unpublished_tag_keeps_the_upserts_of_its_latest_space(cluster):
    client = build_unpublished_tag(cluster, "latest", delete_versions=False)
    cluster.run("publish", "latest", 2)
    revision = client.get_revision("latest")
    options = {"model_tag": "v2", "as_of_revision": revision}
    build_export(cluster, "latest", IDS, embed(3, IDS), allow_space_change=True, **options)
    vectors = embed(3, WRITTEN_IDS, edition=1)
    client.upsert("latest", WRITTEN_IDS, vectors, model_tag="v2")
    cluster.run("unpublish", "latest", model_tag="v2")
    build_export(cluster, "latest", IDS, embed(3, IDS), **options)
    assert_vectors(client, "latest", WRITTEN_IDS, vectors, model_tag="v2")


def test_deleted_tag_counts_its_earlier_upserts_and_keeps_those_of_a_cancelled_build(
    cluster, stop_worker
):
    client = build_unpublished_tag(cluster, "deleted", delete_versions=True)
    stop_worker()
    options = {"model_tag": "v2", "as_of_revision": 0}
    build_export(cluster, "deleted", IDS, embed(2, IDS), detach=True, **options)
    vectors = embed(2, WRITTEN_IDS, edition=2)
    client.upsert("deleted", WRITTEN_IDS[:30], vectors[:30], model_tag="v2")
    cluster.run("cancel", "deleted", 3)
    cluster.start()
    build = build_export(cluster, "deleted", IDS, embed(2, IDS), check=False, **options)
    assert "version 4 lacks 10 rows" in build.stderr
    client.upsert("deleted", WRITTEN_IDS[30:], vectors[30:], model_tag="v2")
    cluster.run("publish", "deleted", 4)
    assert_vectors(client, "deleted", WRITTEN_IDS, vectors, model_tag="v2")


def abandon_first_build(cluster, stop_worker, index, outcome):
    """Serves the tag v1. The tag v2 has no version, and model 2's upserts of WRITTEN_IDS.

    Unless `outcome` is "failed", build 2 waits for the worker, and the caller cancels it.
    """
    build_export(cluster, index, IDS, embed(1, IDS), model_tag="v1")
    options = {"model_tag": "v2", "as_of_revision": 0}
    if outcome == "failed":
        build = build_export(
            cluster, index, IDS, embed(2, IDS), expected_rows=5, check=False, **options
        )
        assert build.returncode != 0
    else:
        stop_worker()
        build_export(cluster, index, IDS, embed(2, IDS), detach=True, **options)
    client = cluster.connect()
    for model in (1, 2):
        vectors = embed(model, WRITTEN_IDS, edition=1)
        client.upsert(index, WRITTEN_IDS, vectors, model_tag=f"v{model}")
    return client


@pytest.mark.parametrize("outcome", ["failed", "cancelled"])
def test_build_does_not_serve_the_upserts_for_an_abandoned_build_of_another_model(
    cluster, stop_worker, outcome
):
    client = abandon_first_build(cluster, stop_worker, outcome, outcome)
    # Most upserts are of the new model, but not the first ones.
    for model in (1, 3):
        client.upsert(outcome, IDS[:100], embed(model, IDS[:100]), model_tag=f"v{min(model, 2)}")
    if outcome == "cancelled":
        cluster.run("cancel", outcome, 2)
        cluster.start()
    options = {"model_tag": "v2", "as_of_revision": 0, "check": False}
    assert "lacks 140 rows" in build_export(cluster, outcome, IDS, embed(3, IDS), **options).stderr
    ids = np.concatenate([IDS[:100], WRITTEN_IDS])
    client.upsert(outcome, ids, embed(3, ids, edition=1), model_tag="v2")
    cluster.run("publish", outcome, 3)
    assert_vectors(client, outcome, ids, embed(3, ids, edition=1), model_tag="v2")


@pytest.mark.parametrize("has_later_write", [False, True])
def test_replay_does_not_serve_the_upserts_for_an_abandoned_build_from_before_the_export(
    cluster, stop_worker, has_later_write
):
    index = f"replayed{has_later_write:d}"
    client = abandon_first_build(cluster, stop_worker, index, "failed")
    revision = client.get_revision(index)
    if has_later_write:
        client.delete(index, [0])
    build_export(cluster, index, IDS, embed(3, IDS), model_tag="v2", as_of_revision=revision)
    build_export(cluster, index, IDS, embed(3, IDS), model_tag="v2")
    assert_vectors(client, index, IDS[1:], embed(3, IDS[1:]), model_tag="v2")


@pytest.mark.parametrize("metric", ["l2", "cosine"])
def test_repeated_build_keeps_the_upserts_for_its_failed_attempt(cluster, stop_worker, metric):
    index = f"repeated_{metric}"
    client = abandon_first_build(cluster, stop_worker, index, "failed")
    options = {"model_tag": "v2", "as_of_revision": 0, "metric": metric}
    build_export(cluster, index, IDS, embed(2, IDS), **options)
    assert client.get(index, WRITTEN_IDS, model_tag="v2", timeout=60).found.all()


def test_tag_without_a_version_can_be_deleted(cluster, stop_worker):
    client = abandon_first_build(cluster, stop_worker, "reset", "failed")
    options = {"model_tag": "v2", "delete_versions": True}
    cluster.run("unpublish", "reset", **options)
    with pytest.raises(flashvec.FailedPreconditionError, match='not serve model_tag "v2"'):
        client.upsert("reset", [7], embed(2, [7]), model_tag="v2")
    assert "NOT_FOUND" in cluster.run_failing("unpublish", "reset", **options)


@pytest.mark.parametrize("outcome", ["stored", "cancelled"])
def test_stored_version_does_not_serve_the_upserts_during_the_build_of_a_later_model(
    cluster, stop_worker, outcome
):
    index = f"during_{outcome}"
    client = build_unpublished_tag(cluster, index, delete_versions=False)
    stop_worker()
    options = {"model_tag": "v2", "as_of_revision": client.get_revision(index), "detach": True}
    build_export(cluster, index, IDS, embed(3, IDS), no_publish=True, **options)
    client.upsert(index, [7], embed(3, [7]), model_tag="v2")
    if outcome == "cancelled":
        cluster.run("cancel", index, 3)
    cluster.start()
    if outcome == "stored":
        cluster.run("attach", index, 3)
    client.upsert(index, [8], embed(3, [8]), model_tag="v2")
    if outcome == "stored":
        cluster.run("publish", index, 3)
        assert_vectors(client, index, [7, 8], embed(3, [7, 8]), model_tag="v2")
        cluster.run("unpublish", index, model_tag="v2")
    assert "go to a later build" in cluster.run_failing("publish", index, 2)
    cluster.run("publish", index, 2, allow_missing_upserts=True)
    assert_vectors(client, index, [7, 8], embed(2, [7, 8]), model_tag="v2")


def test_build_of_the_stored_model_has_the_upserts_from_before_and_during_it(cluster, stop_worker):
    client = build_unpublished_tag(cluster, "joined", delete_versions=False)
    stop_worker()
    options = {"model_tag": "v2", "as_of_revision": 0}
    build_export(cluster, "joined", IDS, embed(2, IDS), detach=True, **options)
    ids = [7, 8, *WRITTEN_IDS]
    vectors = embed(2, ids, edition=1)
    client.upsert("joined", ids[:1], vectors[:1], model_tag="v2")
    cluster.start()
    cluster.run("attach", "joined", 3)
    client.upsert("joined", ids[1:2], vectors[1:2], model_tag="v2")
    assert_vectors(client, "joined", ids, vectors, model_tag="v2")
    assert "lacks 1 rows, such as id 7," in cluster.run_failing("publish", "joined", 2)
    cluster.run("rebuild", "joined", model_tag="v2")
    build_export(cluster, "joined", IDS, embed(2, IDS), **options)
    assert_vectors(client, "joined", ids, vectors, model_tag="v2")


def test_versions_with_the_same_lists_each_get_their_own_upserts(cluster, stop_worker):
    build_export(cluster, "same", IDS, embed(1, IDS), model_tag="v1")
    options = {"model_tag": "v2", "no_publish": True}
    build_export(cluster, "same", IDS, embed(2, IDS), **options)
    stop_worker()
    build_export(cluster, "same", IDS, embed(2, IDS), detach=True, **options)
    client, new_ids = cluster.connect(), [ROW_COUNT + 100]
    client.upsert("same", new_ids, embed(2, new_ids), model_tag="v2")
    cluster.start()
    cluster.run("attach", "same", 3)
    cluster.run("load", "same", 2)
    cluster.run("publish", "same", 3)
    assert_vectors(client, "same", new_ids, embed(2, new_ids), model_tag="v2")


@pytest.mark.xfail(
    reason="nothing shows the model of an insert for a cancelled build",
    raises=AssertionError,
    strict=True,
)
def test_build_keeps_the_inserts_for_a_cancelled_build_of_its_model(cluster, stop_worker):
    build_export(cluster, "returned", IDS, embed(1, IDS), model_tag="v1")
    build_export(cluster, "returned", IDS, embed(2, IDS), model_tag="v2", no_publish=True)
    stop_worker()
    build_export(cluster, "returned", IDS, embed(2, IDS), model_tag="v2", detach=True)
    cluster.run("cancel", "returned", 3)
    cluster.start()
    client, new_ids = cluster.connect(), [ROW_COUNT + 100]
    for model in (1, 2):
        client.upsert("returned", new_ids, embed(model, new_ids), model_tag=f"v{model}")
    options = {"model_tag": "v2", "as_of_revision": 0, "check": False}
    assert "lacks" not in build_export(cluster, "returned", IDS, embed(2, IDS), **options).stderr


def test_overlapping_builds_of_a_new_tag_do_not_share_later_upserts(cluster, stop_worker):
    build_export(cluster, "overlap", IDS, embed(1, IDS), model_tag="v1")
    stop_worker()
    for model in (2, 3):
        path = cluster.directory / f"overlap-{model}.parquet"
        pq.write_table(pa.table({"id": IDS, "embedding": list(embed(model, IDS))}), path)
        options = {"metric": "l2", "k_range": "10:100", "encoding": "raw", "detach": True}
        cluster.run("build", "overlap", input=path, model_tag="v2", no_publish=True, **options)
    cluster.start()
    for version in (2, 3):
        cluster.run("attach", "overlap", version)
    cluster.run("publish", "overlap", 2)
    client = cluster.connect()
    client.upsert("overlap", [7], embed(2, [7]), model_tag="v2")
    assert "lacks 1 rows" in cluster.run_failing("publish", "overlap", 3, allow_space_change=True)
    cluster.run("publish", "overlap", 3, allow_space_change=True, allow_missing_upserts=True)
    assert_vectors(client, "overlap", [7], embed(3, [7]), model_tag="v2")


def test_build_does_not_serve_the_inserts_of_another_model_beside_matching_upserts(
    cluster, stop_worker
):
    client = abandon_first_build(cluster, stop_worker, "inserts", "failed")
    new_ids = [ROW_COUNT + 100]
    client.upsert("inserts", new_ids, embed(3, new_ids), model_tag="v2")
    options = {"model_tag": "v2", "as_of_revision": 0, "check": False}
    build = build_export(cluster, "inserts", IDS, embed(2, IDS), **options)
    assert "lacks 41 rows" in build.stderr
    cluster.run("publish", "inserts", 3, allow_missing_upserts=True)
    assert not client.get("inserts", new_ids, model_tag="v2", timeout=60).found.any()


def test_added_attribute_is_writable_during_its_build_and_not_erased(cluster, stop_worker):
    vectors = embed(1, IDS)
    build_export(cluster, "colors", IDS, vectors, {"price": IDS})
    client = cluster.connect()
    client.upsert("colors", [0], vectors[:1], {"price": [5]})
    stop_worker()
    attributes = {"price": IDS, "color": ["red"] * ROW_COUNT}
    build_export(cluster, "colors", IDS, vectors, attributes, detach=True)
    client.upsert("colors", [1], vectors[1:2], {"price": [5], "color": ["blue"]})
    client.upsert("colors", [2, 3], vectors[2:4], {"price": [5, 5]})
    cluster.start()
    assert "version 2 lacks 2 rows, such as id 2," in cluster.run_failing("attach", "colors", 2)

    with pytest.raises(flashvec.InvalidArgumentError, match="attribute 'color'"):
        client.update("colors", [2], {"color": [7]})
    path = cluster.directory / "rows.parquet"
    pq.write_table(pa.table({"id": [2, 3], "color": ["green", None]}), path)
    cluster.run("update", "colors", input=path)
    cluster.run("publish", "colors", 2)
    rows = client.get("colors", IDS[:5], timeout=60)
    assert rows.attributes["color"].tolist() == ["red", "blue", "green", None, "red"]


def test_stored_version_of_a_new_tag_accepts_its_own_attribute_types(cluster):
    build_export(cluster, "typed", IDS, embed(1, IDS), {"price": IDS}, model_tag="v1")
    options = {"model_tag": "v2", "no_publish": True}
    build_export(cluster, "typed", IDS, embed(2, IDS), {"price": IDS + 0.5}, **options)
    client = cluster.connect()

    def try_upsert():
        try:
            return client.upsert("typed", [7], embed(2, [7]), {"price": [3.5]}, model_tag="v2")
        except flashvec.InvalidArgumentError:
            return False

    # Nodes learn of a stored version asynchronously.
    wait_until(try_upsert)
    cluster.run("publish", "typed", 2)
    assert client.get("typed", [7], model_tag="v2", timeout=60).attributes["price"][0] == 3.5


def test_upsert_changes_only_the_given_attributes_of_other_tags(cluster):
    for model in (1, 2):
        attributes = {"price": IDS, "stock": IDS}
        build_export(cluster, "shop", IDS, embed(model, IDS), attributes, model_tag=f"v{model}")
    client = cluster.connect()
    client.upsert("shop", [5], embed(2, [5]), model_tag="v2")
    client.upsert("shop", [6], embed(2, [6]), {"price": [None]}, model_tag="v2")
    for _ in range(2):
        old, new = (client.get("shop", [5, 6], model_tag=tag, timeout=60) for tag in ("v1", "v2"))
        assert old.attributes["price"].tolist() == [5, None]
        assert old.attributes["stock"].tolist() == [5, 6]
        assert new.attributes["stock"].tolist() == [None, None]
        cluster.run("rebuild", "shop", model_tag="v1")


@pytest.mark.parametrize("is_compacted", [False, True])
def test_build_keeps_a_row_that_another_tag_has_created_again_only_if_its_tag_serves_it(
    cluster, is_compacted
):
    index = f"recreated{is_compacted:d}"
    build_export(cluster, index, IDS, embed(2, IDS), model_tag="v2")
    client = cluster.connect()

    def recreate_row(row_id):
        client.delete(index, [row_id])
        client.upsert(index, [row_id], embed(2, [row_id], edition=1), model_tag="v2")

    # Only the exports have the vector of this row for the later tag.
    recreate_row(6)
    options = {"model_tag": "v1", "check": False}
    assert "lacks 1 rows" in build_export(cluster, index, IDS, embed(1, IDS), **options).stderr
    cluster.run("publish", index, 2, allow_missing_upserts=True)
    recreate_row(7)
    if is_compacted:
        cluster.run("rebuild", index, model_tag="v1")
    for _ in range(2):
        # The export may or may not precede the delete.
        error = build_export(cluster, index, IDS, embed(1, IDS), **options).stderr
        assert "lacks 1 rows of its export, such as id 7," in error
        version = re.search(r"version (\d+) lacks", error)[1]
        cluster.run("publish", index, version, allow_missing_upserts=True)
        assert client.get(index, [6, 7], model_tag="v1", timeout=60).found.tolist() == [True, False]
    # An export without the row is complete, and a later upsert completes one with it.
    ids = np.delete(IDS, 7)
    build_export(cluster, index, ids, embed(1, ids), model_tag="v1")
    build_export(cluster, index, IDS, embed(1, IDS), model_tag="v1", no_publish=True)
    client.upsert(index, [7], embed(1, [7]), model_tag="v1")
    cluster.run("publish", index, int(version) + 2)
    assert_vectors(client, index, [6, 7], embed(1, [6, 7]), model_tag="v1")


def test_rollback_of_one_tag_does_not_hold_the_canary_job_of_another(cluster, tmp_path):
    for _ in range(2):
        build_export(cluster, "held", IDS, embed(1, IDS), model_tag="v1")
    cluster.run("rollback", "held", model_tag="v1")
    np.save(tmp_path / "queries.npy", embed(2, IDS[:100] + ROW_COUNT))
    options = {"model_tag": "v2", "canary_queries": tmp_path / "queries.npy"}
    assert "is published" in build_export(cluster, "held", IDS, embed(2, IDS), **options).stdout


@pytest.mark.xfail(
    reason="upserts before the export do not count as pairs", raises=AssertionError, strict=True
)
def test_export_may_begin_between_the_two_upserts_of_a_row(cluster):
    build_export(cluster, "paired", IDS, embed(1, IDS), model_tag="v1")
    build_export(cluster, "paired", IDS, embed(2, IDS), model_tag="v2", no_publish=True)
    client = cluster.connect()
    revision = client.upsert("paired", IDS[:20], embed(2, IDS[:20]), model_tag="v2")
    client.upsert("paired", IDS[:23], embed(1, IDS[:23]), model_tag="v1")
    options = {"model_tag": "v2", "as_of_revision": revision, "check": False}
    build = build_export(cluster, "paired", IDS, embed(2, IDS), **options)
    assert "lacks 3 rows, such as id 20," in build.stderr


def test_version_from_before_the_upserts_of_its_tag_is_refused_once_the_tag_is_served(cluster):
    build_export(cluster, "older", IDS, embed(1, IDS), model_tag="v1")
    build_export(cluster, "older", IDS, embed(2, IDS), model_tag="v2", no_publish=True)
    ids = np.arange(ROW_COUNT + 20)
    revision = cluster.connect().upsert("older", ids[-20:], embed(1, ids[-20:]), model_tag="v1")
    build_export(cluster, "older", ids, embed(2, ids), model_tag="v2", as_of_revision=revision)
    assert "lacks 20 rows" in cluster.run_failing("publish", "older", 2)


def upsert_rows_for_only_the_old_tag(cluster, index, was_served=False):
    """Version 2 of the tag v2 lacks 20 rows. Returns the ids of all rows, and the revision."""
    build_export(cluster, index, IDS, embed(1, IDS), model_tag="v1")
    build_export(cluster, index, IDS, embed(2, IDS), model_tag="v2", no_publish=not was_served)
    if was_served:
        cluster.run("unpublish", index, model_tag="v2")
    ids = np.arange(ROW_COUNT + 20)
    return ids, cluster.connect().upsert(index, ids[-20:], embed(1, ids[-20:]), model_tag="v1")


@pytest.mark.parametrize("delete_versions", [False, True])
def test_version_from_before_the_upserts_of_its_tag_is_refused_after_the_migration(
    cluster, delete_versions
):
    index = f"migrated{delete_versions:d}"
    ids, revision = upsert_rows_for_only_the_old_tag(cluster, index)
    build_export(cluster, index, ids, embed(2, ids), model_tag="v2", as_of_revision=revision)
    cluster.run("set-default", index, model_tag="v2")
    cluster.run("unpublish", index, model_tag="v1", delete_versions=delete_versions)
    assert "lacks 20 rows" in cluster.run_failing("publish", index, 2)
    cluster.connect().upsert(index, ids[-20:], embed(2, ids[-20:]), model_tag="v2")
    cluster.run("publish", index, 2)


def test_deleted_tag_is_counted_after_the_version_numbers_have_advanced(start_cluster):
    settings = {"controller.garbage_collection_interval_s": 1}
    cluster = start_cluster(nodes=1, workers=1, settings=settings)
    ids, revision = upsert_rows_for_only_the_old_tag(cluster, "items")
    options = {"model_tag": "v2", "as_of_revision": revision}
    build_export(cluster, "items", ids, embed(2, ids), **options)
    cluster.run("unpublish", "items", model_tag="v1", delete_versions=True)
    cluster.run("adopt-store")
    build_export(cluster, "items", ids, embed(2, ids), **options)
    assert "lacks 20 rows" in cluster.run_failing("publish", "items", 2)


def test_export_without_a_revision_needs_the_served_rows_of_another_tag(cluster):
    index = "unstated"
    ids, revision = upsert_rows_for_only_the_old_tag(cluster, index)
    build_export(cluster, index, ids, embed(2, ids), model_tag="v2", as_of_revision=revision)
    client = cluster.connect()
    # The served version lacks this row too.
    client.upsert(index, [1500], embed(1, [1500]), model_tag="v1")
    client.delete(index, ids[-5:])
    build = build_export(cluster, index, IDS, embed(2, IDS), model_tag="v2", check=False)
    assert "version 4 lacks 15 rows of the served version, such as id 1000," in build.stderr
    client.delete(index, ids[-10:-5])
    client.upsert(index, ids[-20:-10], embed(2, ids[-20:-10]), model_tag="v2")
    cluster.run("publish", index, 4)


def upsert_rows_for_both_tags(cluster, index):
    """Serves v1 and v2. Returns the revision between the upserts of WRITTEN_IDS for them."""
    for model in (1, 2):
        build_export(cluster, index, IDS, embed(model, IDS), model_tag=f"v{model}")
    client = cluster.connect()
    revision = client.upsert(index, WRITTEN_IDS, embed(1, WRITTEN_IDS), model_tag="v1")
    client.upsert(index, WRITTEN_IDS, embed(2, WRITTEN_IDS), model_tag="v2")
    return revision


def test_export_of_a_served_tag_may_begin_between_the_two_upserts_of_a_row(cluster):
    index, ids, client = "split", np.arange(ROW_COUNT + 20), cluster.connect()
    revision = upsert_rows_for_both_tags(cluster, index)
    build_export(cluster, index, ids, embed(1, ids), model_tag="v1", as_of_revision=revision)
    # Version 3 has only the older vectors of these rows.
    revision = client.upsert(index, ids[-3:], embed(2, ids[-3:], edition=1), model_tag="v2")
    build_export(cluster, index, ids, embed(1, ids), model_tag="v1", as_of_revision=revision)
    assert "lacks 3 rows" in cluster.run_failing("publish", index, 3)
    client.upsert(index, ids[-3:], embed(1, ids[-3:], edition=1), model_tag="v1")
    cluster.run("publish", index, 3)


@pytest.mark.xfail(
    reason="the id index does not show the age of a vector", raises=AssertionError, strict=True
)
def test_export_without_a_revision_needs_the_served_vectors_of_another_tag(cluster):
    index, client = "outdated", cluster.connect()
    for model in (1, 2):
        build_export(cluster, index, IDS, embed(model, IDS), model_tag=f"v{model}")
    revision = client.upsert(index, IDS[:20], embed(1, IDS[:20], edition=1), model_tag="v1")
    vectors = np.concatenate([embed(2, IDS[:20], edition=1), embed(2, IDS[20:])])
    build_export(cluster, index, IDS, vectors, model_tag="v2", as_of_revision=revision)
    build_export(cluster, index, IDS, embed(2, IDS), model_tag="v2", check=False)
    assert_vectors(client, index, IDS[:20], vectors[:20], model_tag="v2")


def test_complete_version_is_published_after_another_tag_is_deleted(cluster):
    upsert_rows_for_both_tags(cluster, "abandoned")
    cluster.run("unpublish", "abandoned", model_tag="v2", delete_versions=True)
    cluster.run("unpublish", "abandoned", model_tag="v1")
    cluster.run("publish", "abandoned", 1)


def test_build_keeps_a_recreated_row_that_its_tag_serves_despite_an_earlier_upsert(cluster):
    index, ids, client = "restored", np.arange(ROW_COUNT + 20), cluster.connect()
    upsert_rows_for_both_tags(cluster, index)
    client.delete(index, WRITTEN_IDS)
    revision = client.upsert(index, WRITTEN_IDS, embed(1, WRITTEN_IDS), model_tag="v1")
    vectors = embed(2, ids, edition=1)
    build_export(cluster, index, ids, vectors, model_tag="v2", as_of_revision=revision)
    build_export(cluster, index, ids, vectors, model_tag="v2")
    assert_vectors(client, index, WRITTEN_IDS, vectors[WRITTEN_IDS], model_tag="v2")


def test_first_version_of_a_tag_counts_the_upserts_of_an_unpublished_tag(cluster):
    upsert_rows_for_only_the_old_tag(cluster, "retired")
    cluster.run("unpublish", "retired", model_tag="v1")
    assert "lacks 20 rows" in cluster.run_failing("publish", "retired", 2)


def test_served_version_or_later_build_from_before_the_upserts_of_its_tag_is_refused(cluster):
    ids, revision = upsert_rows_for_only_the_old_tag(cluster, "again", was_served=True)
    build_export(cluster, "again", ids, embed(2, ids), model_tag="v2", as_of_revision=revision)
    # The served version lacks this row too.
    cluster.connect().upsert("again", [1500], embed(1, [1500]), model_tag="v1")
    assert "lacks 20 rows" in cluster.run_failing("publish", "again", 2)
    options = {"model_tag": "v2", "as_of_revision": 0, "check": False}
    assert "lacks 20 rows" in build_export(cluster, "again", IDS, embed(2, IDS), **options).stderr
    build_export(cluster, "again", ids, embed(2, ids), model_tag="v2")
    cluster.run("rollback", "again", model_tag="v2")


def test_older_version_is_refused_if_the_upserts_of_another_tag_are_trimmed(start_cluster):
    settings = {"controller.garbage_collection_interval_s": 1, "controller.write_retention_s": 1}
    cluster = start_cluster(nodes=1, workers=1, settings=settings)
    build_export(cluster, "items", IDS, embed(1, IDS), model_tag="v1")
    ids = np.arange(ROW_COUNT + 20)
    revision = cluster.connect().upsert("items", ids[-20:], embed(1, ids[-20:]), model_tag="v1")
    options = {"model_tag": "v2", "as_of_revision": 0, "allow_missing_upserts": True}
    build_export(cluster, "items", IDS, embed(2, IDS), **options)
    for _ in range(2):
        build_export(cluster, "items", ids, embed(2, ids), model_tag="v2", as_of_revision=revision)
    cluster.run("unpublish", "items", model_tag="v1", delete_versions=True)
    admin = cluster.connect_admin()
    wait_until(lambda: admin.get_index("items").trimmed_revision == revision)
    assert "without the trimmed writes" in cluster.run_failing("publish", "items", 2)


def test_backfill_before_the_export_hides_no_later_upsert(cluster):
    build_export(cluster, "backfill", IDS, embed(1, IDS), model_tag="v1")
    build_export(cluster, "backfill", IDS, embed(2, IDS), model_tag="v2", no_publish=True)
    client = cluster.connect()
    revision = client.upsert("backfill", IDS[:20], embed(2, IDS[:20]), model_tag="v2")
    client.upsert("backfill", IDS[:20], embed(1, IDS[:20], edition=1), model_tag="v1")
    options = {"model_tag": "v2", "as_of_revision": revision, "check": False}
    build = build_export(cluster, "backfill", IDS, embed(2, IDS), **options)
    assert "lacks 20 rows" in build.stderr


def test_upserts_from_before_a_model_existed_hide_no_row_that_an_unpublished_tag_lacks(cluster):
    build_export(cluster, "undone", IDS, embed(1, IDS), model_tag="v1")
    client = cluster.connect()
    revision = client.upsert("undone", IDS[:20], embed(1, IDS[:20]))
    build_export(cluster, "undone", IDS, embed(2, IDS), model_tag="v2", as_of_revision=revision)
    cluster.run("set-default", "undone", model_tag="v2")
    cluster.run("unpublish", "undone", model_tag="v1")
    client.upsert("undone", IDS[:20], embed(2, IDS[:20], edition=1))
    assert "lacks 20 rows" in cluster.run("publish", "undone", 1, check=False).stderr


@pytest.mark.parametrize("older_revision", [0, None])
def test_older_export_needs_the_rows_upserted_for_the_former_space(cluster, older_revision):
    index = f"former_space_{older_revision}".lower()
    build_export(cluster, index, IDS, embed(1, IDS))
    client, all_ids = cluster.connect(), np.union1d(IDS, WRITTEN_IDS)
    new_ids = all_ids[ROW_COUNT:]
    revision = client.upsert(index, new_ids, embed(1, new_ids))
    options = {"as_of_revision": revision, "allow_space_change": True}
    build_export(cluster, index, all_ids, embed(2, all_ids), **options)

    options = {"as_of_revision": older_revision, "check": False}
    assert "lacks 20 rows" in build_export(cluster, index, IDS, embed(2, IDS), **options).stderr
    assert_vectors(client, index, new_ids, embed(2, new_ids))
    for as_of_revision in (revision, None):
        build_export(cluster, index, all_ids, embed(2, all_ids), as_of_revision=as_of_revision)


@pytest.mark.xfail(
    reason="the upsert belongs to a space without the attribute", raises=AssertionError, strict=True
)
def test_omitted_attribute_is_erased_in_another_space_of_the_same_tag(cluster):
    index = "omitted_in_space"
    build_export(cluster, index, IDS, embed(1, IDS), {"price": IDS})
    options = {"allow_space_change": True, "allow_schema_change": True, "attribute_columns": ""}
    build_export(cluster, index, IDS, embed(2, IDS), **options)
    client = cluster.connect()
    client.upsert(index, [5], embed(2, [5], edition=1))
    cluster.run("rollback", index, allow_missing_upserts=True)
    assert client.get(index, [5], timeout=60).attributes["price"].tolist() == [None]
