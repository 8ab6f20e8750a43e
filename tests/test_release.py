"""The release archive and the wheel, used from outside the checkout and its environment."""

import sys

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
    get_output("pip", "install", "--no-index", "--no-deps", "--target=site", wheel, **ENVIRONMENT)
    assert sys.prefix not in get_output("ldd", "bin/flashvec", PATH="/usr/bin:/bin")

    try:
        get_output("bin/flashvec", "cluster", "up", "--directory=cluster", "--workers=1")
        output = get_output(sys.executable, "-c", CLIENT_SCRIPT, PYTHONPATH=tmp_path / "site")
    finally:
        run_flashvec("cluster", "down", directory=tmp_path / "cluster", check=False)
    assert output.split() == [str(tmp_path / "site/flashvec/__init__.py"), "1007"]
