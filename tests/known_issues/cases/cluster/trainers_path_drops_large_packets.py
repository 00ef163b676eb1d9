"""A trainer's path to one server drops only large packets, as with a wrong MTU. Its flush times out, and no shard moves.

Cause: a host tells the coordinators only of a server to which it cannot connect (client/src/host/bad_paths.rs), and
connecting takes small packets. A probe with full ones moved shards on full links too
(journal/design/probing-with-full-packets.md).
Right: that server hands its shards to their backups within about 20 s, as when the path drops everything.

`--control` drops nothing. The case runs in network namespaces of its own, and needs unshare, ip and nft.
"""

import os
import subprocess
import sys
import tempfile
import traceback

sys.path[:0] = [".", "tests"]
APART = ["unshare", "--map-root-user", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
STALLED = 86
SCRIPT = f"""
    if "--control" not in sys.argv:
        hosts[primary].filter([types.SimpleNamespace(address=OPERATOR)], "ip length > 1000 drop")
    try:
        add_one()
    except embank.Unavailable as error:
        print(repr(error), flush=True)
        os._exit({STALLED} if cluster.holders(0)[0] is primary else 2)
"""


def main() -> int:
    from cluster.test_bad_paths import SETUP

    env = os.environ | {
        "PYTHONPATH": ".:tests",
        "PATH": f"{os.getcwd()}/.tools/bin:{os.environ['PATH']}:/usr/sbin:/sbin",
    }
    with tempfile.TemporaryDirectory() as folder:
        command = [*APART, sys.executable, "-c", "import os" + SETUP + SCRIPT, folder, *sys.argv[1:]]
        return {0: 0, STALLED: 1}.get(subprocess.run(command, env=env).returncode, 2)


if __name__ == "__main__":
    try:
        status = main()
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
