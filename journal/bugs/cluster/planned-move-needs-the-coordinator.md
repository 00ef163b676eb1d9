# A shard stopped if the coordinators or etcd failed in the middle of its planned move

## How it showed

`make chaos` refuted promise 6 with seed 92003. A rebalancing stored a new epoch, and the coordinators and etcd were killed 0.1 s later.
Every job stood still for the five seconds until they returned, with all servers healthy. A drain whose coordinator was killed at that moment did the same.

## The cause

A planned move formed an epoch as a failover does. The holders left the old epoch when they saw it, and only a coordinator could activate the new one.

## The fix

A planned change now [switches](../../../docs/internals/replication.md#planned-changes) to an epoch that is active at once. That is safe if both new holders already are what holders
have to be: they have every commit, and the old epoch cannot commit or read without them. So a learner is first made a third member that commits and leases wait for.
The rules of eligibility stay as they were, except that two restarted holders need not have an entry of an epoch that may never have opened.

A coordinator can also die when it has told only some of the map. If that is a server of the shard, it passes the map on to the new pair. If it is a worker,
that stays with the old primary, which has not heard and serves on. If no worker was told, the old primary's refusal brings the routes.

Two other ways were rejected. Letting a forming epoch commit by itself leaves a coordinator unable to tell whether the backup that left still has everything.
Going from (A, B) to (B, C) in one switch lets A's lease outlast the restarts of B and C.

At first an awaited learner that had failed was given up by a switch even while the holders were down. After a power cut and a lost map, that gave out an epoch that the learner's log already had,
and so hid that the map was old. With the primary's disk gone too, the former backup took over without the latest updates. Such a learner now stays in the map until both holders run, or a repair replaces them.

## What it cost

New fields in the map, in routes and in messages between servers. Moving a primary takes two epochs and three more changes of the map, though neither stall now includes a swap.
For the moment in which a learner is awaited, its failure stalls the shard as a backup's does, until a coordinator acts. Coordinators send workers the routes again within half a second of any change of the map.

## The test

`training_goes_on_if_etcd_fails_in_the_middle_of_a_planned_move` and `training_goes_on_whoever_is_told_of_a_step_of_a_planned_move_before_the_coordinator_dies` in
`testing/sim/tests/scenarios.rs`, and `test_training_goes_on_if_the_coordinator_dies_in_the_middle_of_a_drain` in `tests/cluster/test_moves.py`.
For safety, the simulator's mode `moves`, which catches the planted `no-wait-for-learner`, and the model, which now has switches.
`giving_up_an_awaited_learner_does_not_hide_an_epoch_that_only_its_log_remembers` is in `crates/placement/tests/decisions.rs`.
