"""Open bugs that the model test has found, each with the first steps of a seed that shows it."""

import pytest

from lifecycle_model.runner import draw_plan, run_steps


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the command validates its file before it sends it"
)
def test_write_command_is_repeated_after_its_attribute_is_removed(start_cluster):
    seed = 66
    profile, steps = draw_plan(seed)
    run_steps(start_cluster, seed, profile, steps[:8])
