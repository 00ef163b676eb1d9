"""A half-broken server is relieved, and a drain does not copy through the server that it empties."""

import csv
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from harness import Cluster, Load, wait_until

ROOT = Path(__file__).parents[2]


def run_case(folder, *args):
    """Runs the benchmark at a small size. It saves figures only if every update was applied once."""
    command = [sys.executable, ROOT / "benchmarks", "ailing", "--servers", 4, "--server-mb", 20, "--hosts", 2]
    command += ["--ids", 2000, *args]
    done = subprocess.run(list(map(str, command)), env=os.environ | {"BENCH_RESULTS": str(folder)})
    results = list(folder.glob("*.csv"))
    assert results, f"it ended with status {done.returncode}"
    [row] = csv.DictReader(results[0].read_text().splitlines())
    return row


@pytest.mark.parametrize(("fault", "seconds"), [("loss-35", 25), ("quarter-cpu", 40)])
def test_a_half_broken_server_loses_its_shards_and_no_update_is_lost(tmp_path, fault, seconds):
    row = run_case(tmp_path, fault, "--seconds", seconds)
    assert row["relieved_after_s"] and row["redundant_after_s"] and row["others_blamed"] == "0"


def test_no_shard_moves_while_all_links_are_full(tmp_path):
    assert run_case(tmp_path, "calm", "--calm-seconds", 20, "--full-mbit", 20)["changes_of_pair"] == "0"


def test_a_drained_server_sends_no_rows(tmp_path):
    cluster = Cluster(tmp_path, servers=3, shards=3, server_flags=["--copy-rate", "200kB"])
    with cluster, Load(cluster.address) as load:
        load.advance(200)
        server = cluster.holders()[0]

        def copied(server):
            page = cluster.get(server, "/metrics")[1]
            return sum(map(float, re.findall(r"^embank_copied_bytes_total\S+ (\S+)", page, re.M)))

        cluster.run("drain", cluster.id_of(server), "--no-wait")

        def is_empty():
            assert copied(server) == 0
            return cluster.describe(server)["replicas"] == 0

        wait_until(is_empty, "its shards have moved")
        assert sum(map(copied, cluster.servers)) > 0
