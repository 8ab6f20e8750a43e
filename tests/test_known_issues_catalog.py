"""Open bugs of the catalog; see "Known issues" in README.md."""

import pytest

import flashvec
from harness import generate_dataset
from harness.evicted_nodes import return_evicted_nodes


@pytest.mark.xfail(
    reason="two silent members of three may still be serving",
    raises=flashvec.FailedPreconditionError,
    strict=True,
)
def test_three_of_five_nodes_suffice_after_two_of_them_were_evicted(start_cluster, tmp_path):
    dataset = generate_dataset(tmp_path, 2000, dimension=16)
    index = return_evicted_nodes(start_cluster, dataset, have_stopped=False)
    assert index.admin.deny_ids(index.name, [1]).denied_id_count == 2
