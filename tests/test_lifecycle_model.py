"""Seeded sequences of writes, builds and recoveries, compared with a reference model."""

import os

import pytest

from lifecycle_model.build_steps import build_same_model, change_space, create_index, derive_version
from lifecycle_model.recovery_steps import back_up_store, restore_backup
from lifecycle_model.runner import draw_plan, run_steps
from lifecycle_model.version_steps import roll_back

# Together they run every kind of step.
DEFAULT_SEEDS = "12,14,25,29,35"


def parse_seeds(text):
    """Returns [3, 10, 11] for "3,10-11"."""
    ranges = [part.split("-") for part in text.split(",")]
    return [seed for ends in ranges for seed in range(int(ends[0]), int(ends[-1]) + 1)]


@pytest.mark.parametrize("seed", parse_seeds(os.environ.get("FLASHVEC_MODEL_SEEDS", DEFAULT_SEEDS)))
def test_every_version_has_the_rows_of_the_model(start_cluster, seed):
    skipped_steps = os.environ.get("FLASHVEC_MODEL_SKIPPED_STEPS", "").split(",")
    run_steps(start_cluster, seed, *draw_plan(seed), skipped_steps)


def test_write_command_is_repeated_after_its_attribute_is_removed(start_cluster):
    seed = 66
    profile, steps = draw_plan(seed)
    run_steps(start_cluster, seed, profile, steps[:8])


def test_older_export_is_checked_in_an_index_that_was_created_again(start_cluster):
    seed = 241
    profile, steps = draw_plan(seed)
    run_steps(start_cluster, seed, profile, steps[:23])


@pytest.mark.parametrize(
    "steps",
    [
        [back_up_store, build_same_model],
        [back_up_store, change_space],
        [build_same_model, back_up_store, roll_back, derive_version],
        [back_up_store, build_same_model, build_same_model, roll_back],
    ],
    ids=["later_export", "other_space", "rollback", "rollback_to_later_export"],
)
def test_backup_lacks_the_served_version(start_cluster, steps):
    seed = 1
    run_steps(start_cluster, seed, draw_plan(seed)[0], [create_index, *steps, restore_backup])
