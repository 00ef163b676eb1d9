"""The documents keep up with the code and with each other. test_wheel.py runs their examples."""

import ast
import re
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path

import pytest

from harness import Cluster

ROOT = Path(__file__).parent.parent
PAGES = [
    page
    for pattern in ("*.md", "testing/*/*.md", "benchmarks/results/*.md", "docs/**/*.md", "journal/**/*.md")
    for page in ROOT.glob(pattern)
]


def prose(page: Path) -> str:
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.DOTALL | re.MULTILINE)


def links(page: Path) -> list[tuple[Path, str]]:
    """The file and the heading that each link within the repository names."""
    found = re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", prose(page))
    return [((page.parent / (path or page.name)).resolve(), heading) for path, heading in found]


def headings(page: Path) -> set[str]:
    titles = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", title).lower().replace(" ", "-") for title in titles}


@pytest.mark.parametrize(
    ("script", "file"),
    [
        ("write-api-reference", "docs/reference/api.md"),
        ("write-counters-stub", "python/embank/_counters.pyi"),
    ],
)
def test_generated_files_are_what_the_code_says(script: str, file: str) -> None:
    written = subprocess.check_output([sys.executable, ROOT / "scripts" / script], text=True)
    assert (ROOT / file).read_text() == written, f"{file} is stale: run `make docs`"


def test_every_link_leads_somewhere() -> None:
    broken = [
        f"{page.relative_to(ROOT)}: {target.name}#{heading}"
        for page in PAGES
        for target, heading in links(page)
        if not target.exists() or (heading and heading not in headings(target))
    ]
    assert not broken


def test_the_contents_link_every_page_of_the_docs() -> None:
    linked = {target for page in ("README.md", "docs/README.md") for target, _ in links(ROOT / page)}
    assert not {page.resolve() for page in (ROOT / "docs").rglob("*.md")} - linked


def test_the_quick_start_resumes_on_a_cluster_with_more_ranks(tmp_path: Path) -> None:
    page = (ROOT / "docs/guide/quickstart.md").read_text()
    [script] = re.findall(r"^```python\n(.*?)^```", page, re.DOTALL | re.MULTILINE)
    (tmp_path / "train.py").write_text(script)

    def printed_steps(*arguments: str) -> list[str]:
        command = [sys.executable, *arguments]
        output = subprocess.check_output(command, cwd=tmp_path, text=True, timeout=300)
        return re.findall(r"^step (\d+)", output, re.MULTILINE)

    assert printed_steps("train.py") == ["100", "200"]
    torchrun = ["-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1", "--nproc-per-node=2"]
    with Cluster(tmp_path, servers=2, shards=4) as cluster:
        assert printed_steps(*torchrun, "train.py", "--cluster", cluster.address, "--steps", "300") == ["300"]


def test_every_alert_names_a_section_of_the_runbook() -> None:
    named = set(re.findall(r"runbook\.md#([\w-]+)", (ROOT / "deploy/monitoring/alerts.yml").read_text()))
    assert named and named <= headings(ROOT / "docs/operate/runbook.md")


def expected_failures() -> set[str]:
    """The title of each `known_issue`, `xfail` and `should_panic(expected = "known issue: ...")`."""
    titles = set()
    for file in [*ROOT.glob("tests/**/*.py"), *ROOT.glob("testing/audit/tests/*.py")]:
        for call in ast.walk(ast.parse(file.read_text())):
            if isinstance(call, ast.Call) and ast.unparse(call.func) in ("known_issue", "pytest.mark.xfail"):
                words = [*call.args, *(it.value for it in call.keywords if it.arg == "reason")]
                titles |= {it.value for it in words if isinstance(it, ast.Constant)}
    for file in [*ROOT.glob("crates/**/*.rs"), *ROOT.glob("testing/sim/**/*.rs")]:
        titles |= set(re.findall(r'expected = "known issue: (.*)"', file.read_text()))
    return titles


def test_the_known_issues_are_the_tests_that_are_expected_to_fail() -> None:
    page = (ROOT / "docs/reference/known-issues.md").read_text()
    listed = re.findall(r"^\| \*\*(.*?)\*\*", page, re.MULTILINE)

    def plain(titles: Iterable[str]) -> set[str]:
        return {title.lower().replace("`", "") for title in titles}

    assert plain(listed) == plain(expected_failures())


def test_the_known_issues_link_every_case() -> None:
    linked = {target for target, _ in links(ROOT / "docs/reference/known-issues.md")}
    assert not {it.resolve() for it in ROOT.glob("tests/known_issues/cases/*/[a-z]*.py")} - linked
