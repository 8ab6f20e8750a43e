"""Seeded sequences of writes, builds and recoveries, compared with a reference model."""

import os

import pytest

from lifecycle_model.runner import draw_plan, run_steps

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
