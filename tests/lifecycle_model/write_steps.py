"""Steps that change rows: writes, their repetitions, and denials."""

import dataclasses

import grpc
import pytest

import flashvec
from flashvec.v1.write_service_pb2 import WriteRequest, WriteResponse
from lifecycle_model.generator import (
    COMPACTION_ROW_COUNT,
    draw_element,
    draw_subset,
    draw_values,
)
from lifecycle_model.reference import Write, convert_value
from lifecycle_model.scenario import INDEX


def call_write_method(scenario, write):
    """Returns the revision."""
    arguments = {
        "upsert": [write.vectors, write.attributes],
        "update": [write.attributes],
        "delete": [],
    }[write.operation]
    method = getattr(scenario.client, write.operation)
    return method(INDEX, write.ids, *arguments, model_tag=write.tag, request_id=write.request_id)


def commit_write(scenario, write, send_write=call_write_method):
    is_small = len(write.ids) < 10
    scenario.log_message(
        f"{write.operation} tag={write.tag!r} request_id={write.request_id} "
        + (f"ids={write.ids} {write.attributes}" if is_small else f"{len(write.ids)} ids")
    )
    segment_pattern = f"store/log/{INDEX}/segments/*/*/*"
    old_paths = set(scenario.cluster.directory.glob(segment_pattern))
    revision = send_write(scenario, write)
    scenario.messages[-1] += f" -> revision {revision}"
    assert revision > scenario.revision, f"{revision=} is not above {scenario.revision}"
    scenario.revision, scenario.senders[write.request_id] = revision, send_write
    scenario.model.log.append(dataclasses.replace(write, revision=revision))
    new_paths = set(scenario.cluster.directory.glob(segment_pattern)) - old_paths
    # Newer segments have lower keys.
    scenario.segment_paths[revision] = min(path for path in new_paths if path.suffix != ".tmp")


def create_write(scenario, operation, version, ids, attributes):
    """Returns a write that `version` accepts. Most vectors fit an 8-bit index."""
    vectors = None
    if operation == "upsert":
        is_integral = scenario.profile.element_type != "float32" and scenario.random.random() < 0.8
        vectors = scenario.profile.draw_vectors(scenario.random, version.space, ids, is_integral)
    attributes = {
        name: [convert_value(value, version.schema[name]) for value in column]
        for name, column in attributes.items()
        if name in version.schema and operation != "delete"
    }
    request_id = f"write-{next(scenario.unique_numbers)}"
    return Write(
        operation, ids, attributes, vectors, version.tag, version.space, version.schema, request_id
    )


def send_operation(scenario, operation, ids, new_version=None):
    """An upsert usually goes to every model tag, including that of the unserved `new_version`."""
    random, model = scenario.random, scenario.model
    versions = [model.get_version(tag) for tag in model.list_tags()]
    if new_version and new_version.tag not in model.list_tags():
        versions.append(new_version)
    elif new_version and random.random() < 0.7:
        # Writes may already set the attributes that `new_version` adds.
        i = model.list_tags().index(new_version.tag)
        versions[i] = dataclasses.replace(
            versions[i], schema=new_version.schema | versions[i].schema
        )
    versions = [versions[i] for i in random.permutation(len(versions))]
    if operation != "upsert":
        versions = [each for each in versions if each is not new_version][:1]
    elif random.random() < 0.35:
        versions = versions[:1]
    schema = versions[0].schema
    names = draw_subset(random, schema, 0.8) or list(schema)[: operation == "update"]
    if operation == "update" and not names:
        return
    attributes = {name: draw_values(random, schema[name], len(ids)) for name in names}
    if len(ids) >= COMPACTION_ROW_COUNT and names and random.random() < 0.3:
        attributes[names[0]] = [None] * len(ids)
    for version in versions:
        commit_write(scenario, create_write(scenario, operation, version, ids, attributes))


def send_small_writes(scenario, count, new_version=None):
    for _ in range(count):
        operation = draw_element(scenario.random, ["upsert", "upsert", "update", "delete"])
        ids = scenario.profile.draw_hot_ids(scenario.random)
        send_operation(scenario, operation, ids, new_version)


def write_rows(scenario):
    send_small_writes(scenario, scenario.random.integers(1, 5))


def compact_versions(scenario):
    """Sends a write that is large enough for an automatic compaction of every loaded version."""
    random, ids = scenario.random, scenario.profile.list_ids()
    operation = draw_element(random, ["upsert", "update", "delete"])
    # The last ids change no row of the first export.
    indices = random.permutation(len(ids)) if random.random() < 0.5 else range(len(ids))
    send_operation(scenario, operation, [ids[i] for i in indices[-COMPACTION_ROW_COUNT:]])


def empty_index(scenario):
    """Deletes all rows, or all but one."""
    ids = scenario.profile.list_ids()
    send_operation(scenario, "delete", ids[scenario.random.integers(2) :])


def upsert_with_signed_flag(scenario):
    """Is a gRPC client whose language has only signed integers."""

    def send_write(scenario, write):
        request = WriteRequest(
            index=INDEX,
            model_tag=write.tag,
            request_id=write.request_id,
            ids=[row_id % 2**64 for row_id in write.ids],
            has_signed_ids=True,
            dimension=write.space.dimension,
            vectors=write.vectors.ravel(),
        )
        address = scenario.cluster.read_config("node0")["node"]["grpc_address"]
        with grpc.insecure_channel(address) as channel:
            upsert = channel.unary_unary("/flashvec.v1.WriteService/Upsert")
            return WriteResponse.FromString(upsert(request.SerializeToString())).revision

    version = scenario.model.get_version(scenario.draw_tag())
    write = create_write(scenario, "upsert", version, scenario.profile.list_ids(2)[1:], {})
    commit_write(scenario, write, send_write)


def write_with_command_line(scenario):
    """Sends an upsert or an update from a Parquet file."""

    def send_write(scenario, write):
        path = scenario.cluster.directory / f"{write.request_id}.parquet"
        scenario.profile.write_table(path, write.ids, write.vectors, write.attributes, write.schema)
        options = {"input": path, "model_tag": write.tag or None, "request_id": write.request_id}
        return int(scenario.cluster.run_json(write.operation, INDEX, **options)["revision"])

    random, version = scenario.random, scenario.model.get_version(scenario.draw_tag())
    ids = scenario.profile.draw_hot_ids(random)
    names = draw_subset(random, version.schema, 0.7)
    attributes = {name: draw_values(random, version.schema[name], len(ids)) for name in names}
    operation = draw_element(random, ["upsert", "update"]) if names else "upsert"
    commit_write(scenario, create_write(scenario, operation, version, ids, attributes), send_write)


def repeat_writes(scenario):
    """A repetition changes nothing, whatever has happened to the index since the first call."""
    log = scenario.model.log
    for i in scenario.random.permutation(len(log))[:6]:
        scenario.log_message(f"repeat {log[i].request_id}")
        revision = scenario.senders[log[i].request_id](scenario, log[i])
        assert revision == log[i].revision, f"{revision=}; expected {log[i].revision}"
    if log:
        other_write = dataclasses.replace(
            log[-1],
            operation="delete",
            ids=scenario.profile.list_ids(5),
            tag=scenario.model.default_tag,
        )
        scenario.log_message(f"reuse {other_write.request_id} for other contents")
        with pytest.raises(flashvec.FlashvecError) as error:
            call_write_method(scenario, other_write)
        assert error.value.code == "INVALID_ARGUMENT", error.value


def resend_lost_writes(scenario):
    """A write that was given up is new again, or its acknowledgement would be false."""
    for write in scenario.lost_writes[-3:]:
        version = scenario.model.get_version(write.tag)
        is_valid = version is not None and all(
            name in version.schema and convert_value(value, version.schema[name]) == value
            for name, column in write.attributes.items()
            for value in column
        )
        if is_valid and version.space == write.space:
            commit_write(scenario, dataclasses.replace(write, schema=version.schema))
    scenario.lost_writes.clear()


def change_denylist(scenario):
    ids = scenario.profile.draw_hot_ids(scenario.random)
    if scenario.random.random() < 0.6:
        scenario.log_message(f"deny {ids}")
        scenario.admin.deny_ids(INDEX, ids)
        scenario.model.denied_ids.update(ids)
    else:
        scenario.log_message(f"allow {ids}")
        scenario.admin.allow_ids(INDEX, ids)
        scenario.model.denied_ids.difference_update(ids)
