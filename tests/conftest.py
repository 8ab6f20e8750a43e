"""Fixtures of the tests that run real flashvec processes; see harness/."""

import contextlib
import os
import shutil

import pytest

from generate_stubs import generate_stubs

# The flashvec package, which the harness imports, needs its generated modules.
if "PYTEST_XDIST_WORKER" not in os.environ:
    generate_stubs()
pytest.register_assert_rewrite("harness")

from harness import REPOSITORY, Cluster, run_command  # noqa: E402


def link_client_library():
    """Gives the package in python/ its C++ client. Python cannot load a sanitized one."""
    build_directory = REPOSITORY / "out/release"
    run_command("cmake", "--build", build_directory, "--target", "flashvec_client_shared")
    link = REPOSITORY / "python/flashvec/lib/libflashvec_client.so"
    if not link.is_symlink():
        link.parent.mkdir(exist_ok=True)
        link.unlink(missing_ok=True)
        link.symlink_to(os.path.relpath(build_directory / "src/client" / link.name, link.parent))


def enter_network_namespace():
    """Keeps parallel tests from taking the ports of a stopped cluster. Needs root and `ip`."""
    if shutil.which("ip"):
        with contextlib.suppress(PermissionError):
            os.unshare(os.CLONE_NEWNET)
            run_command("ip", "link", "set", "lo", "up")


if "PYTEST_XDIST_WORKER" in os.environ:
    enter_network_namespace()
else:
    link_client_library()

# By default every node of a small cluster would hold all of a small index, and no query would need
# a second node.
Cluster.default_settings = {"controller.shards_per_node": 1}

# These take minutes, and each of their tests starts its own cluster.
DISTRIBUTED_FILE_NAMES = (
    "test_acknowledged_changes.py",
    "test_node_availability.py",
    "test_serving_faults.py",
    "test_write_faults.py",
)


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Keeps the tests of every other file in one process, because they may share a cluster."""
    for item in items:
        if item.path.name not in DISTRIBUTED_FILE_NAMES:
            item.add_marker(pytest.mark.xdist_group(item.path.stem))


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    """In CI, a test that lacks what it needs fails instead of being skipped."""
    report = yield
    if os.environ.get("CI") and report.skipped and not hasattr(report, "wasxfail"):
        report.outcome = "failed"
    return report


@contextlib.contextmanager
def open_cluster_factory(tmp_path_factory, session):
    failure_count, directories = session.testsfailed, []
    with contextlib.ExitStack() as stack:

        def start_cluster(**options):
            directories.append(tmp_path_factory.mktemp("cluster"))
            return stack.enter_context(Cluster(directories[-1], **options))

        yield start_cluster
    # The clusters of all tests together take tens of GB.
    if session.testsfailed == failure_count:
        for directory in directories:
            shutil.rmtree(directory, ignore_errors=True)


@pytest.fixture
def start_cluster(tmp_path_factory, request):
    """Starts clusters with the options of `Cluster`, and stops them after the test."""
    with open_cluster_factory(tmp_path_factory, request.session) as factory:
        yield factory


@pytest.fixture(scope="module")
def start_module_cluster(tmp_path_factory, request):
    """The same for clusters that the tests of one file share."""
    with open_cluster_factory(tmp_path_factory, request.session) as factory:
        yield factory
