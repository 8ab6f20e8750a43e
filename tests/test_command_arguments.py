"""A command does what its arguments say, or reports a usage error."""

import re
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


# Each command line has its required options, and is followed by its options that take a path.
PATH_OPTIONS = {
    "status": "--config",
    "cluster up --directory /dev/null": "--directory --drive-directory --store",
    "cluster down": "--directory",
    "build items --input a": "--input --ids --queries --canary-queries --exclude",
    "recalibrate items": "--queries",
    "upsert items --input a": "--input --ids --exclude",
    "update items --input a": "--input --ids --exclude",
    "delete items 7": "--ids",
    "deny items 7": "--ids",
    "allow items 7": "--ids",
    "get items 7": "--ids --output",
    "search items -k 1 --queries a": "--queries --exclude --exclude-ids --output",
    "export-ids items": "--output",
    "generate --count 1": "--output",
    "bench items --saturate --queries a": "--queries --exclude-ids --groundtruth --save-run",
    "bench items --rate 1 --queries a": "--timeline --request-log",
    "bench items --rate 1 --queries a --write-rate 1": "--upserts --updates",
    "bench items --rate 1 --queries a --write-rate 1 --upserts a": "--upsert-ids",
    "bench-merge": "first.run",
}


@pytest.mark.parametrize("command", PATH_OPTIONS)
def test_empty_path_is_a_usage_error(command, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for option in PATH_OPTIONS[command].split():
        arguments = re.sub(rf" {option} \S+", "", command).split()
        process = run_flashvec(*arguments, option, "", check=False)
        assert process.returncode == 2, option
        assert "the path is empty" in process.stderr, option
