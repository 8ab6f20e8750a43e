"""The installed C++ client, used by the example from outside the source tree."""

import shutil

import pytest

from harness import BINARY, REPOSITORY, generate_dataset, run_command

BUILD_DIRECTORY = BINARY.parents[1]


@pytest.mark.skipif(
    BUILD_DIRECTORY.name != "release", reason="the example does not link a sanitizer's runtime"
)
def test_example_builds_against_the_installed_package_and_searches(start_cluster, tmp_path):
    prefix, source, build = tmp_path / "prefix", tmp_path / "source", tmp_path / "build"
    run_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", prefix)
    shutil.copytree(REPOSITORY / "examples/cpp", source)
    run_command("cmake", "-GNinja", "-S", source, "-B", build, f"-DCMAKE_PREFIX_PATH={prefix}")
    run_command("cmake", "--build", build)

    cluster = start_cluster(nodes=2)
    dataset = generate_dataset(tmp_path)
    cluster.build("items", dataset.base_path, k_range="1:10")
    addresses = [cluster.read_config(f"node{i}")["node"]["native_address"] for i in range(2)]
    query = dataset.queries[0]
    expected_ids = cluster.connect().search("items", query, k=10, timeout=60).ids.tolist()

    def search(index):
        command = [build / "search_example", index, 10, *addresses]
        return run_command(*command, input=" ".join(map(repr, query.tolist())), check=False)

    assert [int(line.split()[0]) for line in search("items").stdout.splitlines()] == expected_ids
    assert search("missing").stderr.startswith("NOT_FOUND")
