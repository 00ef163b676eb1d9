# Revocations belong to a backup

A team's token holds wherever its signer does, and only the map said that it was revoked. So [a cluster that was rebuilt from a checkpoint took it again](../bugs/cluster/revoked-token-on-a-restored-cluster.md).

| Option | Verdict |
|---|---|
| A token names its cluster | It ends every revoked token for certain, but also every sound one. After a disaster the operator would have to make and hand out new tokens for all teams, and `token create` would need a cluster |
| A warning at the restore | It leaves the work to the operator, who has no list |
| The manifest lists the revoked ids, and the operator's restore applies them | A team that restores its own namespace would bring none back. If teams could apply a list, one could edit its manifest to fill the map's 768 places, or to revoke a token whose id it has seen |
| **The same, with the list signed under each of the operator's tokens** | Chosen. Any restore hands the list in, and needs no right for that. A list that no present signer has signed is ignored, which is sound: the cluster takes none of its tokens either |

A restore takes the lists of the checkpoints that it loads, and that of the location's latest, since an operator may go back to one from before the revocation. It applies them before any row is loaded.

**What remains.** A revocation after the location's last checkpoint is lost with the cluster, like the updates since. An export has no list, so `import` brings none back. Between `init` and the restore, a revoked token can use the empty cluster.
