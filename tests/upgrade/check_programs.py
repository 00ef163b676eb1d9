"""An earlier release's documented programs run on this one, or the changelog has their upgrade step."""

import re
from pathlib import Path

import pytest
from releases import EARLIER, NOW, program_of, python

PAGES = [
    it
    for it in (EARLIER / "README.md", *EARLIER.glob("docs/*/*.md"))
    if it.name != "api.md" and program_of(it)
]
# For a page: its lines that the changelog tells the reader to change, and what they become.
UPGRADE_STEPS = {
    "saving.md": {"))\ntrain(5)  # A second stage": '), rows_state="reset")\ntrain(5)  # A second stage'},
    "serving.md": {
        "reader.versions == [1, 2]": "len(reader.versions) == 2",
        "version=1)": "version=reader.versions[0])",
        "reader.dense(1)": "reader.dense(reader.versions[0])",
    },
}


def newest_changes() -> str:
    return (NOW / "CHANGELOG.md").read_text().split("\n## ")[1]


@pytest.mark.parametrize("page", PAGES, ids=lambda it: it.name)
def test_a_pages_code_runs(page: Path, tmp_path: Path) -> None:
    program = program_of(page)
    for old, new in UPGRADE_STEPS.get(page.name, {}).items():
        program = program.replace(old, new)
    (tmp_path / "page.py").write_text(program)
    assert "Warning" not in python(NOW, "page.py", cwd=tmp_path)


@pytest.mark.parametrize(
    ("command", "says"),
    [
        ("demo.py --seconds 10 --workers 2", "Exactly once        yes"),
        ("serve.py --seconds 6 --every 1", "those of evaluation: yes"),
        ("train_to_score.py --versions 4", "Killed server"),
    ],
)
def test_an_example_runs(command: str, says: str, tmp_path: Path) -> None:
    script, *flags = command.split()
    assert says in python(NOW, EARLIER / "examples" / script, *flags, cwd=tmp_path)


def test_every_public_name_and_flag_is_still_there_or_in_the_changelog(tmp_path: Path) -> None:
    def names_of(release: Path) -> set[str]:
        python(release, Path(__file__).with_name("public_names.py"), "names.txt", cwd=tmp_path)
        return set((tmp_path / "names.txt").read_text().splitlines())

    earlier = names_of(EARLIER)
    assert {"embank.Client.table(dim", "server --memory", "checkpoints list --json"} <= earlier
    gone = earlier - names_of(NOW)
    assert not {it for it in gone if re.split(r"[ .(]", it)[-1] not in newest_changes()}
