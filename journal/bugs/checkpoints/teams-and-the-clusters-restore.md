# Teams and the operator got in the way of each other's restores

A review of 0.5 found it.

## How it showed

A team's roll-back, import or `drop_namespace` failed the operator's restore of the whole cluster. So did a team's limit of bytes. A team's slow restore held up the cluster's checkpoints without end.

## The cause

Nothing said whose restore a hidden table was, and a team saw only its own part of the operator's.

## The fix

A hidden table's token ends in the depth of its loader's namespace, and the coordinator checks that. A team waits for a restore from above, and a drop spares its tables. A checkpoint waits for no restore from below. A limit does not count the root's hidden tables.

## What it cost

A team's roll-back may wait for a long restore. A namespace can take twice its limit while the operator restores it.

## The test

`test_the_clusters_restore_goes_on_while_a_team`, `test_a_teams_restore_holds_up_no_checkpoint_of_the_cluster`, `test_a_teams_limit_does_not_count_the_clusters_restore` in `tests/checkpoints/test_namespaces.py`.
