"""Reads a stored version as docs/internals/format.md specifies it, without the engine's code."""

import struct
from dataclasses import dataclass
from pathlib import Path

from build_faults.messages import parse_message

LIST_HEADER = struct.Struct("<I4sQQII32x")
ENCODING_RAW = 1


@dataclass(frozen=True)
class StoredVersion:
    # The lists of each partition.
    partition_bytes: list[bytes]
    primary_ids: list[int]
    # The manifest and every object that it refers to.
    keys: set[str]


def get_store_directory(cluster):
    return cluster.directory / cluster.read_config()["store"]["uri"]


def list_build_keys(cluster):
    store = get_store_directory(cluster)
    walk = Path(store / "builds").walk()
    return {str((parent / name).relative_to(store)) for parent, _, names in walk for name in names}


def read_stored_version(cluster, build):
    """`build` is the JSON of `flashvec build`."""
    store = get_store_directory(cluster)
    manifest_key = build["summary"]["manifest_key"]
    manifest = parse_message("flashvec.pb.VersionManifest", (store / manifest_key).read_bytes())
    partition_bytes, primary_ids = [], []
    for partition in manifest.partitions:
        lists = partition.lists
        data = (store / lists.key).read_bytes()[lists.offset : lists.offset + lists.size]
        partition_bytes.append(data)
        list_bytes = manifest.codec.list_bytes
        for offset in range(0, partition.list_count * list_bytes, list_bytes):
            primary_ids += decode_primary_ids(manifest, data[offset : offset + list_bytes])
    return StoredVersion(partition_bytes, primary_ids, {manifest_key, *find_object_keys(manifest)})


def get_ids_offset(codec):
    """Raw lists must be of float32."""
    if codec.encoding == ENCODING_RAW:
        return LIST_HEADER.size + codec.list_capacity * 4 * codec.dimension
    entry_bytes = 4 * codec.code_words + codec.factor_bytes
    quad_count = (codec.dimension + 3) // 4
    field_count = min(max(3 * codec.code_words, quad_count), 3 * quad_count)
    # The reference point and the field table.
    shared_bytes = 8 * quad_count + 4 * field_count
    return LIST_HEADER.size + codec.list_capacity * entry_bytes + shared_bytes


def decode_primary_ids(manifest, data):
    _, magic, list_set_id, _, _, primary_count = LIST_HEADER.unpack_from(data)
    codec = manifest.codec
    may_be_precise = primary_count == 0 and codec.HasField("precise_list_encoding")
    assert magic == b"FVL\x03" or (magic == b"FVL\x04" and may_be_precise)
    assert list_set_id == manifest.list_set_id
    packed_ids = int.from_bytes(data[get_ids_offset(codec) :], "little")
    return [(packed_ids >> (i * codec.id_bits)) % 2**codec.id_bits for i in range(primary_count)]


def find_object_keys(message):
    if message.DESCRIPTOR.name == "ObjectRef":
        yield message.key
    if message.DESCRIPTOR.name == "StoredRows":
        yield from message.object_keys
    for field, value in message.ListFields():
        if field.message_type is not None:
            for child in value if field.is_repeated else [value]:
                yield from find_object_keys(child)
