"""The release archive and the wheel, used from outside the checkout and its environment."""

import subprocess
import sys

from harness import BINARY, REPOSITORY, run_flashvec
from harness.command import COMMAND_TIMEOUT_SECONDS, ENVIRONMENT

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
    def run_command(*command, **environment):
        return subprocess.check_output(
            command, cwd=tmp_path, env=environment, text=True, timeout=COMMAND_TIMEOUT_SECONDS
        )

    variables = ENVIRONMENT | {"CMAKE_PREFIX_PATH": sys.prefix, "FLASHVEC_BINARY": BINARY}
    archive, wheel = run_command(REPOSITORY / "scripts/package.sh", tmp_path, **variables).split()
    run_command("tar", "--extract", "--file", archive, "--strip-components=1", **ENVIRONMENT)
    run_command("pip", "install", "--no-index", "--no-deps", "--target=site", wheel, **ENVIRONMENT)
    assert sys.prefix not in run_command("ldd", "bin/flashvec", PATH="/usr/bin:/bin")

    try:
        run_command("bin/flashvec", "cluster", "up", "--directory=cluster", "--workers=1")
        output = run_command(sys.executable, "-c", CLIENT_SCRIPT, PYTHONPATH=tmp_path / "site")
    finally:
        run_flashvec("cluster", "down", directory=tmp_path / "cluster", check=False)
    assert output.split() == [str(tmp_path / "site/flashvec/__init__.py"), "1007"]
