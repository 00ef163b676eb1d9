# The cluster never spends a copy by itself

## The problem

Several heuristics could each give up a copy to buy speed or room, and each looked harmless alone. A slow disk [lost its shards at once](../bugs/cluster/slow-holder-was-dropped-before-it-was-replaced.md), and so did a full one.
A full disk also [gave up the log](../bugs/storage/full-disk-gave-up-the-second-copy.md) that a dead holder's rows needed. All of these lost acknowledged updates on real processes, within the losses that the cluster was to tolerate.
Two had been written into the guarantees as exceptions, and the simulator's checker had been taught to excuse them.

## The rule

Only a failure or an operator takes a copy away. Otherwise the cluster adds first and removes afterwards, or refuses writes (`placement/src/kept_copies.rs`).

A holder has failed if it is dead, hung or cut off from its primary, if it cannot read its rows, or if its log makes no progress at all. The last covers a sync of 8 s, and a disk so full that a sync waits for room.
Even that one leaves by a learner as long as its epoch stays open.

It is checked in three places:

- `Coordinator::check_copies_kept` runs after every decision in the simulator and in the placement tests. The planted bug `spends-copies` proves it.
- The simulator checks every trim of a log against the maps that were stored. The planted bug `gives-up-kept-log` proves it.
- The model checker asserts that no planned step leaves fewer holders with all that is committed. It has no failure detector, so it says nothing about repairs.

## What we tried, and what went wrong

- **A term in the repair's cost,** and not a guard around it. A repair that runs for another reason, such as a slow primary, would otherwise drop a drained or full backup in passing.
- **A full primary cannot hand over first,** as a slow or drained one does, since that epoch would need its log. Its learner is awaited, and the next epoch is then formed without it.
- **Relieving one server at a time** was planned, and not built. Once a relief costs no copy, the limit would only prolong the slowness. A missing holder goes before a relief.
- **The first check was too strict.** It failed a seed in which the primary had died and its two followers could not talk to each other. That is a failure of the network.
- **A new, empty backup passed for an archive** that stands in, since both are loading and lack room. The simulator missed that, because it resumes roles only at a start. A test on real servers found it.
- **Old rows still give their room to a new copy,** once the primary has read its own. So do those of a former third holder on a full disk. Neither has an acknowledged update that two holders lack, and their going is what brings a whole copy back.

## What it costs

Five servers with archives held five shards of 21 MB, on one crowded machine. `--copy-rate` was 2 MB/s, so that a copy took about 12 s, as one of 1.2 GB would at 100 MB/s. One client updated all shards in each step, which took 6 ms.
One server's syncs were then made to take 300 ms, or its disk was filled. Each figure is from one run.

| One server's disk is | Release | Steps were slow or refused until | `UpdatesLost` | The cluster tolerated only one loss for |
|---|---|---|---|---|
| slow | 0.5 | 5.3 s | 0 | 14 s |
| slow | now | 17.0 s | 0 | 0 s |
| full | 0.5 | 1.8 s | 0 | 14 s |
| full | now | 13.4 s | 1 | 0 s |

So a slow disk now sets the pace until the verdict **and the copy of its shards,** and no longer only until the verdict. For shards of 31 GB that is minutes. An operator who prefers the speed can stop the server.

A full disk refuses its shards' writes for as long as their copy takes, and trainers get `UpdatesLost` once that passes ten seconds.
With a dead server and no room for its copy, the kept log fills the disk in the end. Writes then resume within 2 s of `embank forget`, or once the server is back or room is added.

We have not measured this at scale, nor repeated the calm runs on 120 servers.
