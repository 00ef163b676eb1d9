# All hosts fetch their hot rows at once after a drain

In [the case](../../tests/known_issues/cases/cache/every_save_makes_all_hosts_refetch_at_once.py), four hosts pull 996 rows in a usual step, and all their 8,000 in the step after a drain.

| Option | Most rows in a step | What it breaks |
|---|---|---|
| As it is | 8,000 | |
| Copies outlive a drain: each lease is put off by the drain's length | 2,176 | A resumed job gets other bits than the one that saved and went on. Both leased cases of the test of a roll-back in `tests/jobs/test_synchronous.py` fail |
| The drain fetches the rows | Not built | Nothing, but it is the same burst a moment earlier |
| A save includes each host's copies | Not built | Saves would grow with the hosts and fit only one layout, and a plain checkpoint would no longer repeat a job |

The second was built, and is in the commit "Try write-through leases, and copies that outlive a drain". It was taken out, since other bits are worse than a burst.

**No fix keeps those bits while a save holds only the rows.** A resumed job can use nothing but the saved rows in its first step, so the job that goes on must use them too.
A drain changes each hot row by gradients that other hosts held, which no host can work out by itself. So every host has to receive every such row of its first batch
between the start of the drain and that step. Pacing those reads would only lengthen the stall, because nothing trains meanwhile.
