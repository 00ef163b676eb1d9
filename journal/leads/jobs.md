# Leads about caches, jobs and retention

Models that tested 0.3 left these without a script.

| Lead | Outcome |
|---|---|
| `delete` removes nothing once the 2^28 eras are used up | Only read. `check_removal` refuses it first, unless it is logged together with the removal that takes the very last era |
| An `update` inherits the date of one that raised long before | Not reproduced. An update raised beside a paused server, and a new one 64 s later, under a `ttl` of 70 and after an earlier expiry, was flushed with no error |
| A diverging decay gets other tables' pushes refused | [Fixed earlier](../bugs/jobs/diverging-decay-gets-pushes-refused.md) |
| Hosts that declare different tables or `max_read_delay` get no error | No harm reproduced. Two hosts counted 80 steps, leased and exact: every count was right, and exact lookups were exact. Under leases, a delay of 0 beside 10 ends the job with an error |
| The workers' token can lift an operator's retention, or set one on a table that was only overwritten | Reproduced and [fixed](../bugs/cluster/workers-token-overrides-a-retention.md) |
| `updates_abandoned` omits a dead host's last two steps | Stated limit. Those steps reached no log |
| `updates_overtaken` includes innocent updates | Stated limit. A shard keeps no list of the ids that have expired, so the count is cautious |
| All hosts fetch their hot rows again after a drain | Open. [A fix failed, and none keeps a resumed job's bits](../design/refetching-after-a-drain.md) |
| An agent ends with its starter's container | Open, only analysed. No process can leave its PID namespace, and any container may be the one that is killed. So held gradients survive only if a second process gets a copy in every step. They were never acknowledged, and their loss is reported, as at any agent's death |
| A table cannot be declared without etcd after a change of unknown outcome | Open, only analysed. [The argument that no fix exists](../bugs/cluster/old-calls-were-replayed.md) holds: the survivors see the same whether or not a drop was stored, so to confirm the table could lose its rows |
| 1.2 million new ids under a `min_count` are slow | No timeout reproduced. Two steps of two hosts took 11 s on one core, with assertions and one copy. The profile is flat, with no function over 8%. The quarter against 0.2 was not measured again |
| Three PyTorch operations raise only after weights have changed | Open, only analysed. Up to the rows' step, a loop that clips late or a subclass that writes late does just what a right one does. Raising sooner would refuse right loops, and the same goes for a missing `zero_grad()`, which rows alone do not need. `nn.init.orthogonal_` is refused in time |
| `Full` under a very small `--memory`; a checkpoint by a client that was idle; `delete` on 480 shards; an agent's descriptors and arena | Not tried |
| A peer that regroups and takes no step goes unnoticed | Reproduced with no fault, and [fixed](../bugs/jobs/idle-regrouped-peer-went-unnoticed.md) |
| The excess of an oversized step takes its own optimizer step | Reproduced, and open with a case. A job with `slack=0` is only warned if that was its last step. A fix needs a round of several log entries, and was not tried |
| A connection's first large read waits behind slow readers | Reproduced, and open with a case. No fix was tried |
| A trainer's path that drops only large packets is not found | Reproduced, and open with a case. A fix needs a large probe in both directions that a busy server still passes, and was not tried |
| A restart peaks above `--memory` | Reproduced: 448 MiB under 435, and 472 earlier. It breaks no promise: [sizing](../../docs/operate/sizing.md) has said since before 0.4 that a server under 8 GiB may exceed its limit by 1 GiB. A test holds the peak within the container of 512 MiB, whose default that is |
