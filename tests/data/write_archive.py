"""Writes the archive of the current stored format; tests/test_compatibility.py describes it.

PYTHONPATH=.:python:tests ./run exec python tests/data/write_archive.py OUTPUT.tar.xz
"""

import argparse
import base64
import datetime
import json
import shutil
import signal
import tarfile
import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from harness import Cluster, generate_dataset, read_matrix, wait_until, write_matrix

DIMENSION = 16
BUILD_OPTIONS = {"k_range": "10:200", "max_excluded_ids": 2000, "shards": 3, "list_bytes": 4096}
FILTERS = ({"price": 5}, {"in_stock": True}, {"price": {"$nin": [1, 50, 70]}})


def create_table(ids, vectors, attributes):
    return pa.table({"id": ids, "vector": list(vectors), **attributes})


def build_from_table(cluster, index, metric, table, queries_path, **options):
    path = cluster.directory / f"{index}.parquet"
    pq.write_table(table, path)
    columns = ",".join(table.column_names[2:])
    options |= BUILD_OPTIONS | {"attribute_columns": columns, "queries": queries_path}
    cluster.build(index, path, metric, **options)


def record_answers(client, index, queries, k, **options):
    results = client.search_batch(index, queries, k=k, timeout=60, **options)
    return [result.ids.tolist() for result in results]


def create_indexes_without_writes(cluster, random):
    dataset = generate_dataset(
        cluster.directory / "rows", 4000, dimension=DIMENSION, query_count=40
    )
    write_matrix(dataset.learn_path, read_matrix(dataset.learn_path)[:1000].copy())
    shutil.copy(dataset.query_path, cluster.directory / "queries.fbin")
    client, ids, answers = cluster.connect(), np.arange(4000), {"items": {}, "tagged": {}}

    def record_version(index, version):
        answers[index][version] = {
            k: record_answers(client, index, dataset.queries, k) for k in (10, 200)
        }

    attributes = {"price": random.integers(100, size=4000), "in_stock": random.random(4000) < 0.5}
    table = create_table(ids, dataset.base, attributes)
    build_from_table(cluster, "items", "ip", table, dataset.learn_path, selective_attribute="price")
    table = create_table(ids[:2000], dataset.base[:2000], {})
    options = {"model_tag": "v1", "allow_schema_change": True, "copies": 2}
    build_from_table(
        cluster, "tagged", "cosine", table, dataset.learn_path, encoding="raw", **options
    )
    denied_ids = {"items": ids[::13].tolist(), "tagged": ids[:2000:7].tolist()}
    for index, index_ids in denied_ids.items():
        cluster.connect_admin().deny_ids(index, index_ids)
    record_version("items", 1)
    record_version("tagged", 1)
    build_from_table(
        cluster, "tagged", "l2", table, dataset.learn_path, encoding="residual", **options
    )
    record_version("tagged", 2)
    filtered_answers = {
        json.dumps(conditions): record_answers(
            client, "items", dataset.queries, 10, filter=conditions
        )
        for conditions in FILTERS
    }
    return dataset, {
        "answers": answers,
        "filtered_answers": filtered_answers,
        "denied_ids": denied_ids,
    }


def generate_attributes(random, row_count):
    """Returns one column of each type. A tenth of the values are null."""
    numbers = random.integers(1000, size=row_count).tolist()
    start_time = datetime.datetime(2026, 1, 1)
    columns = {
        "count": numbers,
        "score": [number / 8 + 0.25 for number in numbers],
        "active": [number % 2 == 0 for number in numbers],
        "country": [f"c{number % 9}" for number in numbers],
        "day": [start_time.date() + datetime.timedelta(number) for number in numbers],
        "created": [start_time + datetime.timedelta(seconds=number) for number in numbers],
        "labels": [[f"l{label}" for label in range(number % 4)] for number in numbers],
        "stores": [list(range(number % 5, number % 7)) for number in numbers],
    }
    return {
        name: [None if random.random() < 0.1 else value for value in values]
        for name, values in columns.items()
    }


def create_index_with_writes(cluster, dataset, random):
    """Version 2 compacts the first half of the writes. The expected rows come from the calls."""
    client, rows, revisions = cluster.connect(), {}, {}

    def apply_columns(ids, columns):
        for row_index, row_id in enumerate(ids.tolist()):
            row = rows.setdefault(row_id, {"id": row_id})
            row.update({name: values[row_index] for name, values in columns.items()})

    def generate_rows(ids):
        vectors = dataset.base[random.choice(len(dataset.base), len(ids), replace=False)]
        # `get` returns float16 values exactly.
        vectors = (vectors * random.uniform(0.9, 1.1, vectors.shape)).astype("f2").astype("f4")
        attributes = generate_attributes(random, len(ids))
        apply_columns(ids, {"vector": vectors, **attributes})
        return vectors, attributes

    def write_rows(first_new_id):
        ids = np.r_[random.choice(list(rows), 100, replace=False), first_new_id + np.arange(100)]
        vectors, attributes = generate_rows(ids)
        client.upsert("written", ids, vectors, attributes=attributes)
        ids = random.choice(list(rows), 200, replace=False)
        attributes = generate_attributes(random, len(ids))
        apply_columns(ids, attributes)
        client.update("written", ids, attributes=attributes)
        ids = random.choice(list(rows), 100, replace=False)
        request_id = f"delete-{first_new_id}"
        revision = client.delete("written", ids, request_id=request_id)
        revisions[request_id] = {"ids": ids.tolist(), "revision": revision}
        for row_id in ids.tolist():
            del rows[row_id]

    ids = np.arange(-1000, 1000)
    table = create_table(ids, *generate_rows(ids))
    build_from_table(cluster, "written", "l2", table, dataset.learn_path, copies=2)
    write_rows(1000)
    cluster.run("rebuild", "written")
    write_rows(1100)
    expected_table = pa.Table.from_pylist([rows[row_id] for row_id in sorted(rows)], table.schema)
    pq.write_table(expected_table, cluster.directory / "written_rows.parquet")
    return revisions


def read_etcd_records(cluster):
    entries = json.loads(cluster.run_etcdctl("get", "--prefix", "", "-w", "json").stdout)["kvs"]
    return {
        base64.b64decode(entry["key"]).decode(): entry.get("value", "")
        for entry in entries
        if "lease" not in entry
    }


def write_archive(directory, output_path):
    random = np.random.default_rng(0)
    settings = {"controller.replicas": 2, "controller.shards_per_node": 1}
    options = {"nodes": 3, "drives_per_node": 2, "drive_size_mb": 16, "settings": settings}
    with Cluster(directory, **options) as cluster:
        dataset, documents = create_indexes_without_writes(cluster, random)
        documents["deletions"] = create_index_with_writes(cluster, dataset, random)
        wait_until(lambda: not list(directory.glob("store/builds/*/*/plan/draft-manifest-*")))
        for name in ("node0", "node1", "node2", "controller0"):
            cluster.kill(name, signal.SIGTERM)
        documents["etcd_records"] = read_etcd_records(cluster)
    for name, document in documents.items():
        (directory / f"{name}.json").write_text(json.dumps(document))
    patterns = ("*.json", "queries.fbin", "written_rows.parquet", "store")
    paths = [
        path
        for pattern in (*patterns, "node*/drive*", "node*/state")
        for path in directory.glob(pattern)
    ]
    with tarfile.open(output_path, "w:xz", preset=9) as archive:
        for path in sorted(paths):
            archive.add(path, path.relative_to(directory))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_path", type=Path)
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_archive(Path(temporary_directory), parser.parse_args().output_path)
