"""The generator of the `tower` dataset, with a small untrained model."""

import numpy as np
import pytest

from benchmarks.datasets.tower import model
from benchmarks.datasets.tower.generation import BLOCK_ROW_COUNT, TowerOptions, generate_rows
from benchmarks.fleet import dataset as fleet_dataset
from benchmarks.fleet.host import Host


@pytest.fixture
def model_path(tmp_path):
    random = np.random.default_rng(1)
    lengths = random.integers(10, 20, 500)
    layer_shapes = [
        (model.WORD_DIMENSION, model.HIDDEN_DIMENSION),
        (model.HIDDEN_DIMENSION,),
        (model.HIDDEN_DIMENSION, model.OUTPUT_DIMENSION),
    ]
    path = tmp_path / fleet_dataset.MODEL_KEY
    np.savez(
        path,
        metric="ip",
        word_ids=random.integers(1000, size=lengths.sum()),
        lengths=lengths,
        word_vectors=random.standard_normal((1000, model.WORD_DIMENSION)),
        **{
            f"{kind}_{index}": random.standard_normal(shape, np.float32)
            for kind in model.ROW_KINDS
            for index, shape in enumerate(layer_shapes)
        },
    )
    return path


@pytest.mark.parametrize("kind", model.ROW_KINDS)
def test_a_fleet_host_generates_the_same_rows_from_any_first_row(model_path, kind):
    options = TowerOptions(model_path, norm_sigma=0.25)
    all_rows = generate_rows(options, kind, range(3 * BLOCK_ROW_COUNT))
    host = Host("a", model_path.parent, "a", [], [], [], [], "tower", options.norm_sigma)
    first_row = 2 * BLOCK_ROW_COUNT - 40
    contents = fleet_dataset.generate_rows(host, host.directory / "a.fbin", kind, first_row, 100)
    rows = fleet_dataset.parse_matrix(contents)
    assert np.array_equal(rows, all_rows[first_row : first_row + 100])
    assert len(np.unique(rows, axis=0)) == 100


def test_keep_mean_adds_one_offset_to_all_items(model_path):
    centered, uncentered = (
        generate_rows(TowerOptions(model_path, keep_mean=keep_mean), "items", range(100))
        for keep_mean in (False, True)
    )
    offsets = uncentered - centered
    assert np.linalg.norm(offsets[0]) > 1
    assert np.allclose(offsets, offsets[0], atol=1e-3)
