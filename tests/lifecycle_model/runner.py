"""Draws the steps of a seed, and runs them."""

import numpy as np

from lifecycle_model import build_steps, recovery_steps, version_steps, write_steps
from lifecycle_model.generator import COMPACTION_ROW_COUNT, Profile, draw_element
from lifecycle_model.scenario import Scenario


def interrupt_compaction(scenario):
    """Runs another step without waiting for the compactions."""
    write_steps.compact_versions(scenario)
    if scenario.random.random() < 0.7:
        scenario.wait_for_compaction_start()
    steps = [
        write_steps.write_rows,
        build_steps.derive_version,
        version_steps.publish_other_version,
        version_steps.roll_back,
        version_steps.retire_tag,
        recovery_steps.restart_process,
    ]
    draw_element(scenario.random, steps)(scenario)


STEP_COUNT = 30
# A step whose precondition does not hold does nothing.
STEP_WEIGHTS = {
    write_steps.write_rows: 10,
    write_steps.compact_versions: 6,
    write_steps.empty_index: 1,
    write_steps.upsert_with_signed_flag: 1,
    write_steps.write_with_command_line: 2,
    write_steps.repeat_writes: 3,
    write_steps.resend_lost_writes: 2,
    write_steps.change_denylist: 2,
    build_steps.build_same_model: 4,
    build_steps.change_schema: 3,
    build_steps.change_space: 2,
    build_steps.add_tag: 2,
    build_steps.derive_version: 3,
    version_steps.publish_other_version: 3,
    version_steps.change_canary: 2,
    version_steps.roll_back: 3,
    version_steps.retire_tag: 1,
    interrupt_compaction: 3,
    recovery_steps.restart_process: 1,
    recovery_steps.trim_log: 2,
    recovery_steps.repair_log: 2,
    recovery_steps.back_up_store: 3,
    recovery_steps.restore_backup: 2,
    recovery_steps.drop_index: 1,
}
CLUSTER_SETTINGS = {
    "controller.garbage_collection_interval_s": 1,
    "controller.compaction_min_changed_rows": COMPACTION_ROW_COUNT,
    # Only steps add or remove versions, so a seed always takes the same course.
    "controller.stored_versions": 100,
    "node.queries_per_recall_audit": 0,
}


def draw_plan(seed):
    """Returns the Profile and the steps."""
    random = np.random.default_rng(seed)
    profile = Profile.draw_profile(random)
    # Scaling the weights for each seed concentrates it on a few features.
    weights = np.array(list(STEP_WEIGHTS.values())) * random.exponential(size=len(STEP_WEIGHTS))
    steps = random.choice(list(STEP_WEIGHTS), STEP_COUNT, p=weights / weights.sum())
    return profile, [build_steps.create_index, *steps]


def run_steps(start_cluster, seed, profile, steps, skipped_steps=()):
    """`skipped_steps` has names and numbers of steps as strings. Returns the Scenario."""
    cluster = start_cluster(
        nodes=profile.node_count,
        workers=1,
        drives_per_node=1,
        drive_profile="unlimited",
        settings=CLUSTER_SETTINGS,
    )
    scenario = Scenario(cluster, profile)
    try:
        for number, step in enumerate(steps):
            if str(number) not in skipped_steps and step.__name__ not in skipped_steps:
                scenario.messages.append(f"step {number}: {step.__name__}")
                scenario.seed_step([seed, number])
                step(scenario)
                scenario.check_index()
    except BaseException as error:
        error.add_note("\n".join([f"seed {seed}: {profile}", *scenario.messages]))
        raise
    return scenario
