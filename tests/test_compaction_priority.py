"""The workers prefer the compaction that queries wait for."""

from test_builds_beside_compactions import list_builds, wait_for_compaction_of
from test_versions_with_writes import start_mirrored_index


def test_compaction_of_the_standby_yields_to_that_of_the_served_version(start_cluster):
    index = start_mirrored_index(start_cluster)
    index.build_version(**index.export_rows())
    index.write_rows(150)
    standby_build, served_build = (wait_for_compaction_of(index, version) for version in (1, 2))
    priorities = {build["version"]: build["priority"] for build in list_builds(index)}
    assert (priorities[standby_build], priorities[served_build]) == (10, 30)
