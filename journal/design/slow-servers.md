# One rule for servers that are half broken

**The problem.** A dead server cost a job a second, and an ailing one could stop it. At 35% packet loss enough pings got through for the server to count as congested,
and the status called all shards healthy. The only rule knew disks, needed syncs of 0.25 s, and gave shards back to the disk that they had just left.
A server that kept freezing was trusted anew each time, and a drain copied rows through the very link that was bad.

## What is measured

| Option | Verdict |
|---|---|
| Hosts time each server's replies | Not built. In a synchronous round all servers wait for the slowest, hosts report to only one coordinator, and a worker's token would then move shards |
| Pings' loss | Not built. It sees one cause of four |
| **Logs time their own disk and their followers** | Chosen. Every server is some shard's backup, heartbeats probe it even when the job stands still, and it costs a comparison a turn |

A bad path between a server and the trainers alone is therefore not found.

## Telling who is at fault

[replication.md](../../docs/internals/replication.md#slow-servers) has the rule. Four versions of it were wrong:

- **Comparing with the peers over 10 s only.** The simulator's network that drops a fifth of all packets for ten minutes moved a shard: TCP's stalls have a heavy tail, and two of one
  server's links stalled together. With the comparison over 40 s as well, 120 runs of 300 s (3 to 8 servers, 5% to 30% loss everywhere) relieved nobody. That sweep ran before the next three changes.
  The price is a slower verdict soon after all were slow: about 15 s in `decisions.rs`.
- **Taking any lateness as a sign that a server is still slow.** One that had recovered was named for a minute, since it shared shards with the one that had not.
- **Charging both ends of a wait.** On a crowded machine every server had reached the limit beforehand, and syncs of 100 ms were judged after 2 s. So could a hiccup have been.
  Lateness now goes to the likelier end, and the median server's is subtracted.
- **Calling a wait late at three usual ones.** On full links the busiest server has the longest queue: its mean wait was twice the others', it cost 11 s, and it was 2.7 times as late, against a limit of 4.
  One calm run of 150 s changed 22 pairs, and we did not keep its log: it may have been a false verdict, or the end of the restart before it, which a second run showed the benchmark could count.
  At six usual waits, no server cost over 3 s or was over 1.6 times as late, in 150 s each at 15 and 30 Mbit/s with the links over 90% full. No shard moved. An hour has not been run.
  The price is paid on a crowded machine, whose usual wait is long: a quarter of the CPU then took 18 s to find.

Leaving out the worst partner had a hole too. A frozen server reports no waits of its own, so one that was the backup of a single partner was never found, in 1 of 32 seeds.
The coordinator's own missing it now counts as the second word.

Two of the simulator's tests failed later, when changes elsewhere had shifted its timing. Both were faults of the rule:

- **Four times as late as the rest was too little.** With loss on every link, 4 of 48 new seeds relieved a server, and the verdicts that we printed had ratios of 4.0 to 4.2. At six times none of the 48 did, and every ailment is still found in time.
  Asking for more cost where the median server's is high helped less: 3 of 48 at twice that cost, and 1 at four times. The figures below predate this change.
- **A server that froze during a sync was named for its disk.** One that the coordinator has missed in the last 40 s no longer is.

## What is done

[The old rule](half-failures.md#a-slow-disk) moved shards by learners, so that both copies stayed whole. But commits wait for the slow backup until the last copy ends,
which is minutes for a real server, and a switch needs the help of the server whose link is bad. So the odd one out is now replaced as in a failover. Its rows stay
as a retiring replica, and with the new backup's log they are a second copy: a scenario destroys the healthy side in that window, and loses nothing.
We argued this choice, and did not time learners under the new rule.

A trial is held by learners, for which no commit waits. In the simulator the 45 s that span the first trial keep over 90% of the speed, for each cause.

## Figures

These are single runs on four cores of a busy machine, by `python benchmarks ailing`, and the first four from before the last two changes above. Calm speeds drifted by half.

| Servers | Fault | Relieved after | Back at 80% | Two whole copies |
|---|---|--:|--:|--:|
| Four of 20 MB | 35% loss | | 6 s | |
| Four of 20 MB | A quarter of the CPU | | 6 s | |
| Six of 3 GB | 35% loss | 11 s | 27 s | 26 s |
| Six of 3 GB | Syncs of 100 ms | 2 s | 7 s | 9 s |
| Six of 100 MB | 5% loss | 7 s | 7 s | 8 s |
| Six of 100 MB | Syncs of 100 ms | 6 s | 6 s | 6 s |
| Six of 100 MB | A quarter of the CPU | 18 s | The run ended at 22 s | 19 s |
| Six of 100 MB | 50 Mbit/s | Never | It stayed above 82% | |

On ten cores of a quiet machine, at `3e81a922`, six servers of 3 GB were back at 80% after 26 s (5% loss), 5 s (35% loss), 5 s (syncs of 100 ms) and 9 s (a quarter of the CPU).
At 50 Mbit/s that job never fell below 80%. Each ran once, before the rule's last three changes.

On four cores the rebuild itself held the job at 40% to 90% of its speed.

## A slow loader

Primaries time when gradients arrive, and DDP's all-reduce makes all hosts equally late. So each host now splits its own time at its calls: from a step to the next lookup is loading.
Of a delay of 300 ms, `top` charged 287 to the right host. A slow device stays hidden, since embank does not see where the all-reduce begins.
