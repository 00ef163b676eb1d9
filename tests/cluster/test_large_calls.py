"""Large calls leave a process near the memory that it was given."""

import re
import subprocess
import sys
from pathlib import Path

import numpy as np

import embank
from harness import Cluster

EVALUATION = """
import sys, numpy, embank
with embank.connect(sys.argv[1], cache=embank.CacheConfig(bytes="64MiB")) as client:
    with client.job("run", [table := client.table("ads", 64)]):
        for batch in range(36):
            table.lookup(numpy.arange(100_000) + batch * 100_000)
print(open("/proc/self/status").read())
"""


def peak_mib(status):
    return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) // 1024


def test_lookups_with_no_step_between_them_do_not_pile_up_in_a_job(cluster):
    assert (
        peak_mib(subprocess.check_output([sys.executable, "-c", EVALUATION, cluster.address], text=True))
        < 700
    )


def test_deleting_wide_rows_that_are_on_disk_reads_few_at_a_time(tmp_path):
    with (
        Cluster(tmp_path, servers=1, shards=1, server_flags=["--memory", "128MiB"]) as cluster,
        embank.connect(cluster.address) as client,
    ):
        table, status = (
            client.table("tokens", 4096, optimizer=embank.Adam()),
            Path(f"/proc/{cluster.servers[0].pid}/status"),
        )
        for ids in np.arange(12_000).reshape(-1, 500):
            table.update(ids, np.ones((500, 4096), np.float32))
            table.flush()
        before = peak_mib(status.read_text())
        table.delete(np.arange(12_000))
        assert client.table_stats("tokens")[0] == 0 and peak_mib(status.read_text()) < before + 300
