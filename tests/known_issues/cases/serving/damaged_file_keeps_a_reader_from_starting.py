"""After one file of a version is damaged, a restart of any reader takes its set down until an operator steps in.

The set answers from the last sound version, as promised. The reader of the damaged part is then restarted, and exits
at once, every time, although that sound version is whole at the URL. The other reader meanwhile gives that version up.
The publisher never notices the damage, so its later versions do not help.

Cause: `start` in crates/serving/src/grpc/following.rs tries only the latest version, and its error ends the process.
`follow` there drops old versions as soon as a peer does not answer, and no reader ever goes back to an earlier one.
Right: a set settles on the newest version at the URL that all of its parts can load.
"""

import time

from _rig import CONTROL, Model, await_version, connect, look_up, readers, run

import embank
from harness import Cluster, wait_until


def check(folder):
    with (
        Cluster(folder / "cluster", servers=2, shards=2) as cluster,
        embank.connect(cluster.address) as client,
    ):
        model = Model(client, folder / "served")
        model.publish()
        with readers(folder, model.url, [{}, {}]) as nodes:
            caller, ids = connect(nodes[0].address), model.ids[:100]
            await_version(nodes[0].address, 1)
            # The file is damaged before any reader can see its manifest.
            for node in nodes:
                node.pause()
            model.publish(changed=100)
            [path] = model.url.glob("files/00000002-*-00001-*.rows")
            sound = path.read_bytes()
            path.write_bytes(sound[:-1] + bytes([sound[-1] ^ (not CONTROL)]))
            for node in nodes:
                node.resume()
            for _ in range(3):
                model.publish(changed=100)
            wait_until(lambda: CONTROL or path.name in nodes[1].log.read_text(), "the damage is named", 30)
            assert look_up(caller, ids)[0] == "OK", "the set answers before the restart"

            nodes[1].stop()
            nodes[1].spawn()
            exits, deadline = 0, time.monotonic() + 20
            while (answer := look_up(caller, ids))[0] != "OK" and time.monotonic() < deadline:
                time.sleep(1)
                if not nodes[1].running:
                    exits += bool(nodes[1].wait())
                    nodes[1].spawn()
    if answer[0] == "OK":
        return True, f"after the restart the set answers from version {answer[1]}"
    return False, f"version 1 is whole, but the restarted reader exited {exits} times in 20 s: {answer[0]}"


run(check)
