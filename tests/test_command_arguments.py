"""A command does what its arguments say, or reports a usage error."""

import struct

import pytest

from harness import run_flashvec


@pytest.mark.parametrize(
    "arguments", [("rollback", "items"), ("deny", "items", 7), ("verify", "items")]
)
def test_version_option_of_a_command_without_one_is_a_usage_error(arguments):
    process = run_flashvec(*arguments, version=1, check=False)
    assert (process.returncode, process.stdout) == (2, "")
    assert "--version" in process.stderr


def test_version_option_alone_prints_the_release():
    assert run_flashvec("--version").stdout.startswith("flashvec 0.")


def test_integers_with_leading_zeros_are_decimal(tmp_path):
    path = tmp_path / "items.fbin"
    run_flashvec("generate", output=path, count="010", dimension="016")
    assert struct.unpack_from("<II", path.read_bytes()) == (10, 16)
