"""Steps that change which versions are loaded and served."""

import pytest

import flashvec
from lifecycle_model.generator import draw_element
from lifecycle_model.reference import convert_value
from lifecycle_model.scenario import INDEX
from lifecycle_model.write_steps import commit_write, create_write


def list_publication_flags(model, version):
    """Returns the `--allow-` options that `version` needs to replace the served version."""
    served = model.get_version(version.tag) or version
    flags = {
        "allow_shrink": True,
        "allow_schema_change": not served.schema.items() <= version.schema.items(),
        "allow_space_change": served.space != version.space,
    }
    return {name: True for name, is_needed in flags.items() if is_needed}


def record_publication(scenario, version):
    """The replaced version must become the standby, unless it is from the same export."""
    served = scenario.model.get_version(version.tag)
    standby = served if served and served.export_number != version.export_number else None
    scenario.model.replace_roles(version.tag, serving=version, standby=standby)


def is_uncountable_change(model, version, refusal, is_rollback=False):
    """Whether the log may lack writes for another space, or for other attributes of `version`."""
    served = model.get_version(version.tag)
    if "trimmed writes" not in refusal or served is None:
        return False
    # Only a rollback counts the values of another type.
    list_attributes = dict.items if is_rollback else dict.keys
    has_other_attributes = not list_attributes(version.schema) <= list_attributes(served.schema)
    is_trimmed = served.export_revision < max(model.trimmed_revision, model.expired_revision)
    return is_trimmed and (served.space != version.space or has_other_attributes)


def may_lack_trimmed_upserts(model, version, refusal):
    """Whether the log may lack upserts for another tag that only the served export has."""
    served = model.get_version(version.tag)
    if "trimmed writes" not in refusal or served is None:
        return False
    # An export without `--as-of-revision` may have any write from before its build.
    served_revision = served.export_revision or served.start_revision
    is_older_export = version.export_number < served.export_number or (
        version.export_number > served.export_number and version.export_revision < served_revision
    )
    return (
        is_older_export
        and bool(model.published_tags - {version.tag})
        and version.origin != model.roles.get((version.tag, "standby"))
        and version.export_revision < max(model.trimmed_revision, model.expired_revision)
    )


def check_refusal(scenario, version, refusal):
    """Asserts that the publication of `version` may be refused. Returns the overriding flag."""
    scenario.log_message(f"refused: {refusal.strip()}")
    log = scenario.model.log
    if "--allow-stale-export" in refusal:
        assert version.is_export_stale, f"the export has every earlier write: {refusal}"
        return "allow_stale_export"
    assert "--allow-missing-upserts" in refusal, refusal
    assert (
        version.find_missing_upserts(log)
        or version.has_incomplete_upserts(log)
        or version.has_invalid_values(log)
        or is_uncountable_change(scenario.model, version, refusal)
        or may_lack_trimmed_upserts(scenario.model, version, refusal)
    ), f"version {version.number} has every upsert: {refusal}"
    return "allow_missing_upserts"


def check_missing_upserts(scenario, version):
    """Asserts that `version`, which was published without the option, lacks no served upsert."""
    model = scenario.model
    missing_upserts = version.find_missing_upserts(model.log)
    served = model.get_version(version.tag)
    if served is None or served.space != version.space:
        served_versions = [served] if served else list(map(model.get_version, model.list_tags()))
        lost_ids = [
            row_id
            for row_id, write in missing_upserts.items()
            if any(each.receives_vectors(write) for each in served_versions)
        ]
    else:
        # The served export has these rows. That of `version` may have any before its build.
        first_revision = max(version.start_revision, model.trimmed_revision, model.expired_revision)
        lost_ids = [
            row_id
            for row_id, write in missing_upserts.items()
            if write.tag != version.tag
            and write.tag in model.list_tags()
            and first_revision < write.revision <= served.export_revision
        ]
    assert not lost_ids, (
        f"version {version.number} was published without the upserts of the ids {lost_ids[:8]}"
    )


def run_version_command(scenario, command, version, **flags):
    """Returns the error message, or None."""
    # The number of a build also names its latest compaction.
    number = draw_element(scenario.random, [version.number, version.origin])
    scenario.log_message(f"{command} version {number} {flags}")
    process = scenario.cluster.run(command, INDEX, number, check=False, **flags)
    return process.stderr if process.returncode else None


def publish_version(scenario, version):
    """Follows a refusal with one of the remedies of the manual."""
    model = scenario.model
    flags = list_publication_flags(model, version)
    if version.tag not in model.list_tags() and scenario.random.random() < 0.5:
        missing_ids = list(version.find_missing_upserts(model.log))
        # The manual does not say which space an upsert reaches if an unserved tag has several.
        spaces = {each.space for each in model.versions.values() if each.tag == version.tag}
        if missing_ids and len(spaces) == 1:
            commit_write(scenario, create_write(scenario, "upsert", version, missing_ids, {}))
    while refusal := run_version_command(scenario, "publish", version, **flags):
        flag = check_refusal(scenario, version, refusal)
        assert flag not in flags, refusal
        flags[flag] = True
    if "allow_missing_upserts" not in flags:
        check_missing_upserts(scenario, version)
    record_publication(scenario, version)


def list_candidate_versions(model):
    """Returns the stored versions, except those whose writes may be trimmed at any time."""
    versions = model.list_stored_versions()
    return [each for each in versions if not model.is_being_trimmed(each.base_revision)]


def publish_other_version(scenario):
    """Publishes a stored or loaded version, which may be that of an unpublished tag."""
    model = scenario.model
    versions = list_candidate_versions(model)
    versions += [model.get_version(*role) for role in sorted(model.roles) if role[1] != "serving"]
    if not versions:
        return
    version = draw_element(scenario.random, versions)
    if version.base_revision < model.trimmed_revision:
        flags = list_publication_flags(model, version)
        assert "would lose writes" in str(
            run_version_command(scenario, "publish", version, **flags)
        )
    else:
        publish_version(scenario, version)


def change_canary(scenario):
    model, tag = scenario.model, scenario.draw_tag()
    if canary := model.get_version(tag, "canary"):
        refusal = run_version_command(scenario, "unload", canary)
        assert not refusal, refusal
        del model.roles[tag, "canary"]
        return
    space = model.get_version(tag).space
    versions = [
        each for each in list_candidate_versions(model) if (each.tag, each.space) == (tag, space)
    ]
    if versions:
        version = draw_element(scenario.random, versions)
        refusal = run_version_command(scenario, "load", version)
        if version.base_revision < model.trimmed_revision:
            assert "would lose writes" in str(refusal)
        else:
            assert not refusal, refusal
            model.roles[tag, "canary"] = version.origin


def list_lost_values(served, standby, log):
    """Returns the id and name of each served value of `log` that `standby` cannot hold."""
    served_rows, standby_rows = served.compute_rows(log), standby.compute_rows(log)
    return [
        (row_id, name)
        for write in log
        if write.revision > max(served.export_revision, standby.base_revision)
        for name in write.attributes.keys() & served.schema.keys() & standby.schema.keys()
        for row_id, value in zip(write.ids, write.attributes[name], strict=True)
        if value is not None
        and convert_value(value, standby.schema[name]) is None
        and row_id in served_rows
        and row_id in standby_rows
        and served_rows[row_id].attributes.get(name) == value
    ]


def roll_back(scenario):
    model = scenario.model
    tag = scenario.draw_tag("standby" if model.list_tags("standby") else "serving")
    scenario.log_message(f"rollback {tag=}")
    if standby := model.get_version(tag, "standby"):
        served = model.get_version(tag)
        later_writes = [each for each in model.log if each.revision > served.export_revision]
        has_invalid_values = standby.has_invalid_values(later_writes)
        try:
            scenario.admin.rollback(INDEX, tag)
            lost_upserts = standby.find_missing_upserts(later_writes).values()
            assert not any(map(served.receives_vectors, lost_upserts)), "the rollback lost upserts"
            assert not list_lost_values(served, standby, model.log), "the rollback lost values"
        except flashvec.FailedPreconditionError as error:
            restored_names = standby.schema.keys() - served.schema.keys()
            changes_schema = not standby.schema.items() <= served.schema.items()
            assert served.space != standby.space or changes_schema, error
            scenario.log_message(f"refused: {error}")
            is_uncountable = is_uncountable_change(model, standby, str(error), is_rollback=True)
            assert (
                is_uncountable
                or has_invalid_values
                or any(
                    write.operation == "upsert"
                    and write.tag == tag
                    and (write.space != standby.space or restored_names - write.attributes.keys())
                    for write in later_writes
                )
            ), error
            scenario.admin.rollback(INDEX, tag, allow_missing_upserts=True)
        model.replace_roles(tag, serving=standby, rolled_back=model.get_version(tag))
        model.paused_tags.add(tag)
        scenario.has_rollback_since_backup = True
        if scenario.random.random() < 0.6:
            release_tag(scenario, tag)
    else:
        with pytest.raises(flashvec.FailedPreconditionError):
            scenario.admin.rollback(INDEX, tag)


def release_tag(scenario, tag):
    if tag in scenario.model.paused_tags:
        scenario.log_message(f"release {tag=}")
        scenario.admin.release(INDEX, tag)
        scenario.model.paused_tags.remove(tag)


def set_default_tag(scenario, tag):
    scenario.log_message(f"set-default {tag=}")
    scenario.admin.set_default(INDEX, tag, allow_schema_change=True)
    scenario.model.default_tag = tag


def unpublish_tag(scenario, tag, delete_versions):
    release_tag(scenario, tag)
    scenario.log_message(f"unpublish {tag=} {delete_versions=}")
    scenario.admin.unpublish(INDEX, tag, delete_versions=delete_versions)
    scenario.model.replace_roles(tag)


def retire_tag(scenario):
    """Unpublishes any tag but "", which no request can name once it is not the default."""
    model = scenario.model
    tags = [tag for tag in model.list_tags() if tag]
    if len(model.list_tags()) < 2:
        return
    tag = tags.pop(scenario.random.integers(len(tags)))
    if tag == model.default_tag:
        set_default_tag(scenario, tags[0])
    unpublish_tag(scenario, tag, delete_versions=scenario.random.random() < 0.5)
    with pytest.raises(flashvec.FailedPreconditionError):
        scenario.client.get(INDEX, [1], model_tag=tag)
