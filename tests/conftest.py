"""Fixtures of the tests that run real flashvec processes; see harness/."""

import contextlib
import os

import pytest

from generate_stubs import generate_stubs

# The flashvec package, which the harness imports, needs its generated modules.
if "PYTEST_XDIST_WORKER" not in os.environ:
    generate_stubs()
pytest.register_assert_rewrite("harness")

from harness import Cluster  # noqa: E402

# By default every node of a small cluster would hold all of a small index, and no query would need
# a second node.
Cluster.default_settings = {"controller.shards_per_node": 1}


@contextlib.contextmanager
def open_cluster_factory(tmp_path_factory):
    with contextlib.ExitStack() as stack:

        def start_cluster(**options):
            return stack.enter_context(Cluster(tmp_path_factory.mktemp("cluster"), **options))

        yield start_cluster


@pytest.fixture
def start_cluster(tmp_path_factory):
    """Starts clusters with the options of `Cluster`, and stops them after the test."""
    with open_cluster_factory(tmp_path_factory) as factory:
        yield factory


@pytest.fixture(scope="module")
def start_module_cluster(tmp_path_factory):
    """The same for clusters that the tests of one file share."""
    with open_cluster_factory(tmp_path_factory) as factory:
        yield factory
