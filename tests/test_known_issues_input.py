"""Open bugs of input files; see "Known issues" in README.md."""

import json

import numpy as np
import pytest

VECTORS = np.random.default_rng(0).normal(size=(120, 4)).astype(np.float32)
OPTIONS = {"metric": "l2", "encoding": "raw", "k_range": "1:2"}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=1)


@pytest.mark.xfail(reason="the names of the parts do not state their count", strict=True)
def test_export_without_its_last_part_is_refused(cluster, tmp_path):
    for number, part in enumerate(np.split(VECTORS, 3)[:-1]):
        np.save(tmp_path / f"part-{number}.npy", part)
    cluster.run_failing("build", "partial", input=tmp_path, **OPTIONS)


@pytest.mark.xfail(reason="the file has the bytes of the list 0, 1, 2", strict=True)
def test_header_of_an_unnamed_series_of_the_ids_1_and_2_is_not_denied(cluster, tmp_path):
    np.save(tmp_path / "items.npy", VECTORS)
    cluster.build("items", tmp_path / "items.npy", **OPTIONS)
    (tmp_path / "series.csv").write_text("0\n1\n2\n")
    cluster.run("deny", "items", ids=tmp_path / "series.csv")
    assert cluster.search("items", tmp_path / "items.npy", 1)[0]["ids"] == [0]


@pytest.mark.xfail(reason="both recorded paths resolve to the remaining file", strict=True)
def test_lost_part_with_the_name_of_another_is_refused(cluster, tmp_path):
    paths = [tmp_path / "part-0.npy", tmp_path / "late/part-0.npy"]
    np.save(paths[0], VECTORS)
    (tmp_path / "_SUCCESS").write_text(json.dumps({"filenames": list(map(str, paths))}))
    cluster.run_failing("build", "lost", input=tmp_path, **OPTIONS)
