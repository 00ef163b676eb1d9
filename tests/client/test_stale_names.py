"""A server's name that leads to another server for a moment, as a pod's old address in a DNS cache does."""

import os
import subprocess
import sys

import numpy as np
import pytest

import embank
from harness import Cluster, free_port, wait_until
from harness.process import PATIENCE_S
from known_issues import running

STALE_RESOLVER = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

/* Gives one wrong answer, and removes the flag to say so. */
int getaddrinfo(const char *name, const char *service, const void *hints, void **found) {
    int (*real)(const char *, const char *, const void *, void **) = dlsym(RTLD_NEXT, "getaddrinfo");
    int is_stale = name && !strcmp(name, "localhost") && !unlink(getenv("STALE_FLAG"));
    return real(is_stale ? "127.0.0.2" : name, service, hints, found);
}
"""


@pytest.mark.parametrize("call", ["table('counts').read(range(1000))", "table_stats('counts')"])
def test_a_client_looks_a_name_up_again_if_another_server_answers(tmp_path, call):
    # A failover would set the client free.
    cluster = Cluster(tmp_path, servers=2, shards=2, coordinator_flags=["--failure-timeout", PATIENCE_S])
    (named, other), port = cluster.servers, free_port()
    named.args += ["--listen", f"127.0.0.1:{port}", "--advertise", "localhost"]
    other.args += ["--listen", f"127.0.0.2:{port}"]
    resolver, stale = tmp_path / "resolver.so", tmp_path / "stale"
    compiler = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", resolver]
    subprocess.run(compiler, input=STALE_RESOLVER, text=True, check=True)
    env = os.environ | {"LD_PRELOAD": str(resolver), "STALE_FLAG": str(stale)}
    source = f"import embank, sys; embank.connect(sys.argv[1]).{call}"
    with cluster:
        with embank.connect(cluster.address) as client:
            client.table("counts", 1).update(range(1000), np.ones((1000, 1), np.float32))
        for _ in range(3):
            wait_until(lambda: (cluster.describe(named) or {}).get("primaries"), "both servers lead")
            stale.touch()
            with running(sys.executable, "-c", source, cluster.address, env=env) as caller:
                wait_until(lambda: not stale.exists() or caller.poll() is not None, "it is misled")
                assert not stale.exists() and caller.wait(8) == 0
