"""Steps that create versions: builds from exports, and builds from the served version."""

import dataclasses

import pytest

import flashvec
from flashvec.v1.build_service_pb2 import BUILD_STATE_PUBLISHED
from harness import write_matrix
from lifecycle_model.generator import (
    MAX_EXCLUDED_ID_COUNT,
    MAX_K,
    draw_changed_schema,
    draw_element,
    draw_schema,
    draw_values,
)
from lifecycle_model.reference import Row, Space, Version, convert_value
from lifecycle_model.scenario import INDEX
from lifecycle_model.version_steps import (
    check_missing_upserts,
    check_refusal,
    list_publication_flags,
    publish_version,
    record_publication,
)
from lifecycle_model.write_steps import compact_versions, send_small_writes

MAX_TAG_COUNT = 3
QUERY_SAMPLE_COUNT = 400


def draw_space(scenario):
    return Space(int(scenario.random.integers(2**32)), draw_element(scenario.random, [8, 8, 8, 12]))


def draw_rows(scenario, space, schema, ids):
    random, profile = scenario.random, scenario.profile
    vectors = profile.draw_vectors(random, space, ids, profile.element_type != "float32")
    columns = {name: draw_values(random, schema[name], len(ids), 3) for name in schema}
    return {
        row_id: Row(vectors[i], {name: column[i] for name, column in columns.items()})
        for i, row_id in enumerate(ids)
    }


def export_rows(scenario, source, space, schema):
    """Returns the rows of `source` in `space` and `schema`, with changes that no write has made."""
    profile, random = scenario.profile, scenario.random
    source_rows = source.compute_rows(scenario.model.log)
    rows = draw_rows(scenario, space, schema, list(source_rows))
    for row_id, row in source_rows.items():
        attributes = rows[row_id].attributes | {
            name: convert_value(row.attributes.get(name), schema[name])
            for name in schema.keys() & source.schema.keys()
        }
        rows[row_id] = Row(row.vector if space == source.space else rows[row_id].vector, attributes)
    if random.random() < 0.5:
        rows.pop(profile.draw_hot_ids(random)[0], None)
        rows |= draw_rows(scenario, space, schema, profile.draw_hot_ids(random))
    # An input must have a row.
    return rows or draw_rows(scenario, space, schema, profile.list_ids(profile.row_count))


def start_build(scenario, export, **options):
    """`export` is a Version without a number. Returns it with its number."""
    profile = scenario.profile
    prefix = scenario.cluster.directory / f"export-{next(scenario.unique_numbers)}"
    input_path, queries_path = prefix.with_suffix(".parquet"), prefix.with_suffix(".fbin")
    profile.write_export(input_path, export.base_rows, export.schema)
    queries = profile.draw_queries(scenario.random, export.space, QUERY_SAMPLE_COUNT)
    write_matrix(queries_path, queries)
    scenario.log_message(
        f"build {input_path.name} tag={export.tag!r} {len(export.base_rows)} rows {export.space} "
        f"{export.schema} {options}"
    )
    numeric_types = [
        f"{name}={each}" for name, each in export.schema.items() if each in ("integer", "float")
    ]
    output = scenario.cluster.build(
        INDEX,
        input_path,
        profile.metric,
        queries=queries_path,
        allow_unrelated_queries=True,
        model_tag=export.tag or None,
        attribute_columns=",".join(export.schema),
        attribute_types=",".join(numeric_types) or None,
        encoding=profile.encoding,
        k_range=f"1:{MAX_K}",
        max_excluded_ids=MAX_EXCLUDED_ID_COUNT,
        detach=True,
        **options,
    )
    number = int(output["version"])
    scenario.messages[-1] += f" -> version {number}"
    return dataclasses.replace(
        export, number=number, origin=number, export_number=number, start_revision=scenario.revision
    )


def create_index(scenario):
    profile = scenario.profile
    space, schema = draw_space(scenario), draw_schema(scenario.random)
    rows = draw_rows(scenario, space, schema, profile.list_ids(profile.row_count))
    # Each attribute has a value, from which the first build takes its type.
    while not all(any(row.attributes[name] for row in rows.values()) for name in schema):
        rows = draw_rows(scenario, space, schema, list(rows))
    version = start_build(scenario, Version(0, 0, profile.first_tag, space, schema, 0, 0, rows))
    scenario.wait_for_build(version.number)
    scenario.add_version(version)
    record_publication(scenario, version)


def build_export(scenario, source, tag, space, schema):
    """Writes arrive before and after the export, and while the build runs."""
    random, model = scenario.random, scenario.model
    revision = scenario.client.get_revision(INDEX)
    assert revision >= scenario.revision or not model.log, f"get_revision returns {revision}"
    as_of_revision = revision
    if random.random() < 0.25:
        revisions = [*(write.revision for write in model.log), revision]
        # The manual does not say what a replay of all writes does to a retyped attribute.
        revisions.append(None if schema == source.schema else 0)
        revisions = [each for each in revisions if not model.is_being_trimmed(each or 0)]
        as_of_revision = draw_element(random, revisions)
    send_small_writes(scenario, random.integers(2))
    rows = export_rows(scenario, source, space, schema)
    export = Version(0, 0, tag, space, schema, as_of_revision or 0, as_of_revision or 0, rows)
    send_small_writes(scenario, random.integers(4))
    if random.random() < 0.15:
        compact_versions(scenario)
        scenario.check_index()

    if not export.compute_rows(model.log):
        # A build must have a row.
        return
    export = dataclasses.replace(export, is_export_stale=export.lacks_earlier_writes(model.log))
    options = list_publication_flags(model, export) | {"no_publish": random.random() < 0.25}
    if export.export_revision < model.trimmed_revision:
        with pytest.raises(AssertionError, match="FAILED_PRECONDITION"):
            start_build(scenario, export, as_of_revision=as_of_revision, **options)
        return
    scenario.cluster.pause("worker0")
    try:
        version = start_build(scenario, export, as_of_revision=as_of_revision, **options)
        # A new tag has the attribute types of the default tag until it has a stored version.
        default_schema = model.get_version(model.default_tag).schema
        pending_schema = {name: default_schema.get(name, each) for name, each in schema.items()}
        pending_schema = schema if tag in model.list_tags() else pending_schema
        pending_version = dataclasses.replace(version, schema=pending_schema)
        send_small_writes(scenario, random.integers(3), pending_version)
        if random.random() < 0.15:
            compact_versions(scenario)
    finally:
        scenario.cluster.resume("worker0")
    finish_build(scenario, version, options["no_publish"] or tag in model.paused_tags)


def finish_build(scenario, version, is_stored):
    try:
        is_published = scenario.wait_for_build(version.number).state == BUILD_STATE_PUBLISHED
        refusal = None
    except flashvec.FailedPreconditionError as error:
        is_published, refusal = False, str(error)
    if is_stored:
        assert not is_published, "the build was published although it should stay stored"
        assert not refusal or "release" in refusal, refusal
    elif refusal:
        check_refusal(scenario, version, refusal)
    else:
        check_missing_upserts(scenario, version)
    scenario.add_version(version)
    if is_published:
        record_publication(scenario, version)
    elif not is_stored or version.tag not in scenario.model.list_tags():
        send_small_writes(scenario, scenario.random.integers(3), version)
        publish_version(scenario, version)


def build_same_model(scenario):
    served = scenario.model.get_version(scenario.draw_tag())
    build_export(scenario, served, served.tag, served.space, served.schema)


def change_schema(scenario):
    served = scenario.model.get_version(scenario.draw_tag())
    schema = draw_changed_schema(scenario.random, served.schema)
    build_export(scenario, served, served.tag, served.space, schema)


def change_space(scenario):
    served = scenario.model.get_version(scenario.draw_tag())
    build_export(scenario, served, served.tag, draw_space(scenario), served.schema)


def add_tag(scenario):
    if len(scenario.model.list_tags()) < MAX_TAG_COUNT:
        source = scenario.model.get_version(scenario.model.default_tag)
        schemas = [source.schema, draw_changed_schema(scenario.random, source.schema)]
        tag = f"model{next(scenario.unique_numbers)}"
        schema = draw_element(scenario.random, schemas)
        build_export(scenario, source, tag, draw_space(scenario), schema)


def derive_version(scenario):
    """Runs `rebuild`, `recalibrate` or `reshard`, none of which changes a row."""
    served = scenario.model.get_version(scenario.draw_tag())
    if not served.base_rows:
        return
    command, options = draw_element(
        scenario.random,
        [("rebuild", {}), ("rebuild", {"retrain": True}), ("recalibrate", {}), ("reshard", {})],
    )
    scenario.log_message(f"{command} tag={served.tag!r} {options}")
    if command != "rebuild":
        options["queries"] = scenario.cluster.directory / f"{next(scenario.unique_numbers)}.fbin"
        options["allow_unrelated_queries"] = True
        queries = scenario.profile.draw_queries(scenario.random, served.space, QUERY_SAMPLE_COUNT)
        write_matrix(options["queries"], queries)
    output = scenario.cluster.run_json(
        command, INDEX, model_tag=served.tag or None, detach=True, **options
    )
    number = int(output["version"])
    scenario.messages[-1] += f" -> version {number}"
    try:
        assert scenario.wait_for_build(number).state == BUILD_STATE_PUBLISHED
    except flashvec.FlashvecError as error:
        # The served lists may miss the recall target on the new queries.
        if "queries" in options and "recall promise" in str(error):
            return
        raise
    version = dataclasses.replace(served, number=number, origin=number)
    scenario.add_version(version)
    standby = None if command == "rebuild" else scenario.model.get_version(served.tag, "standby")
    scenario.model.replace_roles(served.tag, serving=version, standby=standby)
