"""Steps that remove stored data or replay it: drops, trimming, restarts, restores and repairs."""

import functools
import shutil
import signal

import pytest

import flashvec
from harness import wait_until
from harness.runbook import restart_processes, retry_call
from lifecycle_model.build_steps import create_index
from lifecycle_model.generator import draw_element
from lifecycle_model.reference import IndexModel
from lifecycle_model.scenario import INDEX, get_state_name
from lifecycle_model.version_steps import publish_version, set_default_tag, unpublish_tag
from lifecycle_model.write_steps import send_small_writes

DEFAULT_RETENTION_SECONDS = 172_800


def read_loaded_versions(scenario, client, revision):
    for info in scenario.get_index_info().versions:
        if get_state_name(info) in ("serving", "standby", "canary"):
            options = {"model_tag": info.summary.model_tag, "version": info.version}
            client.get(INDEX, scenario.profile.list_ids(), min_revision=revision, **options)


def wait_for_nodes(scenario):
    """Nodes may refuse requests while they replay the log, but no answer may be wrong."""
    scenario.cluster.start()
    revision = retry_call(lambda: scenario.client.get_revision(INDEX))
    assert revision >= scenario.revision or not scenario.model.log, f"{revision=} has decreased"
    scenario.revision = max(scenario.revision, revision)
    for client in scenario.node_clients:
        retry_call(functools.partial(read_loaded_versions, scenario, client, revision))


def restart_process(scenario):
    name = draw_element(scenario.random, ["controller0", *scenario.node_names])
    signal_number = draw_element(scenario.random, [signal.SIGKILL, signal.SIGTERM])
    scenario.log_message(f"restart {name} after {signal_number.name}")
    scenario.cluster.kill(name, signal_number)
    wait_for_nodes(scenario)


def set_log_retention(scenario, seconds):
    scenario.cluster.kill("controller0", signal.SIGTERM)
    keys = ("controller.write_retention_s", "controller.stored_version_write_retention_s")
    scenario.cluster.start(dict.fromkeys(keys, seconds))


def trim_log(scenario):
    """Removes the writes that every loaded version has merged."""
    model = scenario.model
    base_revision = min(model.get_version(*role).base_revision for role in model.roles)
    revisions = [write.revision for write in model.log if write.revision <= base_revision]
    if max(revisions, default=0) <= model.trimmed_revision:
        return
    scenario.log_message(f"trim the log up to revision {revisions[-1]}")
    set_log_retention(scenario, 1)
    wait_until(lambda: scenario.get_index_info().trimmed_revision >= revisions[-1])
    set_log_retention(scenario, DEFAULT_RETENTION_SECONDS)
    wait_for_nodes(scenario)
    model.trimmed_revision = scenario.get_index_info().trimmed_revision
    model.expired_revision = scenario.revision
    assert model.trimmed_revision <= base_revision, "a loaded version lacks trimmed writes"


def repair_log(scenario):
    """Loses one log object. One node restarts, and the others still have its write in RAM."""
    random, model = scenario.random, scenario.model
    writes = [write for write in model.log if write.revision > model.expired_revision]
    if not writes:
        return
    write = draw_element(random, [writes[-1], draw_element(random, writes)])
    path, is_deleted = scenario.segment_paths[write.revision], random.random() < 0.5
    scenario.log_message(f"{'delete' if is_deleted else 'damage'} revision {write.revision}")

    def lose_object():
        if is_deleted:
            path.unlink()
        else:
            path.write_bytes(bytes(path.stat().st_size))

    restart_processes(scenario.cluster, ["controller0", "node0"], lose_object)
    retry_call(scenario.get_index_info)
    scenario.log_message(scenario.cluster.run("repair-log", INDEX).stdout.strip())
    model.log.remove(write)
    scenario.lost_writes.append(write)
    wait_for_nodes(scenario)


def back_up_store(scenario):
    directory = scenario.cluster.directory
    scenario.log_message(f"back up the store at revision {scenario.revision}")
    shutil.rmtree(directory / "backup", ignore_errors=True)
    for name in ("controller0", "worker0"):
        scenario.cluster.pause(name)
    shutil.copytree(directory / "store", directory / "backup")
    for name in ("controller0", "worker0"):
        scenario.cluster.resume(name)
    scenario.backup = scenario.model.copy_state()
    scenario.has_rollback_since_backup = False


def predict_replacement_export(scenario, previous_model, tag, backed_up_version):
    """Returns the `export_number` that the adoption must publish for `tag`, or None.

    `scenario.model` has the backup's versions, but not the served version of `previous_model`.
    """
    model, lost_version = scenario.model, previous_model.get_version(tag)
    intact_exports = {
        version.export_number
        for version in model.versions.values()
        if (version.tag, version.space) == (tag, lost_version.space)
        and version.export_number <= lost_version.export_number
        and version.base_revision >= model.trimmed_revision
    }
    preferences = [lost_version, previous_model.get_version(tag, "standby")]
    # A rollback of any tag may have withdrawn the export that the backup serves.
    if not scenario.has_rollback_since_backup:
        preferences.append(backed_up_version)
    exports = (version.export_number for version in preferences if version)
    return next((number for number in exports if number in intact_exports), None)


def find_replacement(scenario, previous_model, tag, backed_up_version):
    """Returns the version that replaces the lost one, which may need a publication, or None."""
    model = scenario.model
    expected_export = predict_replacement_export(scenario, previous_model, tag, backed_up_version)
    for info in scenario.get_index_info().versions:
        version = model.versions.get(info.version)
        if version and version.tag == tag and get_state_name(info) == "serving":
            assert version.export_number == expected_export, "the adoption published another export"
            return version
    assert expected_export is None, f"the adoption did not publish export {expected_export}"
    if backed_up_version:
        names = ("shrink", "schema_change", "space_change", "missing_upserts", "stale_export")
        flags = {f"allow_{name}": True for name in names}
        scenario.cluster.run("publish", INDEX, backed_up_version.number, **flags)
    return backed_up_version


def restore_backup(scenario):
    """Follows "Restoring a backup", and then serves the model tags of the backup."""
    if scenario.backup is None:
        back_up_store(scenario)
        send_small_writes(scenario, 3)
    cluster, previous_model, model = scenario.cluster, scenario.model, scenario.backup.copy_state()
    scenario.log_message("restore the backup")

    def replace_store():
        shutil.rmtree(cluster.directory / "store")
        shutil.copytree(cluster.directory / "backup", cluster.directory / "store")

    restart_processes(cluster, ["controller0", "worker0"], replace_store)
    scenario.log_message(cluster.run("adopt-store").stdout.strip())
    scenario.lost_writes += [write for write in previous_model.log if write not in model.log]
    scenario.model = model
    backed_up_versions = {tag: model.get_version(tag) for tag in model.list_tags()}
    model.roles = {}
    model.trimmed_revision = scenario.get_index_info().trimmed_revision
    for tag in previous_model.list_tags():
        origin = previous_model.roles[tag, "serving"]
        version = model.find_newest_version(origin) or find_replacement(
            scenario, previous_model, tag, backed_up_versions.get(tag)
        )
        model.replace_roles(tag, serving=version)
    if previous_model.roles:
        model.denied_ids = previous_model.denied_ids
    scenario.admin.release(INDEX)
    model.paused_tags.clear()
    model.published_tags |= previous_model.published_tags
    model.expired_revision = max(model.expired_revision, previous_model.expired_revision)
    model.lost_versions |= previous_model.lost_versions | previous_model.versions.keys()
    model.lost_versions -= model.versions.keys()
    for tag, version in backed_up_versions.items():
        if tag not in model.list_tags():
            publish_version(scenario, version)
    set_default_tag(scenario, model.default_tag)
    served_tags = {info.summary.model_tag for info in scenario.get_index_info().versions}
    for tag in sorted(set(previous_model.list_tags()) & served_tags - set(model.list_tags())):
        unpublish_tag(scenario, tag, delete_versions=True)
    wait_for_nodes(scenario)


def drop_index(scenario):
    """Then restores the index from the backup, or creates it again."""
    scenario.log_message("drop")
    scenario.admin.drop_index(INDEX)
    scenario.model = IndexModel(scenario.profile.first_tag)
    scenario.lost_writes.clear()
    with pytest.raises(flashvec.NotFoundError):
        scenario.client.get(INDEX, [1])
    if scenario.backup and scenario.random.random() < 0.6:
        restore_backup(scenario)
    else:
        scenario.backup = None
        create_index(scenario)
