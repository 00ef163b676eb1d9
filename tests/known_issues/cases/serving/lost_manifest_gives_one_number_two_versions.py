"""If the latest manifest is lost, its number is used again, and scorers get one step's rows for another's weights.

A scorer has the dense weights of version 2, and names that version in its lookups. `version-00000002.json` is lost,
or an operator removes it to withdraw the version. The next `publish` calls its version 2 as well, and the readers swap
the one for the other. The scorer's lookups in "version 2" now give other rows, with no error. A scorer like that of
examples/train_to_score.py does not even fetch the new weights, since the number is the same.

Cause: `Transfers::publish` in crates/admin/src/publish.rs numbers a version by the manifests alone, though the files
of version 2 are still listed, and `add` in crates/serving/src/versions/mod.rs replaces a held version of that number.
Right: a number always gives the same rows, or an error.
"""

import time

from _rig import CONTROL, Model, await_version, connect, look_up, readers, run

import embank
from harness import Cluster


def check(folder):
    with (
        Cluster(folder / "cluster", servers=2, shards=2) as cluster,
        embank.connect(cluster.address) as client,
    ):
        model = Model(client, folder / "served")
        with readers(folder, model.url, [{}]) as [node]:
            caller = connect(node.address)
            for _ in range(2):
                await_version(node.address, model.publish())
            before = look_up(caller, model.ids[:100], 2)[2]
            if not CONTROL:
                (model.url / "version-00000002.json").unlink()
            number = model.publish()
            time.sleep(3)
            status, _, after = look_up(caller, model.ids[:100], 2)
    if status != "OK":
        return True, f"the next version is number {number}, and version 2 gives {status}"
    seen = f"the next version is number {number}; a row of version 2 was {before[0, 0]}, and is now {after[0, 0]}"
    return bool((before == after).all()), seen


run(check)
