"""A pytest plugin that keeps what is needed to trace a failure that may never come again.

Each failed test gets a folder in target/evidence with its report, the state of the machine, and the logs and
records from its temporary folder and from the cluster that tests share. The report itself gains the state of
the machine and every failover in those logs, since CI may keep nothing but its output.

A crowded machine may explain a failure, and never excuses it.
"""

import re
import shutil
import time
from collections.abc import Generator
from pathlib import Path

import pytest

KEPT_SUFFIXES = {".log", ".record", ".txt"}
MOST_BYTES_OF_A_FILE = 64 << 20
MOST_FAILOVERS_SHOWN = 20
_FAILOVER = "a server is dead"


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item: pytest.Item) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    report = yield
    if report.failed:
        name = re.sub(r"[^\w.-]+", "-", item.nodeid.rpartition("/")[2])[:180]
        kept = item.config.rootpath / "target" / "evidence" / f"{time.strftime('%m%d-%H%M%S')}-{name}"
        kept.mkdir(parents=True, exist_ok=True)
        failovers = [line for folder in _folders_of(item) for line in _keep_logs(folder, kept / folder.name)]
        lines = [f"Kept in {kept}", *_state_of_the_machine(kept), *failovers[-MOST_FAILOVERS_SHOWN:]]
        report.sections.append(("evidence", "\n".join(lines)))
        parts = [report.longreprtext, *(f"---- {title}\n{text}" for title, text in report.sections)]
        (kept / "report.txt").write_text("\n".join(parts), errors="backslashreplace")
    return report


def _folders_of(item: pytest.Item) -> list[Path]:
    """The test's own folder, and those of the clusters among its fixtures."""
    fixtures = getattr(item, "funcargs", None) or {}
    folders = [fixtures.get("tmp_path"), *(getattr(it, "folder", None) for it in fixtures.values())]
    return sorted({it for it in folders if isinstance(it, Path)})


def _keep_logs(folder: Path, kept: Path) -> list[str]:
    """Copy the logs and records under `folder`, and return the lines in them that tell of a failover."""
    failovers = []
    try:
        for file in folder.rglob("*"):
            if file.suffix in KEPT_SUFFIXES and file.is_file() and file.stat().st_size < MOST_BYTES_OF_A_FILE:
                copy = kept / file.relative_to(folder)
                copy.parent.mkdir(parents=True, exist_ok=True)
                shutil.copyfile(file, copy)
                lines = copy.read_text(errors="replace").splitlines()
                failovers += [f"{file.name}: {line}" for line in lines if _FAILOVER in line]
    except OSError as error:  # Servers may still be removing files, and tests break disks on purpose.
        failovers.append(f"Not all logs of {folder} were kept: {error}")
    return failovers


def _state_of_the_machine(folder: Path) -> list[str]:
    readings = [Path("/proc", it) for it in ("loadavg", "pressure/cpu", "pressure/io", "pressure/memory")]
    lines = [f"{file}: {file.read_text().splitlines()[0]}" for file in readings if file.exists()]
    return [time.strftime("%F %T"), f"Free disk: {shutil.disk_usage(folder).free / 1e9:.1f} GB", *lines]
