"""Changes the wall clock of single processes, with the preload library of wall_clock.c."""

import os
from pathlib import Path

from harness.command import run_command

DAY_SECONDS = 24 * 3600


def create_wall_clock_environment(directory, *, offset_s=0, backstep_s=0):
    """Compiles the library into `directory`, and returns the variables that load it."""
    library_path = Path(directory, "wall_clock.so")
    if not library_path.exists():
        source_path = Path(__file__).with_suffix(".c")
        run_command("gcc", "-O2", "-shared", "-fPIC", source_path, "-ldl", "-o", library_path)
    return {
        "LD_PRELOAD": str(library_path),
        "WALL_CLOCK_OFFSET_S": str(offset_s),
        "WALL_CLOCK_BACKSTEP_S": str(backstep_s),
        # ASan would refuse to start after another library, although that one forwards to it.
        "ASAN_OPTIONS": f"{os.environ.get('ASAN_OPTIONS', '')} verify_asan_link_order=0",
    }
