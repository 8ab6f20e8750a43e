"""An answer that its node estimates to be below the recall target is refused or flagged."""

import numpy as np
import pytest

import flashvec
from harness.recall import TARGET
from test_drift import NO_AUDITS
from test_filter_recall import write_input
from test_precise_lists import K, generate_rows_and_log, list_nearest_ids, measure_remaining_recalls


@pytest.mark.parametrize(
    ("options", "cause"),
    [({}, r"behind \d+ denied or excluded ids"), ({"filter": {"is_near": False}}, "the filter")],
)
def test_rows_that_the_codes_cannot_rank_are_refused_or_flagged(
    start_cluster, tmp_path, options, cause
):
    cluster = start_cluster(nodes=2, settings=NO_AUDITS)
    base, log = generate_rows_and_log()
    is_near = np.isin(np.arange(len(base)), list_nearest_ids(base))
    path, build_options = write_input(tmp_path, base, log, is_near=is_near)
    build_options |= {"k_range": f"{K}:{K}", "max_excluded_ids": 0, "no_precise_lists": True}
    cluster.build("items", path, "cosine", **build_options)
    client = cluster.connect()
    assert not client.search(
        "items", base[0], K, timeout=60, allow_below_target=True
    ).is_below_target
    if not options:
        cluster.connect_admin().deny_ids("items", np.flatnonzero(is_near))

    message = f"below the target of 0.9.* {cause}.* --encoding raw.* allow_below_target"
    with pytest.raises(flashvec.FailedPreconditionError, match=message):
        client.search("items", base[0], K, timeout=60, **options)
    options = options | {"allow_below_target": True}
    result = client.search("items", base[0], K, timeout=60, **options)
    assert result.is_below_target
    assert len(result.ids) == K
    assert not is_near[result.ids].any()
    assert measure_remaining_recalls(cluster, base, **options).mean() < TARGET
