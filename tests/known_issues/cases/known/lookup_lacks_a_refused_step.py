"""In an exact job, a lookup after a round that a full server has refused returns rows without that step, and no error.

Symptom: two hosts with `slack=0` train until the server's memory is full. `step` has returned, and the next lookup gives
the rows from before it. Only the following `step` raises `UpdatesLost`, so one forward and backward pass is computed from
wrong rows. The harm is small, since the error does come.

Cause: the cache (crates/cache) keeps a round's refusal for the next `step`, and lets the lookups that waited for it go on.

Right: that lookup raises.
"""

from concurrent.futures import ThreadPoolExecutor

from _rig import *

HOST = """
host, wrong, ending = int(sys.argv[2]), [], "no error"
try:
    with embank.connect(sys.argv[1], timeout=20) as client:
        table = client.table("ads")
        with client.job("run", [table], host=host, hosts=2) as job:
            for step in range(30):
                if (seen := float(table.lookup([0])[0, 0])) != 2 * step:
                    wrong.append(f"{seen} for {2 * step}")
                ids = np.r_[0, 1 + np.arange(5000) + 5000 * (2 * step + host)]
                job.step([(table, ids, -np.ones((len(ids), 64), np.float32))])
except embank.Error as error:
    ending = type(error).__name__
print("WRONG" if wrong else "right", wrong, "then", ending)
"""


def check(folder):
    flags = ["--memory", "1GB" if CONTROL else "40MB", "--min-in-memory", 1]
    with Cluster(folder, 2, 1, server_flags=flags) as cluster, ThreadPoolExecutor(2) as pool:
        with embank.connect(cluster.address) as client:
            counters(client, dim=64, staleness=embank.Staleness(slack=0))
        seen = list(pool.map(lambda host: python(HOST, cluster.address, host), range(2)))
    return "WRONG" not in str(seen), f"the hosts' lookups were {seen}"


run(check)
