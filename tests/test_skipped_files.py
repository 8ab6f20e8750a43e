"""A file beside the input is skipped only if it has no rows of its own."""

import base64
import bz2
import gzip
import io
import json
import lzma
import re
import tarfile
import zipfile
import zlib
from pathlib import Path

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


def encode_tar(members, mode="w:gz"):
    with tarfile.open(fileobj=(output := io.BytesIO()), mode=mode) as archive:
        for name, content in members.items():
            member = tarfile.TarInfo(name)
            member.size = len(content)
            archive.addfile(member, io.BytesIO(content))
    return output.getvalue()


def encode_npy(vectors):
    np.save(output := io.BytesIO(), vectors)
    return output.getvalue()


def encode_table(rows, header=None, delimiter=","):
    lines = [header, *rows] if header else rows
    return "".join(delimiter.join(map(str, line)) + "\n" for line in lines).encode()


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
    "pooled.json": encode_lines({"embedding_mean": row["v"]} for row in OTHER_ROWS),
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


def test_ground_truth_and_a_dangling_log_are_skipped(cluster, tmp_path):
    np.save(tmp_path / "a.npy", VECTORS)
    np.savez(tmp_path / "groundtruth.npz", np.arange(len(VECTORS)))
    (tmp_path / "debug.log").symlink_to("deleted.log")
    assert count_built_rows(cluster, tmp_path) == len(VECTORS)
    assert len(cluster.search("items", tmp_path, 1)) == len(VECTORS)


def encode_unsupported_files(vectors):
    """Maps file names to `vectors` in formats that have no reader."""
    names = ["id", *(f"e{index}" for index in range(vectors.shape[1]))]
    rows = [[row, *vector] for row, vector in enumerate(vectors.tolist())]
    table = encode_table(rows, names)
    records = [dict(zip(names, row, strict=True)) for row in rows]
    list_records = [{"id": row[0], "v": row[1:]} for row in rows]
    columns = {name: {record["id"]: record[name] for record in records} for name in names}
    return {
        "header.csv": table,
        "rotated.csv.1": table,
        "plain.txt": encode_table(vectors.round(4), delimiter=" ").rstrip(),
        "price.tsv": encode_table([[*row, 9.99] for row in rows], [*names, "price"], "\t"),
        "decimal_comma.csv": table.replace(b",", b";").replace(b".", b","),
        "utf16.csv": table.decode().replace("\n", "\r\n").encode("utf-16"),
        "arrays.csv": encode_table(enumerate(f'"{vector}"' for vector in vectors), ["id", "v"]),
        "table.csv.gz": gzip.compress(table),
        "extensionless": encode_table(rows),
        "records.json": json.dumps(records, indent=2, sort_keys=True).encode(),
        "columns.json": json.dumps(columns).encode(),
        "lines.tar.gz": encode_tar({"README": b"Items", "b.jsonl": encode_lines(list_records)}),
        "parquet.tgz": encode_tar({"b.parquet": encode_parquet(list_records)}),
        "table.tar": encode_tar({"labels.csv": b"id,label\n1,a", "b.csv": table}, "w"),
    }


@pytest.mark.parametrize("name", encode_unsupported_files(VECTORS))
def test_table_or_tar_file_with_other_rows_is_refused(cluster, tmp_path, name):
    (tmp_path / name).write_bytes(encode_unsupported_files(VECTORS[60:])[name])
    for rows in (ROWS[:60], ROWS[:-1]):
        (tmp_path / "a.parquet").write_bytes(encode_parquet(rows))
        assert_refused(cluster, tmp_path / name)


def test_tables_and_tar_files_with_only_selected_rows_are_skipped(cluster, tmp_path):
    (tmp_path / "a.parquet").write_bytes(encode_parquet(ROWS))
    (tmp_path / "unnormalized_sample.csv").write_bytes(encode_table(3 * VECTORS[::-2]))
    for name, content in encode_unsupported_files(VECTORS).items():
        (tmp_path / name).write_bytes(content)
    assert count_built_rows(cluster, tmp_path) == len(ROWS)


@pytest.mark.parametrize("name", ["rounded.csv", "unquantized.csv", "priced.csv", "tags.tar.gz"])
def test_inexact_copy_or_table_of_tags_is_skipped(cluster, tmp_path, name):
    vectors = np.random.default_rng(0).normal(size=(120, 32)).astype(np.float32) / 8
    vectors[::2, 0] = 0
    files = {
        "rounded.csv": encode_table(vectors.round(2)),
        "unquantized.csv": encode_table(vectors),
        "priced.csv": encode_table([*vector, 9.99] for vector in vectors),
        "tags.tar.gz": encode_tar({"tags.parquet": encode_parquet([{"tags": ["new"]}])}),
    }
    (tmp_path / name).write_bytes(files[name])
    is_quantized = name == "unquantized.csv"
    np.save(
        tmp_path / "a.npy", (vectors * 127).round().astype(np.int8) if is_quantized else vectors
    )
    assert cluster.build(name, tmp_path, **OPTIONS)["vector_count"] == len(vectors)


def test_sample_of_a_large_input_is_skipped(cluster, tmp_path):
    vectors = np.lib.format.open_memmap(tmp_path / "a.npy", "w+", np.float32, (1_300_000, 8))
    vectors[-len(VECTORS) :] = VECTORS
    vectors.flush()
    (tmp_path / "sample.csv").write_bytes(encode_table(VECTORS))
    # The first refused file is reported, so this one ends the build after the sample's check.
    (tmp_path / "z.zip").touch()
    assert_refused(cluster, tmp_path / "z.zip")


def test_tar_file_is_skipped_only_if_all_matrices_are_extracted(cluster, tmp_path):
    parts = {"us.npy": encode_npy(VECTORS[:100]), "de.npy": encode_npy(VECTORS[100:])}
    (tmp_path / "export.tar.gz").write_bytes(encode_tar(parts))
    (tmp_path / "us.npy").write_bytes(parts["us.npy"])
    assert_refused(cluster, tmp_path / "export.tar.gz")
    (tmp_path / "de.npy").write_bytes(parts["de.npy"])
    assert count_built_rows(cluster, tmp_path) == len(ROWS)


def test_json_with_one_letter_for_each_component_is_refused(cluster, tmp_path):
    np.save(tmp_path / "a.npy", VECTORS[:60, :4])
    rows = [dict(zip("wxyz", vector, strict=True)) for vector in VECTORS[60:, :4].tolist()]
    (tmp_path / "b.json").write_text(json.dumps(rows))
    assert_refused(cluster, tmp_path / "b.json")


def test_table_of_integers_is_refused_only_if_its_rows_are_byte_vectors(cluster, tmp_path):
    vectors = np.random.default_rng(0).integers(256, size=(120, 32), dtype=np.uint8)
    np.save(tmp_path / "a.npy", vectors[:60])
    (tmp_path / "labels.csv").write_bytes(encode_table(vectors % 2))
    (tmp_path / "neighbors.csv").write_bytes(encode_table(vectors.astype(int) * 7))
    assert cluster.build("bytes", tmp_path, **OPTIONS)["vector_count"] == 60
    (tmp_path / "b.csv").write_bytes(encode_table(vectors[60:]))
    assert_refused(cluster, tmp_path / "b.csv")


def test_side_tables_with_as_many_columns_as_the_dimension_are_skipped(cluster, tmp_path):
    values = np.random.default_rng(1).random(VECTORS.shape).tolist()
    names = ["id", "loss", "val_loss", "auc", "lr", "ctr", "recall@1", "recall@10", "recall@100"]
    rows = [[row, *row_values] for row, row_values in enumerate(values)]
    records = [dict(zip(names, row, strict=True)) for row in rows]
    files = {
        "metrics.csv": b"# Run 7\n" + encode_table(rows, names),
        "metrics.json": json.dumps(records).encode(),
        "classes.json": json.dumps({f"class_{row}": records[row] for row in range(8)}).encode(),
        "ids.txt": encode_table([row] for row in range(120)),
        "labels.tsv": encode_table([[row, "[new", 9.99] for row in range(120)], delimiter="\t"),
        "neighbors.csv": encode_table(np.random.default_rng(1).integers(120, size=(120, 8))),
        "distances.csv": encode_table(map(sorted, values)),
        "mean_and_std.txt": encode_table(values[:2], delimiter=" "),
        "projection.csv": encode_table([row[:3] for row in rows], ["id", "x", "y"]),
    }
    members = {"labels.parquet": encode_parquet(records), "ids.npy": encode_npy(np.arange(8))}
    files["reports.tar.gz"] = encode_tar(files | members)
    files["a.parquet"] = encode_parquet(ROWS)
    for name, content in files.items():
        (tmp_path / name).write_bytes(content)
    assert count_built_rows(cluster, tmp_path) == len(ROWS)


def test_archives_are_compared_within_the_worker_memory(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=1)
    input_directory = tmp_path / "input"
    input_directory.mkdir()
    header = np.array([1 << 16, 128], "<u4").tobytes()
    content = header + bytes(32 << 20)
    # At this level, the decompressor's window has 32 MiB.
    archive = pa.Codec("zstd", compression_level=20).compress(content, asbytes=True)
    for number in range(16):
        (input_directory / f"part-{number:02}.fbin.zst").write_bytes(archive)
        with (input_directory / f"part-{number:02}.fbin").open("wb") as file:
            file.write(header)
            file.truncate(len(content))
    # Its refusal ends the build after all files have been compared.
    (input_directory / "z.zip").touch()
    options = {"input": input_directory, "worker_memory_mb": 256, **OPTIONS}
    assert "z.zip looks like part" in cluster.run_failing("build", "items", **options)
    status = Path(f"/proc/{cluster.get_pid('worker0')}/status").read_text()
    assert int(re.search(r"VmHWM:\s*(\d+)", status)[1]) < 256 << 10
