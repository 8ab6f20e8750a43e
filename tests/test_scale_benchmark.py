"""scale_benchmark plans every stage of a large build with the current planner."""

import re
from pathlib import Path

from harness import run_command
from harness.command import BINARY

FLASH_BUDGET_BYTES = 1150


def test_projection_ends_and_keeps_the_flash_budget(tmp_path):
    result = run_command(
        Path(BINARY).with_name("scale_benchmark"), "--directory", tmp_path / "scale",
        "--vectors", "1e8", "--dimension", 16, "--profile_vectors", 30_000, "--threads", 3,
    )  # fmt: skip
    for stage in ("size-lists", "trial", "pack", "shard", "calibrate"):
        assert re.search(rf"^{stage} +\d+", result.stdout, re.MULTILINE), result.stdout
    drive_bytes = int(re.search(r"drives: (\d+) bytes per vector", result.stdout)[1])
    assert FLASH_BUDGET_BYTES / 2 < drive_bytes <= FLASH_BUDGET_BYTES * 1.01
