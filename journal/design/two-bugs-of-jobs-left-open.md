# Two bugs of jobs that were left open

Both were only analysed. None of these options was built.

**Weight decay counts a step twice** if one host sends a row before its lease ends. `tests/jobs/test_decay_under_leases.py` has the case.

| Option | Why not yet |
|---|---|
| Each row remembers its last 64 decayed steps | Exact, but 8 more bytes in each row's header, in memory, extents and checkpoints |
| Ignore uses from before the row's last move | Drops the steps in which only the later host used it |
| The early host keeps its uses until the row is due | A host that evicts or flushes cannot |
| No leases under a decay | Exact, but such tables lose the cache |

It has since been [fixed](../bugs/jobs/early-push-decays-twice.md) much as in the last option: hosts hold no gradients of such a table.

**A failover forgets a dead host,** so that survivors wait out their timeout. A new primary cannot tell a dead host from a paused one, since neither
connects. Requests could name their host's seat, and a seat that stays empty could count as gone. But then a short pause during a failover would end a job that survives it today.
It has since been [fixed another way](../bugs/jobs/failover-forgets-a-dead-host.md).
