"""A cluster with the Kubernetes manifests' settings denies the readers' token that `make-credentials` has made for it.

Symptom: nodes get exactly the token variables of deploy/kubernetes. A client with `reader-token` gets `Denied`, so whoever
only reads must be given the workers' token, which can overwrite any table. The control adds the missing variable.

Cause: deploy/kubernetes/kustomization.yaml has no `EMBANK_READER_TOKEN_FILE`.

Right: that token reads rows.
"""

import re

from _rig import *


def check(folder):
    manifests = "".join(
        it.read_text() for it in Path("deploy/kubernetes").glob("*.yaml") if it.stem != "trainers"
    )
    files = dict(re.findall(r"(EMBANK_\w*TOKEN_FILE)\W+(?:value: )?/etc/embank/([\w-]+)", manifests))
    files |= {"EMBANK_READER_TOKEN_FILE": "reader-token"} if CONTROL else {}
    for name in "operator-token", "worker-token", "reader-token":
        (folder / name).write_text(f"secret-of-{name}")
    assert "EMBANK_TOKEN_FILE" in files
    with Cluster(
        folder / "cluster", 1, 1, env={key: str(folder / it) for key, it in files.items()}
    ) as cluster:
        with embank.connect(cluster.address, token_file=folder / "worker-token") as client:
            add(counters(client), range(10))
        found = values_of(cluster.address, "ads", 10, patience_s=0, token_file=folder / "reader-token")
    return found == [1.0], f"with {sorted(files)} on the nodes, the readers' token read: {found}"


run(check)
