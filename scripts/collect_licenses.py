"""Lists the conda packages that the archive or the wheel bundles, and copies their licenses.

Usage: collect_licenses.py ENVIRONMENT ARCHIVE_ROOT
"""

import json
import shutil
import sys
from pathlib import Path

# Static and header-only libraries, whose code is inside the binary.
COMPILED_IN_PACKAGES = {"asio", "cli11", "cpp-httplib", "eigen", "libhwy", "nlohmann_json"}
WHEEL_LIBRARY_PREFIX = "flashvec-"


def collect_licenses(environment: Path, root: Path) -> None:
    bundled_files = {
        f"{path.parent.name}/{path.name.removeprefix(WHEEL_LIBRARY_PREFIX)}"
        for path in root.glob("*/*")
    }
    output_directory = root / "third_party"
    output_directory.mkdir(exist_ok=True)
    lines = []
    for path in sorted(environment.glob("conda-meta/*.json")):
        package = json.loads(path.read_text())
        name = package["name"]
        if name not in COMPILED_IN_PACKAGES and bundled_files.isdisjoint(package["files"]):
            continue
        lines.append(f"{name} {package['version']} (conda-forge): {package.get('license')}\n")
        license_directory = Path(package.get("extracted_package_dir", ""), "info/licenses")
        if license_directory.is_dir():
            shutil.copytree(license_directory, output_directory / name, dirs_exist_ok=True)
    (output_directory / "PACKAGES.txt").write_text("".join(lines))


if __name__ == "__main__":
    collect_licenses(*map(Path, sys.argv[1:]))
