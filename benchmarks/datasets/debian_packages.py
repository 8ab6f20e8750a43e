"""Downloads Debian packages and extracts files from them."""

import re
import shutil
import subprocess
import tarfile
import tempfile
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from benchmarks.datasets.context import BuildContext, DatasetError, log_progress


@dataclass(frozen=True)
class PackageSource:
    """A Debian package and a regular expression that selects file paths in it."""

    package_name: str
    path_pattern: str


def run_command(arguments: Sequence[str], working_directory: Path, failure_hint: str) -> str:
    """Run arguments in working_directory and return stdout; raise DatasetError on failure."""
    if shutil.which(arguments[0]) is None:
        raise DatasetError(f"required program '{arguments[0]}' is not in PATH")
    result = subprocess.run(arguments, cwd=working_directory, capture_output=True, text=True)
    if result.returncode != 0:
        raise DatasetError(
            f"'{' '.join(arguments)}' exited with status {result.returncode}; "
            f"{failure_hint}\n{result.stderr}"
        )
    return result.stdout


def download_package(package_name: str, download_directory: Path) -> Path:
    """Return the .deb file of package_name, downloading it unless it is cached."""
    file_pattern = f"{package_name}_*.deb"
    if not any(download_directory.glob(file_pattern)):
        # Stage the download so that an interrupted transfer is never cached.
        with tempfile.TemporaryDirectory(dir=download_directory) as staging_directory:
            run_command(
                ["apt-get", "download", package_name],
                Path(staging_directory),
                "run 'apt-get update' and check that the Debian 12 main archive is configured",
            )
            for path in Path(staging_directory).glob(file_pattern):
                path.rename(download_directory / path.name)
    package_path = max(download_directory.glob(file_pattern))
    log_progress(f"using {package_path.name}")
    return package_path


def extract_package_files(
    source: PackageSource, package_path: Path, temporary_directory: Path
) -> list[Path]:
    """Extract the regular files matching source.path_pattern; return them in archive path order."""
    output_directory = temporary_directory / source.package_name
    output_directory.mkdir()
    extracted_paths: dict[str, Path] = {}
    command = ["dpkg-deb", "--fsys-tarfile", str(package_path)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout is not None
        try:
            with tarfile.open(fileobj=process.stdout, mode="r|", bufsize=1 << 16) as archive:
                for member in archive:
                    if member.isfile() and re.search(source.path_pattern, member.name):
                        path = output_directory / f"{len(extracted_paths)}-{Path(member.name).name}"
                        contents = archive.extractfile(member)
                        assert contents is not None
                        path.write_bytes(contents.read())
                        extracted_paths[member.name] = path
        except tarfile.TarError as error:
            raise DatasetError(f"cannot read {package_path}: {error}") from error
        process.stdout.read()
    if process.returncode != 0:
        raise DatasetError(f"dpkg-deb exited with status {process.returncode} on {package_path}")
    if not extracted_paths:
        raise DatasetError(f"no path in {package_path.name} matches {source.path_pattern!r}")
    return [extracted_paths[name] for name in sorted(extracted_paths)]


def fetch_source_files(sources: Sequence[PackageSource], context: BuildContext) -> list[Path]:
    """Download sources and return the selected files in a deterministic order."""
    package_paths = [
        download_package(source.package_name, context.download_directory) for source in sources
    ]
    extract_files = partial(extract_package_files, temporary_directory=context.temporary_directory)
    with ThreadPoolExecutor(context.job_count) as pool:
        return [path for paths in pool.map(extract_files, sources, package_paths) for path in paths]
