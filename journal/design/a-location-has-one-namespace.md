# A location belongs to one namespace

## The problem

A manifest calls its tables by their names in the caller's namespace, and did not say which that was. So `exp/ads` and production's `ads` looked the same.
That spoilt backups, pruned a trial's only save, restored the wrong rows and gave one team all others' tables.

## The rule

Checkpoints and versions record their namespace. Another namespace may not add to the location, and must name the tables that it restores from there.
Full paths in manifests would have let namespaces share a location, but would have changed every reader, fork and saved reference. We did not build that.

## Manifests that record no namespace

Taking them for the root's, as folders of saves do, would have ended every team's timer at the upgrade. Letting the first writer claim them would have let a stray
checkpoint end the cluster's. The salt is no help, since it is the same in every namespace. But a cluster never uses a table's id twice, which gives two proofs:

- A live table has that id, or has replaced a table that had. A shard also says whether an id that the caller cannot see is in use.
- Another manifest of the same cluster calls that id by a longer path. This needs no cluster, so a prune uses it too.

A write or a restore is refused on either proof. Without one it goes ahead, with three precautions. A manifest that has the caller's own path in a name counts as one from further up. A restore in a namespace asks for the tables if the manifest has several namespaces' tables.
And a prune lets only the same table id supersede such a manifest's finished save.

We first meant to translate a stray manifest's names, and restore from it. That fails in a team's location that has one stray checkpoint of the cluster: the team's `ads`
would then have come from the root's. So the proofs only refuse, and the error names the checkpoint that is probably wanted.

Our first version waited for the shard to have the latest catalog before it asked about an id. That call needs the owner's token, so a job with the workers' could not have saved after the upgrade.

One case stays open. A team's old checkpoint, in a location with no other evidence and on a new cluster, restores in the root as it did before.

## Backups that were already spoilt

Their files have a table's old rows, and later all of its rows again. The manifests in between may be pruned, so only the counts can show where to cut.
Each checkpoint adds one file to every shard, and more files can only add ids. So the depth at which rows and versions both match the manifest is exact.

Counting passes every row through the caller. A restore therefore loads first, and counts only if its own check fails. A reader, and a restore with `min_updates`, have no such check, and count first.
New checkpoints never build on old ones, so all this applies only to manifests without a namespace that have three files or more in a shard.

## Whose restore it is

The plan was for the coordinator to refuse the drop of a hidden table if its restore has tables that the caller cannot see. That gives the caller nothing to wait for, and does not help limits or checkpoints.
The hidden table's token now ends in the depth of the loader's namespace, which answers all three. A deadline for a checkpoint's wait would have left the cluster without backups, only more loudly.

## The cost

- The first checkpoint or save at each location after the upgrade writes all rows.
- Two namespaces cannot share a `tables_url`, and copying a model across needs `--table`.
- `verify` holds the ids of a shard's changed rows, and takes fewer shards at once to stay near 4 GiB. We have not timed it on large tables.
