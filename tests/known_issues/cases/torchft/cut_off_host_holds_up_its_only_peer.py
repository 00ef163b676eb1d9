"""One of a torchft job's two hosts loses its path to the servers. The sound host commits nothing for the whole cut.

With `--long` the cut lasts 80 s, with the clients' `timeout` at 120 s, and the sound host dies of torchft's quorum timeout.

Cause: python/embank/torch/ranks/_members.py, `_on_start_quorum`, keeps the cut-off host from asking, but its manager goes on
sending heartbeats. The lighthouse wants more than half of the hosts that send those ("only have 1 participants, need at
least half of 2 healthy workers"). By that rule the same happens whenever half of the hosts or more are cut off.

Right: the sound host trains on. `--control` has three hosts, of which the other two do go on.
"""

import sys
import time

from _rig import CONTROL, happens, judge, wait_for

SECONDS = 80 if "--long" in sys.argv else 35


def check(stage):
    hosts = range(3 if CONTROL else 2)
    for host in hosts:
        stage.start(host, timeout=120 if SECONDS > 60 else 60)
    wait_for(lambda: all(len(stage.commits(it, hosts=len(hosts))) > 20 for it in hosts), "all hosts train")
    with stage.cut(stage.hosts[1][0], stage.nodes):
        began = time.time()
        goes_on = happens(lambda: len(stage.commits(0, began + 2)) > 20, SECONDS)
        steps, seconds = len(stage.commits(0, began + 2)), time.time() - began
        return (
            goes_on,
            f"the sound host 0 committed {steps} steps in {seconds:.0f} s of the cut; errors: {stage.errors()}",
        )


if __name__ == "__main__":
    judge(check)
