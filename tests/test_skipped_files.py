"""A file beside the input is skipped only if it has no rows of its own."""

import base64
import bz2
import gzip
import io
import json
import lzma
import zipfile
import zlib

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

VECTORS = np.random.default_rng(0).normal(size=(120, 8)).astype(np.float32)
ROWS = [{"id": row, "v": vector.tolist()} for row, vector in enumerate(VECTORS)]
OPTIONS = {"metric": "l2", "encoding": "raw", "k_range": "1:2"}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=1)


def encode_lines(rows):
    return "".join(json.dumps(row) + "\n" for row in rows).encode()


def encode_parquet(rows):
    pq.write_table(pa.Table.from_pylist(rows), output := io.BytesIO())
    return output.getvalue()


def encode_zip(members):
    with zipfile.ZipFile(output := io.BytesIO(), "w", zipfile.ZIP_DEFLATED) as archive:
        for name, content in members.items():
            archive.writestr(name, content)
    return output.getvalue()


def assert_refused(cluster, path):
    message = cluster.run_failing("build", "refused", input=path.parent, **OPTIONS)
    assert f"{path.name} looks like part" in message


def count_built_rows(cluster, directory):
    return cluster.build("items", directory, allow_shrink=True, **OPTIONS)["vector_count"]


COMPRESSORS = {
    "a.jsonl.bz2": bz2.compress,
    "a.jsonl.deflate": zlib.compress,
    "a.jsonl.lz4": lambda content: pa.compress(content, "lz4", asbytes=True),
    "a.jsonl.xz": lzma.compress,
    "a.jsonl.zip": lambda content: encode_zip({"a.jsonl": content}),
    "export-v1.2.zip": lambda content: encode_zip({"a.jsonl": content}),
    "a.xz": lambda content: lzma.compress(content, check=lzma.CHECK_CRC32),
    "export.zip": lambda content: encode_zip({"README.md": "Items", "out/a.jsonl": content}),
}


@pytest.mark.parametrize("name", COMPRESSORS)
def test_archive_is_skipped_only_beside_its_complete_copy(cluster, tmp_path, name):
    (tmp_path / name).write_bytes(COMPRESSORS[name](encode_lines(ROWS)))
    for rows in (ROWS[:100], ROWS[::-1]):
        (tmp_path / "a.jsonl").write_bytes(encode_lines(rows))
        assert_refused(cluster, tmp_path / name)
    (tmp_path / "a.jsonl").write_bytes(encode_lines(ROWS))
    assert count_built_rows(cluster, tmp_path) == len(ROWS)


def test_zip64_archive_is_skipped_only_if_all_parts_are_extracted(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(zipfile, "ZIP64_LIMIT", 100)
    parts = {"us.jsonl": encode_lines(ROWS[:60]), "de.jsonl": encode_lines(ROWS[60:])}
    (tmp_path / "export.zip").write_bytes(encode_zip(parts))
    (tmp_path / "data").mkdir()
    for name, content in parts.items():
        if name != "us.jsonl":
            assert_refused(cluster, tmp_path / "export.zip")
        (tmp_path / "data" / name).write_bytes(content)
    assert count_built_rows(cluster, tmp_path) == len(ROWS)


def test_zip_is_skipped_beside_its_moved_members(cluster, tmp_path):
    parts = {"us.jsonl": encode_lines(ROWS[:60]), "de.jsonl": encode_lines(ROWS[60:])}
    members = {"root/x/us.jsonl": parts["us.jsonl"], "de.jsonl": parts["de.jsonl"]}
    (tmp_path / "export.zip").write_bytes(encode_zip(members))
    (tmp_path / "x").mkdir()
    for name, content in parts.items():
        (tmp_path / "x" / name).write_bytes(content)
    assert count_built_rows(cluster, tmp_path) == len(ROWS)


def test_compressed_zip_member_is_not_matched_by_its_name(cluster, tmp_path):
    (tmp_path / "a.jsonl").write_bytes(encode_lines(ROWS))
    members = {"more/a.jsonl.gz": gzip.compress(encode_lines(OTHER_ROWS))}
    (tmp_path / "export.zip").write_bytes(encode_zip(members))
    assert_refused(cluster, tmp_path / "export.zip")


@pytest.mark.parametrize("name", ["a.parquet.gz", "a.gz"])
def test_compressed_parquet_is_skipped_only_if_it_has_the_same_rows(cluster, tmp_path, name):
    (tmp_path / "a.parquet").write_bytes(encode_parquet(ROWS[:60]))
    (tmp_path / name).write_bytes(gzip.compress(encode_parquet(ROWS[60:])))
    assert_refused(cluster, tmp_path / name)
    (tmp_path / name).write_bytes(gzip.compress(encode_parquet(ROWS[:60])))
    assert count_built_rows(cluster, tmp_path) == 60


OTHER_ROWS = ROWS[60:63]
FILES_WITH_ROWS = {
    "gzip": gzip.compress(encode_lines(OTHER_ROWS)),
    "xz": lzma.compress(encode_lines(OTHER_ROWS)),
    "zstd": pa.compress(encode_lines(OTHER_ROWS), "zstd", asbytes=True),
    "lz4": pa.compress(encode_lines(OTHER_ROWS), "lz4", asbytes=True),
    "bzip2.bz2": bz2.compress(encode_lines(OTHER_ROWS)),
    "items.2027-01-09.gz": gzip.compress(encode_lines(OTHER_ROWS)),
    "nested.zip": encode_zip({"b.jsonl.gz": gzip.compress(encode_lines(OTHER_ROWS))}),
    "utf16": encode_lines(OTHER_ROWS).decode().encode("utf-16"),
    "utf16.json": encode_lines(OTHER_ROWS).decode().encode("utf-16-be"),
    "nested.json": json.dumps({"data": {"rows": OTHER_ROWS[:1]}}, indent=2).encode(),
    "nested_lines.json": encode_lines({"item": {"embedding": row["v"]}} for row in OTHER_ROWS),
    "columns.json": json.dumps({"v": {row["id"]: row["v"] for row in OTHER_ROWS}}).encode(),
    "flat.json": json.dumps({"v": VECTORS[60:].ravel().tolist()}, indent=0).encode(),
    "split.json": json.dumps({"data": [[row["id"], row["v"]] for row in OTHER_ROWS]}).encode(),
    "keys.json": json.dumps({f"sku{row['id']}": row["v"] for row in ROWS}, indent=2).encode(),
    "concatenated.json": "".join(map(json.dumps, OTHER_ROWS)).encode(),
    "base64.json": json.dumps({"data": [{"v": base64.b64encode(VECTORS[60]).decode()}]}).encode(),
}


@pytest.mark.parametrize("name", FILES_WITH_ROWS)
def test_file_with_rows_in_an_unsupported_form_is_refused(cluster, tmp_path, name):
    (tmp_path / "a.parquet").write_bytes(encode_parquet(ROWS[:60]))
    (tmp_path / name).write_bytes(FILES_WITH_ROWS[name])
    assert_refused(cluster, tmp_path / name)


def test_side_files_are_skipped(cluster, tmp_path):
    documents = {
        "statistics.json": {"mean": ROWS[0]["v"], "std": ROWS[1]["v"], "v": [120, 8]},
        "schema.json": {"fields": [{"name": "v", "type": {"type": "array", "size": 8}}]},
        "config.json": {"v": "text-embedding-3-small", "loss": VECTORS[:, 0].tolist()},
        "neighbors.json": np.arange(1000, 1080).reshape(10, 8).tolist(),
        "groups.json": {group: {"mean": ROWS[0]["v"]} for group in ("items", "users")},
        "tags.json": [{"item": {"tags": list(range(row % 12))}} for row in range(100)],
        "titles.json": {row: f"Item {row}" for row in range(1000)},
        "manifest": {"files": [{"path": "a.parquet", "rows": 120}]},
    }
    files = {name: json.dumps(document, indent=2).encode() for name, document in documents.items()}
    files |= {
        "a.parquet": encode_parquet(ROWS),
        ".a.parquet.crc": b"crc\0",
        "_SUCCESS": b"",
        "README": "Items of Zürich\r\n".encode("utf-16"),
        "LICENSE": b"Apache-2.0\n\f",
        "windows.json": json.dumps(documents["config.json"]).encode("utf-16"),
        "train.log.1.gz": gzip.compress(b"epoch 1"),
        "model": b"\x80\4" + VECTORS.tobytes(),
        "stdout": b"10%\b\b\b20%\n",
        "stderr.bz2": bz2.compress(b"epoch 1"),
        "model.zip": encode_zip({"LICENSE": "Apache-2.0", "model/config.json": "{}"}),
        "notes.txt.xz": lzma.compress(b"Items"),
        "plots.zip": encode_zip({"loss.png": b"\x89PNG", "__MACOSX/._loss": b"\0"}),
    }
    for name, content in files.items():
        (tmp_path / name).write_bytes(content)
    assert count_built_rows(cluster, tmp_path) == len(ROWS)
