"""The examples, run as a user runs them."""

import json
import os
import subprocess
import sys
import uuid
from pathlib import Path

import pytest
import train
from test_clicks import record, write

from harness import Cluster

EXAMPLES = Path(train.__file__).parent


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path / "cluster", servers=2, shards=4) as cluster:
        yield cluster


def run(script, *arguments, **environment):
    command = [sys.executable, EXAMPLES / script, *map(str, arguments)]
    environment = os.environ | environment | {"OMP_NUM_THREADS": "1"}
    return subprocess.run(command, capture_output=True, text=True, env=environment)


def processes_with(variable):
    """Those whose environment holds `variable`, which finds orphans too."""
    found = []
    for environment in Path("/proc").glob("[0-9]*/environ"):
        try:
            if variable.encode() in environment.read_bytes().split(b"\0"):
                found.append(int(environment.parent.name))
        except OSError:
            continue  # It has just ended, or it is another user's.
    return found


def test_the_demo_outlives_a_server_and_leaves_nothing_running():
    mark = uuid.uuid4().hex
    done = run("demo.py", "--seconds", 10, "--workers", 2, MARK=mark)
    assert done.returncode == 0, done.stdout + done.stderr
    assert "Killed server" in done.stdout
    assert "Exactly once        yes" in done.stdout
    assert not processes_with(f"MARK={mark}")


def test_training_on_files(cluster, tmp_path):
    data = write(tmp_path / "day.tsv", map(record, range(100)))
    report = tmp_path / "report.json"
    arguments = [cluster.address, "--model", "dlrm", "--batch", 10, "--report", report, "--data", data]
    done = run("train.py", *arguments, "--heldout", write(tmp_path / "day.parquet", map(record, range(10))))
    assert done.returncode == 0, done.stderr
    assert json.loads(report.read_text()).keys() >= {"auc", "log_loss"}
    assert json.loads(report.read_text())["steps"] == 10

    data.write_text(data.read_text() + "oops\n")
    done = run("train.py", *arguments)
    assert done.returncode == 1
    assert f"error: {data}:101: 1 tab-separated columns" in done.stderr
    assert "Traceback" not in done.stderr
