"""Open bugs of drive space; see docs/known-issues.md."""

import pytest

from test_precise_list_space import run_daily_builds


@pytest.mark.xfail(reason="the other indexes free space only by their next builds", strict=False)
@pytest.mark.parametrize("indexes", [2 * "abc" + "d", 3 * "abc"])
def test_added_index_fits_beside_precise_lists_with_two_replicas(start_cluster, tmp_path, indexes):
    run_daily_builds(start_cluster, tmp_path, 16, indexes, nodes=2, replicas=2)
