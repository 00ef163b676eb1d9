"""The plugins that decide when a test runs, and what is kept if it fails."""

import os
import subprocess
import sys
from pathlib import Path

from testing.timed import timed_names

ROOT = Path(__file__).parent.parent

SOURCE = """
import time

def pause():
    time.sleep(0)

def fixture():
    return pause()

def test_plain(): assert dict(timeout=60)
def test_clock(): assert time.monotonic()
def test_timeout(): assert dict(timeout=0.5)
def test_helper(): pause()
"""


def run_pytest(folder, source, *args):
    (folder / "test_inner.py").write_text(source)
    command = [sys.executable, "-m", "pytest", "-q", "-p", "testing.timed", "-p", "testing.evidence", *args]
    env = os.environ | {"PYTHONPATH": str(ROOT)}
    return subprocess.run(command, cwd=folder, env=env, capture_output=True, text=True).stdout


def test_a_test_is_timed_through_its_helpers_and_fixtures():
    timed = timed_names(SOURCE + "def test_fixture(fixture): pass")
    assert timed == {"pause", "fixture", "test_clock", "test_timeout", "test_helper", "test_fixture"}


def test_the_mark_parts_the_tests_in_two(tmp_path):
    assert "3 passed, 1 deselected" in run_pytest(tmp_path, SOURCE, "-m", "timed")
    assert "1 passed, 3 deselected" in run_pytest(tmp_path, SOURCE, "-m", "not timed")


def test_a_failure_keeps_its_logs_and_shows_its_failovers(tmp_path):
    source = """
def test_passes(tmp_path): (tmp_path / "other.log").write_text("calm")
def test_fails(tmp_path):
    (tmp_path / "node.log").write_text("a server is " + "dead")
    raise ValueError
"""
    output = run_pytest(tmp_path, source, "--basetemp", tmp_path / "inner")
    assert "node.log: a server is dead" in output
    [kept] = (tmp_path / "target/evidence").iterdir()
    assert [it.name for it in kept.rglob("*.log")] == ["node.log"]
    assert "ValueError" in (kept / "report.txt").read_text()
