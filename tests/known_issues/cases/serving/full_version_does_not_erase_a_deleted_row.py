"""Publishing once with `full=True` does not erase a deleted row from the published files, as the guide says it does.

docs/guide/serving.md: "A deleted row stays in the published files until its shard is next written whole. To erase it
sooner, publish once with `full=True`." After that the row's id and weights are still at the URL, for nine more versions,
and for good if the job publishes no more. Somebody who meets a privacy deadline by that sentence misses it.

Cause: `prune` in crates/admin/src/publish.rs keeps the last `keep` versions and their files, whatever `full` is.
Right: what the guide tells users to do erases the row. If the guide adds `keep=1`, this script passes that too.
"""

import re
from pathlib import Path

import numpy as np
from _rig import CONTROL, Model, run

import embank
from harness import Cluster


def check(folder):
    advice = [it for it in Path("docs/guide/serving.md").read_text().split("\n\n") if "erase" in it]
    options = {"keep": 1} if CONTROL or re.search(r"keep\b", "".join(advice)) else {}
    secret = np.random.default_rng(0).standard_normal((1, 8), np.float32)
    with (
        Cluster(folder / "cluster", servers=2, shards=2) as cluster,
        embank.connect(cluster.address) as client,
    ):
        model = Model(client, folder / "served")
        model.table.overwrite([123_456], secret)
        model.publish()
        model.table.delete([123_456])
        model.publish(full=True, **options)
    left = [it.name for it in model.url.glob("files/*") if secret.tobytes() in it.read_bytes()]
    return (
        not left,
        f"after the deletion and a version with full=True, the row's weights are in {left or 'no file'}",
    )


run(check)
