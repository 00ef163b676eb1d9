"""One damaged file in the end makes a reader give up its last sound version, and serve nothing.

A twentieth of the rows change in each version, and the reader's `--memory` is 1.4 times its rows, which is ample. One
file of version 2 is damaged. The reader stays at version 1, as promised, but applies the other shards' files of each
later version all the same, though it cannot finish any. Some versions later these fill its memory, and it drops version
1 to make room for one that it knows to be damaged. Every lookup then fails, in all sets, until an operator steps in.

Cause: `add` in crates/serving/src/versions/mod.rs retries in the order of the shards, and not with the file that
failed. `Step::change` gives up all held versions without knowing that the next can be completed.
Right: the reader answers from version 1 until a sound version comes.
"""

import time

import numpy as np
from _rig import CONTROL, Model, connect, look_up, readers, run

import embank
from harness import Cluster, wait_until

ROWS, DIM, SHARDS = 40_000, 64, 6
MEMORY = int(1.4 * ROWS * (264 + 30))


def check(folder):
    rng = np.random.default_rng(0)

    def publish():
        model.ids = rng.permutation(ROWS)
        model.publish(changed=ROWS // 20)

    with (
        Cluster(folder / "cluster", servers=2, shards=SHARDS) as cluster,
        embank.connect(cluster.address) as client,
    ):
        model = Model(client, folder / "served", ROWS, DIM)
        model.publish()
        with readers(folder, model.url, [{}], "--memory", MEMORY) as [node]:
            caller = connect(node.address)
            # The file is damaged before the reader can see its manifest.
            node.pause()
            publish()
            [path] = model.url.glob(f"files/00000002-*-{SHARDS - 1:05}-*.rows")
            sound = path.read_bytes()
            path.write_bytes(sound[:-1] + bytes([sound[-1] ^ (not CONTROL)]))
            node.resume()
            wait_until(lambda: CONTROL or path.name in node.log.read_text(), "the damage is named", 30)
            while model.latest < 19:
                publish()
                time.sleep(1.2)
                status, version, _ = look_up(caller, np.arange(100))
                if status != "OK":
                    return (
                        False,
                        f"at version {model.latest} the reader gave up version 1: {status}: {version}",
                    )
    return True, f"at version {model.latest} the reader answers from version {version}"


run(check)
