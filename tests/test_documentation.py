"""Runs the demo and the commands of the tutorial, and checks the manual against the program."""

import os
import re
import sys

import pytest

from harness import BINARY, REPOSITORY, run_command, run_flashvec
from harness.command import ENVIRONMENT

PAGES = sorted(
    page
    for pattern in ("*.md", "benchmarks/**/*.md", "docs/**/*.md", "journal/**/*.md", "tests/*.md")
    for page in REPOSITORY.glob(pattern)
)


def run_script(arguments, directory):
    environment = ENVIRONMENT | {
        "PATH": f"{BINARY.parent}:{os.environ['PATH']}",
        "PYTHONPATH": str(REPOSITORY / "python"),
        "TMPDIR": str(directory),
    }
    return run_command(*arguments, cwd=directory, env=environment).stdout


def test_demo_prints_recall_and_latency_and_cleans_up(tmp_path):
    output = run_script([REPOSITORY / "scripts/demo.sh"], tmp_path)
    assert re.search(r"Latency +mean .*\nRecall +mean .*Stopped \d+ processes", output, re.S)
    assert list(tmp_path.iterdir()) == []


def run_session(commands, directory):
    """Runs shell commands that start a cluster in the subdirectory `cluster`."""
    try:
        return run_script(["bash", "-euc", commands], directory)
    finally:
        run_flashvec("cluster", "down", directory=directory / "cluster", check=False)


def test_readme_commands_run_as_written(tmp_path):
    blocks = re.findall(r"```sh\n(.*?)```", (REPOSITORY / "README.md").read_text(), re.S)
    (commands,) = (block for block in blocks if "cluster up" in block)
    run_session(commands.replace("./run flashvec", "flashvec"), tmp_path)
    assert '"ids"' in (tmp_path / "results.jsonl").read_text()


def run_page(name, directory):
    text = (REPOSITORY / "docs/guides" / name).read_text()
    commands = [
        code if language == "sh" else f"{sys.executable} - <<'END'\n{code}END\n"
        for language, code in re.findall(r"```(sh|python)\n(.*?)```", text, re.S)
    ]
    return run_session("".join(commands), directory)


def test_tutorial_runs_as_written(tmp_path):
    output = run_page("tutorial.md", tmp_path)
    assert re.search(r"\n1 +serving.*\n2 +rolled_back", output)
    assert (tmp_path / "results.parquet").exists()


RECIPE_OUTPUTS = {
    "feed": "Repeated videos: 0\nMost from one creator: 3\nUpload found: True\n"
    "Found after takedown: False\n",
    "ads": "All bids reach the floor: True\nExhausted ads shown: 0 of 500\n",
    "shop": "Similar products: 20\nPrice: 9.99 Deleted product found: False\n",
}


@pytest.mark.parametrize("name", RECIPE_OUTPUTS)
def test_recipe_runs_as_written(tmp_path, name):
    assert RECIPE_OUTPUTS[name] in run_page(f"recipes/{name}.md", tmp_path)


def test_every_command_is_in_the_manual():
    commands = re.findall(r"^  ([a-z][a-z-]+) ", run_flashvec("--help").stdout, re.M)
    manual = (REPOSITORY / "docs/reference/cli.md").read_text()
    assert "export-ids" in commands
    assert [command for command in commands if not re.search(f"`{command}[ `]", manual)] == []


@pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(REPOSITORY)))
def test_relative_links_resolve(page):
    targets = re.findall(r"\]\((?!https?:)([^)#\s]+)[)#]", page.read_text())
    assert [target for target in targets if not (page.parent / target).exists()] == []


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.M)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_linked_sections_exist():
    broken_links = [
        f"{page.relative_to(REPOSITORY)}: {target}#{anchor}"
        for page in PAGES
        for target, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#([^)]+)\)", page.read_text())
        if anchor not in list_anchors(page.parent / target if target else page)
    ]
    assert broken_links == []


def test_pages_that_the_source_names_exist():
    sources = [path for pattern in ("*.cc", "*.h") for path in (REPOSITORY / "src").rglob(pattern)]
    text = "".join(path.read_text() for path in sources)
    names = set(re.findall(r"(?:docs|journal)/[a-z/-]+\.md", text))
    assert "docs/internals/format.md" in names
    assert [name for name in sorted(names) if not (REPOSITORY / name).exists()] == []
