"""A cluster whose nodes each have a network stack, inside namespaces that end with the script."""

from _rig import *
from testing.audit.hosts import OPERATOR, Network, sandboxed


def enter_namespaces():
    if os.getpid() != 1:
        os.environ["PATH"] = f"{Path('.tools/bin').resolve()}:{os.environ['PATH']}:/usr/sbin:/sbin"
        if subprocess.run(sandboxed(["true"], tools=())).returncode:
            print("SET-UP FAILED: no namespaces can be made here")
            sys.exit(2)
        os.execvp("unshare", sandboxed([sys.executable, *sys.argv], tools=()))


class Here:
    """The host of the script itself, and so of its clients."""

    address = OPERATOR


def on_hosts(folder, servers, shards):
    """Returns a cluster that is yet to be started. Each of its nodes has a `host`."""
    cluster = Cluster(folder, servers, shards)
    cluster.network, old = Network(), cluster.address
    for node in cluster.coordinators + cluster.servers:
        node.host = cluster.network.add_host(f"known-{node.data.name}")
    cluster.address = f"{cluster.coordinators[0].host.address}:7400"
    for node in cluster.coordinators + cluster.servers:
        node.launcher = node.host.command([])
        node.args = [cluster.address if it == old else it for it in node.args] + ["--insecure"]
        node.args += ["--listen", f"{node.host.address}:7401"] * (node in cluster.servers)
    return cluster


def takes_updates_within(cluster, seconds):
    """Whether three flushes in a row reach all shards, and what the status said meanwhile."""
    began, streak, states, last = time.monotonic(), 0, set(), ""
    while streak < 3 and time.monotonic() < began + seconds:
        try:
            with embank.connect(cluster.address, timeout=4, cache=NO_CACHE) as client:
                add(client.table("ads"), range(200))
            streak += 1
        except embank.Error as error:
            streak, last = 0, f"{type(error).__name__}: {str(error)[:200]}"
        status = cluster.status()
        states |= {it["state"] for it in status["shards"] + status["servers"]}
    print(cluster.run("status"))
    outcome = "updates reached all shards" if streak == 3 else f"flushes still failed ({last})"
    return (
        streak == 3,
        f"after {time.monotonic() - began:.0f} s {outcome}; the status had shown only {sorted(states)}",
    )
