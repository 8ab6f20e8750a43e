"""Checks the dependencies between the directories under src/."""

import graphlib
import re
from collections import defaultdict

from harness import REPOSITORY

SOURCE_DIRECTORY = REPOSITORY / "src"
NON_LIBRARY_PATH = re.compile(r"(^|/)testing/|_(test|benchmark|fuzzer)\.cc$")


def read_directory_dependencies():
    """Maps each directory to the other directories whose headers its library sources include."""
    dependencies = defaultdict(set)
    for path in [*SOURCE_DIRECTORY.rglob("*.h"), *SOURCE_DIRECTORY.rglob("*.cc")]:
        relative_path = path.relative_to(SOURCE_DIRECTORY)
        if NON_LIBRARY_PATH.search(str(relative_path)):
            continue
        directory = str(relative_path.parent)
        included_directories = re.findall(r'^#include "(.+)/[^/]+"', path.read_text(), re.M)
        dependencies[directory] |= set(included_directories) - {directory}
    return dependencies


def test_includes_form_no_cycle_between_directories():
    dependencies = read_directory_dependencies()
    assert "index/encoding" in dependencies["index/scan"]
    # Raises CycleError, which lists the directories of a cycle.
    graphlib.TopologicalSorter(dependencies).prepare()
