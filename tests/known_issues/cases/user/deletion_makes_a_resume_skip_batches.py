"""After a user's row is deleted, `resume(tables="skip ahead")` reports steps that nobody took, so batches are skipped unseen.

A job saves and stops cleanly. The operator deletes one row, as docs/guide/retention.md says to. The job starts again, and
`steps_ahead` is 2. Without the deletion it is 0.

Right: `steps_ahead` is 0, since the rows have seen no label since the save.
"""

import _rig

import embank


def main():
    with _rig.Cluster(servers=2, shards=2) as cluster:
        url = str(cluster.root / "save")
        with cluster.connect("worker") as client:
            model, optimizer = _rig.model_on(client)
            _rig.train(model, optimizer, 60)
            embank.torch.save(url, {"model": model, "optimizer": optimizer})
        if not _rig.CONTROL:
            with cluster.connect("operator") as client:
                client.table("0").delete([5])
        with cluster.connect("worker") as client:
            model, optimizer = _rig.model_on(client)
            ahead = embank.torch.resume(
                url, {"model": model, "optimizer": optimizer}, tables="skip ahead"
            ).steps_ahead
        return ahead == 0, f"no step was taken since the save, and steps_ahead is {ahead}"


_rig.run(main)
