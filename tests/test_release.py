"""The release archive and the wheel, used from outside the checkout and its environment."""

import sys
import tomllib

from harness import BINARY, REPOSITORY, run_command, run_flashvec
from harness.command import ENVIRONMENT

CLIENT_SCRIPT = """
import numpy as np, pyarrow as pa, pyarrow.parquet as pq
import flashvec

vectors = np.random.default_rng(0).normal(size=(500, 8))
pq.write_table(pa.table({"id": 1000 + np.arange(500), "vector": list(vectors)}), "items.parquet")
flashvec.AdminClient.from_config("cluster/cluster.toml").build("items", "items.parquet", "l2")
client = flashvec.Client.from_config("cluster/cluster.toml")
print(flashvec.__file__, *client.search("items", vectors[7], k=1, timeout=60).ids)
"""


def test_archive_and_wheel_build_an_index_from_parquet(tmp_path):
    def get_output(*command, **environment):
        return run_command(*command, cwd=tmp_path, env=environment).stdout

    variables = ENVIRONMENT | {"CMAKE_PREFIX_PATH": sys.prefix, "FLASHVEC_BINARY": BINARY}
    archive, wheel = get_output(REPOSITORY / "scripts/package.sh", tmp_path, **variables).split()
    get_output("tar", "--extract", "--file", archive, "--strip-components=1", **ENVIRONMENT)
    for pattern in ("*.md", "benchmarks/**/*.md", "docs/**/*.md", "journal/**/*.md"):
        pages = [page.relative_to(REPOSITORY) for page in REPOSITORY.glob(pattern)]
        assert [page for page in pages if not (tmp_path / page).exists()] == []
    get_output("pip", "install", "--no-index", "--no-deps", "--target=site", wheel, **ENVIRONMENT)
    assert sys.prefix not in get_output("ldd", "bin/flashvec", PATH="/usr/bin:/bin")
    assert sys.prefix not in get_output("ldd", "lib/libflashvec_client.so", PATH="/usr/bin:/bin")
    wheel_library = "site/flashvec/lib/libflashvec_client.so"
    assert sys.prefix not in get_output("ldd", wheel_library, PATH="/usr/bin:/bin")
    example_variables = ENVIRONMENT | {"CMAKE_PREFIX_PATH": tmp_path}
    get_output("cmake", "-GNinja", "-Sexamples/cpp", "-Bbuild", **example_variables)
    get_output("cmake", "--build", "build", **example_variables)
    protos = list(tmp_path.glob("include/flashvec/v1/*.proto"))
    get_output("protoc", f"-I{tmp_path}/include", "-odescriptors", *protos, **ENVIRONMENT)
    assert all("option go_package" in path.read_text() for path in protos)

    try:
        get_output("bin/flashvec", "cluster", "up", "--directory=cluster", "--workers=1")
        output = get_output(sys.executable, "-c", CLIENT_SCRIPT, PYTHONPATH=tmp_path / "site")
        node = tomllib.loads((tmp_path / "cluster/node0/config.toml").read_text())["node"]
        example = [tmp_path / "build/search_example", "items", 3, node["native_address"]]
        assert len(run_command(*example, input="1 " * 8, env={}).stdout.splitlines()) == 3
    finally:
        run_flashvec("cluster", "down", directory=tmp_path / "cluster", check=False)
    assert output.split() == [str(tmp_path / "site/flashvec/__init__.py"), "1007"]
