"""A build keeps what the callers of the served version depend on, unless told otherwise."""

import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import flashvec
from harness import generate_dataset

ROW_COUNT = 2000
OPTIONS = {
    "metric": "cosine",
    "k_range": "10:20",
    "recall_target": 0.8,
    "recall_quantile": 0.5,
    "max_excluded_ids": 5,
    "encoding": "raw",
    "id_column": "item",
    "attribute_columns": "size,color",
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=1, workers=2)


@pytest.fixture(scope="module")
def vectors(tmp_path_factory):
    return generate_dataset(tmp_path_factory.mktemp("dataset"), ROW_COUNT, dimension=16).base


@pytest.fixture
def write_export(vectors, tmp_path):
    def write_rows(first_id=1, convert_size=int):
        path = tmp_path / "items.jsonl"
        rows = (
            {"item": first_id + i, "embedding": row, "size": convert_size(i % 2), "color": "red"}
            for i, row in enumerate(vectors.tolist())
        )
        path.write_text("\n".join(map(json.dumps, rows)))
        return path

    return write_rows


def get_schema(summary):
    names = ("metric", "min_k", "max_k", "max_excluded_ids", "attributes", "model_tag")
    recall_names = ("target", "quantile", "has_raw_lists")
    return [summary[name] for name in names] + [summary["recall"][name] for name in recall_names]


def test_omitted_options_follow_the_served_version(cluster, write_export, vectors):
    path = write_export()
    first = cluster.run_json("build", "follows", input=path, model_tag="v1", **OPTIONS)["summary"]
    second = cluster.run_json("build", "follows", input=path)["summary"]
    assert get_schema(second) == get_schema(first)
    assert cluster.connect_admin().build("follows", path).version == 3
    third = cluster.get_versions_by_state("follows")["serving"]["summary"]
    assert get_schema(third) == get_schema(first)
    result = cluster.connect().search("follows", vectors[1], 10, filter={"size": 1}, timeout=60)
    assert (result.version, result.ids[0]) == (3, 2)


@pytest.mark.parametrize("suffix", ["jsonl", "parquet"])
def test_id_and_embedding_columns_are_inherited_while_the_input_has_them(
    cluster, vectors, tmp_path, suffix
):
    def build_and_find_first_row(columns, **options):
        table, path = pa.table(columns), tmp_path / f"items.{suffix}"
        if suffix == "parquet":
            pq.write_table(table, path)
        else:
            path.write_text("\n".join(map(json.dumps, table.to_pylist())))
        cluster.build(suffix, path, k_range="1:1", encoding="raw", **options)
        return cluster.connect().search(suffix, vectors[0], 1, timeout=60).ids[0]

    ids = range(7, 7 + ROW_COUNT)
    columns = {
        "id": ids[::-1],
        "embedding": list(vectors[::-1]),
        "item": ids,
        "tower": list(vectors),
    }
    assert build_and_find_first_row(columns, id_column="item", embedding_column="tower") == 7
    assert build_and_find_first_row(columns | {"id": range(ROW_COUNT)}) == 7
    assert build_and_find_first_row({"id": ids, "embedding": list(vectors)}) == 7


def test_incompatible_options_are_refused_before_the_build_starts(cluster, write_export):
    path = write_export()
    cluster.run("build", "options", input=path, **OPTIONS)
    for options, message in (
        ({"metric": "l2"}, "--metric is l2 instead of cosine"),
        ({"k_range": "10:15"}, "--k-range is 10:15 instead of 10:20"),
        ({"k_range": "15:30"}, "--k-range is 15:30"),
        ({"max_excluded_ids": 0}, "--max-excluded-ids is 0 instead of 5"),
        ({"recall_target": 0.7}, "--recall-target is 0.7 instead of 0.8"),
        ({"recall_quantile": 0}, "--recall-quantile is 0 instead of 0.5"),
        ({"attribute_columns": "size"}, "attribute 'color' is missing"),
        ({"attribute_columns": ""}, "attribute 'size' is missing"),
    ):
        error = cluster.run_failing("build", "options", input=path, **options)
        assert message in error
        assert "--allow-schema-change" in error
    admin = cluster.connect_admin()
    with pytest.raises(flashvec.FailedPreconditionError, match="'size' is missing"):
        admin.build("options", path, attribute_columns=[])

    assert cluster.run_json("build", "options", input=path, k_range="5:30")["version"] == 2
    assert "--k-range" in cluster.run_failing("publish", "options", 1)
    admin.build("options", path, attribute_columns=[], allow_schema_change=True)
    assert not cluster.get_versions_by_state("options")["serving"]["summary"]["attributes"]
    assert admin.rollback("options").default_version == 2


@pytest.mark.parametrize(
    ("index", "export_options", "options", "message"),
    [
        ("type", {"convert_size": str}, {}, "attribute 'size' is string instead of integer"),
        ("sign", {"first_id": -ROW_COUNT}, {}, "the id type is int64 instead of uint64"),
        ("rows", {}, {"row_index_ids": True}, "the ids are row indices"),
    ],
)
def test_incompatible_input_is_refused_on_every_path(
    cluster, write_export, index, export_options, options, message
):
    cluster.run("build", index, input=write_export(), **OPTIONS)
    options = options | {"input": write_export(**export_options)}
    assert message in cluster.run_failing("build", index, **options)
    assert "train" not in [
        stage.name for stage in cluster.connect_admin().list_builds(index)[-1].stages
    ]
    version = cluster.run_json("build", index, no_publish=True, **options)["version"]
    assert message in cluster.run_failing("publish", index, version)
    cluster.run("load", index, version)
    assert message in cluster.run_failing("publish", index, version)
    info = cluster.run_json("publish", index, version, allow_schema_change=True)
    assert info["default_version"] == version


def test_ids_stay_signed_when_the_last_negative_one_is_removed(cluster, write_export):
    cluster.run("build", "signed", input=write_export(first_id=-ROW_COUNT), **OPTIONS)
    assert cluster.run_json("build", "signed", input=write_export())["summary"]["has_signed_ids"]
    assert "uint64" in cluster.run_failing("build", "signed", input=write_export(first_id=2**63))


def test_build_is_compared_with_the_version_that_is_served_when_it_ends(cluster, write_export):
    path = write_export()
    for name in ("worker0", "worker1"):
        cluster.pause(name)
    for metric in ("cosine", "l2"):
        options = OPTIONS | {"metric": metric, "allow_space_change": True}
        cluster.run("build", "concurrent", input=path, detach=True, **options)
    for name in ("worker0", "worker1"):
        cluster.resume(name)
    assert "--metric is l2" in cluster.run_failing("attach", "concurrent", 2)


def test_default_tag_with_another_schema_needs_the_option(cluster, write_export):
    path = write_export()
    cluster.run("build", "tags", input=path, model_tag="old", **OPTIONS)
    cluster.run("build", "tags", input=path, model_tag="new", **OPTIONS | {"metric": "l2"})
    assert "--metric is l2" in cluster.run_failing("set-default", "tags", model_tag="new")
    info = cluster.run_json("set-default", "tags", model_tag="new", allow_schema_change=True)
    assert info["default_version"] == 2
