"""An open bug of the HTTP interface; see the README."""

import http.client

import numpy as np
import pytest

from harness.written_index import WrittenIndex
from test_readiness import send_request


@pytest.mark.xfail(reason="the parser sees an integer", raises=AssertionError, strict=True)
def test_float_attribute_takes_a_large_float_as_javascript_prints_it(start_cluster):
    cluster = start_cluster(nodes=1, workers=1)
    vectors = np.random.default_rng(1).standard_normal((400, 8), np.float32)
    WrittenIndex(cluster, "items", vectors, {"score": [0.5] * 400}, "l2", k_range="10:10")
    body = {"ids": [0], "attributes": {"score": [1234567890123456800]}}
    status, text = send_request(cluster, "/v1/indexes/items/update", body)
    assert status == http.client.OK, text
