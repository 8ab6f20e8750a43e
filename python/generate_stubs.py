"""Generates flashvec/v1/*_pb2.py and .pyi from the public protos.

Usage: generate_stubs.py [OUTPUT_DIRECTORY], by default the directory of this script.
"""

import sys
import tempfile
from pathlib import Path

from grpc_tools import protoc

PACKAGE_ROOT = Path(__file__).resolve().parent
PROTO_ROOT = PACKAGE_ROOT.parent / "proto"


def generate_stubs(output_directory: Path = PACKAGE_ROOT) -> None:
    """Replaces each file atomically, so that a concurrent import never sees a partial one."""
    protos = sorted(str(path) for path in PROTO_ROOT.glob("flashvec/v1/*.proto"))
    package_directory = output_directory / "flashvec" / "v1"
    package_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=output_directory) as staging:
        options = [f"--proto_path={PROTO_ROOT}", f"--python_out={staging}", f"--pyi_out={staging}"]
        if protoc.main(["protoc", *options, *protos]) != 0:
            raise RuntimeError(f"protoc failed on the protos in {PROTO_ROOT}")
        for path in Path(staging).glob("flashvec/v1/*"):
            path.replace(package_directory / path.name)


if __name__ == "__main__":
    generate_stubs(*(Path(argument) for argument in sys.argv[1:]))
