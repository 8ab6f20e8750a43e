"""Changes of the embedding model: what is refused, and how model tags carry them."""

import time

import numpy as np
import pytest

import flashvec
from harness import generate_dataset, read_matrix, write_matrix

ROW_COUNT = 3000
OPTIONS = {"k_range": "50:50", "recall_target": 0.8, "encoding": "raw"}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=1, workers=2)


@pytest.fixture(scope="module")
def old_model(tmp_path_factory):
    return generate_dataset(tmp_path_factory.mktemp("old"), ROW_COUNT, query_count=5)


@pytest.fixture(scope="module")
def new_model(tmp_path_factory):
    return generate_dataset(
        tmp_path_factory.mktemp("new"), ROW_COUNT, query_count=5, rotation_seed=1
    )


@pytest.fixture
def index(request):
    return f"items{request.function.__code__.co_firstlineno}"


def build_version(cluster, index, path, metric="l2", **options):
    return cluster.build(index, path, metric, **OPTIONS, **options)["version"]


def get_build_error(cluster, index, path, metric="l2", **options):
    return cluster.run_failing("build", index, input=path, metric=metric, **OPTIONS, **options)


def get_answering_version(cluster, index, model, **options):
    (version,) = {row["version"] for row in cluster.search(index, model.query_path, 50, **options)}
    return version


def test_inner_product_needs_real_queries(cluster, index, old_model):
    assert "--queries" in get_build_error(cluster, index, old_model.base_path, "ip")
    error = get_build_error(cluster, index, old_model.base_path, "ip", queries=old_model.query_path)
    assert "query.fbin has fewer than" in error
    build_version(cluster, index, old_model.base_path, "ip", queries=old_model.base_path)


def test_query_file_of_another_model_is_refused(cluster, index, old_model, new_model):
    arguments = (cluster, index, new_model.base_path, "ip")
    message = "not in the embedding space of the vectors"
    assert message in get_build_error(*arguments, queries=old_model.learn_path)
    build_version(*arguments, queries=new_model.learn_path)
    assert message in cluster.run_failing("recalibrate", index, queries=old_model.learn_path)
    cluster.run("recalibrate", index, queries=old_model.learn_path, allow_unrelated_queries=True)


def test_live_sample_is_used_only_in_its_own_space(cluster, index, old_model, new_model):
    build_version(cluster, index, old_model.base_path)
    client = cluster.connect()
    # A node samples at most one query in 5 ms.
    for query in read_matrix(old_model.learn_path)[:400]:
        client.search(index, query, k=50, timeout=60)
        time.sleep(0.006)

    for model in (old_model, new_model):
        recall = cluster.build(index, model.base_path, no_publish=True, **OPTIONS)["summary"][
            "recall"
        ]
        assert recall["is_verified_on_base_vectors_only"] == (model is new_model)
    options = {"allow_space_change": True, "allow_schema_change": True}
    error = get_build_error(cluster, index, new_model.base_path, "ip", **options)
    assert "live sample is from another embedding space" in error


def test_requests_that_name_the_serving_version_are_sampled(cluster, index, old_model):
    build_version(cluster, index, old_model.base_path)
    cluster.run("load", index, build_version(cluster, index, old_model.base_path, no_publish=True))
    client = cluster.connect()
    for version, is_sampled in ((2, False), (1, True)):
        for query in read_matrix(old_model.learn_path)[:400]:
            client.search(index, query, k=50, timeout=60, version=version)
            time.sleep(0.006)
        summary = cluster.build(index, old_model.base_path, no_publish=True, **OPTIONS)["summary"]
        assert summary["recall"]["is_verified_on_base_vectors_only"] != is_sampled


def test_another_dimension_needs_an_option(cluster, index, old_model, tmp_path):
    build_version(cluster, index, old_model.base_path)
    path = write_matrix(tmp_path / "narrow.fbin", np.array(old_model.base[:, :16]))
    assert "the dimension is 16 instead of 32" in get_build_error(cluster, index, path)
    version = build_version(cluster, index, path, no_publish=True)
    assert "--allow-space-change" in cluster.run_failing("publish", index, version)
    assert get_answering_version(cluster, index, old_model) == 1


def test_retrained_model_needs_an_option_but_drift_does_not(
    cluster, index, old_model, new_model, tmp_path
):
    ids_path, shuffled_ids_path = tmp_path / "ids.npy", tmp_path / "shuffled_ids.npy"
    order = np.random.default_rng(1).permutation(2 * ROW_COUNT)
    np.save(ids_path, np.arange(ROW_COUNT))
    np.save(shuffled_ids_path, order)
    build_version(cluster, index, old_model.base_path, ids=ids_path)
    error = get_build_error(cluster, index, new_model.base_path, ids=ids_path)
    assert "--model-tag" in error
    retrained_version = build_version(
        cluster, index, new_model.base_path, ids=ids_path, no_publish=True
    )

    drifted_rows = generate_dataset(tmp_path, 2 * ROW_COUNT, drift=0.3).base[order]
    path = write_matrix(tmp_path / "drifted.fbin", drifted_rows)
    drifted_version = build_version(cluster, index, path, ids=shuffled_ids_path)
    error = cluster.run_failing("publish", index, retrained_version, allow_shrink=True)
    assert f"embedding space of the served version {drifted_version}" in error
    cluster.connect_admin().publish(
        index, retrained_version, allow_shrink=True, allow_space_change=True
    )
    assert get_answering_version(cluster, index, new_model) == retrained_version


def test_partial_export_under_a_new_tag_needs_an_option(
    cluster, index, old_model, new_model, tmp_path
):
    build_version(cluster, index, old_model.base_path, model_tag="old")
    path = write_matrix(tmp_path / "half.fbin", new_model.base[: ROW_COUNT // 2])
    assert "--allow-shrink" in get_build_error(cluster, index, path, model_tag="new")
    version = build_version(cluster, index, path, model_tag="new", no_publish=True)
    assert "--allow-shrink" in cluster.run_failing("publish", index, version)
    cluster.run("publish", index, version, allow_shrink=True)


def test_new_tag_leaves_untagged_callers_alone_and_is_reversible(
    cluster, index, old_model, new_model
):
    build_version(cluster, index, old_model.base_path, model_tag="old")
    build_version(cluster, index, new_model.base_path, model_tag="new")
    assert get_answering_version(cluster, index, old_model) == 1
    assert get_answering_version(cluster, index, new_model, model_tag="new") == 2
    # A build without a tag is one of the default tag.
    assert "served version 1" in get_build_error(cluster, index, new_model.base_path)
    cluster.run("unpublish", index, model_tag="new")
    assert get_answering_version(cluster, index, old_model) == 1


def test_rollback_holds_only_its_own_tag(cluster, index, old_model, new_model):
    for _ in range(2):
        build_version(cluster, index, old_model.base_path, model_tag="old")
    cluster.run("rollback", index, model_tag="old")
    build_version(cluster, index, new_model.base_path, model_tag="new")
    cluster.run("release", index, model_tag="new")
    assert "holds" in get_build_error(cluster, index, old_model.base_path, model_tag="old")
    assert not cluster.connect_admin().release(index, "old").is_publication_held


def get_default_version(cluster, *arguments, **options):
    return cluster.run_json(*arguments, **options)["default_version"]


def test_unpublish_does_not_move_untagged_callers_to_another_space(
    cluster, index, old_model, new_model
):
    build_version(cluster, index, old_model.base_path, model_tag="old")
    build_version(cluster, index, new_model.base_path, model_tag="new")
    cluster.run("unpublish", index, model_tag="old")
    with pytest.raises(flashvec.FailedPreconditionError, match="set-default"):
        cluster.connect().search(index, old_model.queries[0], 50, timeout=60)
    cluster.run("publish", index, 1)
    assert get_answering_version(cluster, index, old_model) == 1

    cluster.run("unpublish", index, model_tag="old", delete_versions=True)
    assert "--allow-space-change" in get_build_error(cluster, index, new_model.base_path)
    assert get_default_version(cluster, "publish", index, 2, allow_space_change=True) == 0
    cluster.run("set-default", index, model_tag="new")
    assert get_answering_version(cluster, index, old_model) == 2


@pytest.mark.parametrize("old_tag", ["old", ""])
def test_only_set_default_moves_untagged_callers(cluster, index, old_model, new_model, old_tag):
    index += old_tag
    build_version(cluster, index, old_model.base_path, model_tag=old_tag or None)
    build_version(cluster, index, new_model.base_path, model_tag="new")
    admin = cluster.connect_admin()
    with pytest.raises(flashvec.FailedPreconditionError, match="does not serve"):
        admin.set_default(index, "other")
    assert admin.set_default(index, "new").default_model_tag == "new"
    version = build_version(cluster, index, old_model.base_path, model_tag=old_tag or None)
    assert get_answering_version(cluster, index, new_model) == 2

    admin.unpublish(index, "new")
    with pytest.raises(flashvec.FailedPreconditionError, match="set-default"):
        cluster.connect().search(index, new_model.queries[0], 50, timeout=60)
    cluster.run("set-default", index, model_tag=old_tag)
    assert get_answering_version(cluster, index, old_model) == version


def test_reused_tag_name_does_not_move_untagged_callers(cluster, index, old_model, new_model):
    for model_tag in ("blue", "green"):
        build_version(cluster, index, old_model.base_path, model_tag=model_tag)
    assert get_default_version(cluster, "unpublish", index, model_tag="blue") == 0
    assert "--allow-space-change" in get_build_error(
        cluster, index, new_model.base_path, model_tag="blue"
    )
    cluster.run("set-default", index, model_tag="green")
    build_version(cluster, index, new_model.base_path, model_tag="blue")
    assert get_answering_version(cluster, index, old_model) == 2


def test_untagged_callers_of_an_unpublished_index_return_only_to_their_space(
    cluster, index, old_model, new_model
):
    build_version(cluster, index, old_model.base_path)
    cluster.run("unpublish", index)
    assert "--allow-space-change" in get_build_error(cluster, index, new_model.base_path)
    build_version(cluster, index, new_model.base_path, model_tag="new")
    assert get_default_version(cluster, "versions", index) == 0
    version = build_version(cluster, index, old_model.base_path)
    assert get_answering_version(cluster, index, old_model) == version


def test_loaded_version_of_another_space_needs_an_option(cluster, index, old_model, new_model):
    build_version(cluster, index, old_model.base_path)
    build_version(cluster, index, new_model.base_path, allow_space_change=True)
    assert "--allow-space-change" in cluster.run_failing("publish", index, 1)
    cluster.run("rollback", index)
    assert "--allow-space-change" in cluster.run_failing("publish", index, 2)
    assert get_default_version(cluster, "publish", index, 2, allow_space_change=True) == 2
