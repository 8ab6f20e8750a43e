"""A new version is subject to the limit of upserted rows before it is served."""

import pytest

from test_builds_beside_compactions import replace_all_rows
from test_versions_with_writes import ROW_COUNT, start_mirrored_index


@pytest.mark.parametrize("call_count", [1, 4])
def test_version_beyond_the_limit_is_compacted_before_it_is_served(start_cluster, call_count):
    index = start_mirrored_index(start_cluster, {"controller.min_upsert_limit_rows": 3 * ROW_COUNT})
    index.build_version(no_publish=True, **index.export_rows())
    replace_all_rows(index, call_count)
    index.cluster.run("publish", "items", 2)
    was_compacted = "before it is loaded" in index.cluster.read_log("controller0")
    assert was_compacted == (call_count > 3)
    index.check_rows()
