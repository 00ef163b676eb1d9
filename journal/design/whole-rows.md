# A lone writer pushes its rows as they are

## The problem

A job of one host that rolled back agreed with the one that went on only to about 1e-7. For four optimizers, with and without
decay, a cache's copies differed from uncached training in 0 of 12,800 floats after 120 steps, and the shards' rows in about
11,600. So only the push lost bits: a merged update rounds differently, and a timer decides which steps share one.

A host also guessed at outside writes from the table's clock. It missed one that came after its last read, took its own job's
flushes for a stranger's, and could not tell at all when it ran freely.

## Options

| Option | Outcome |
|---|---|
| Push after a fixed count of steps | Breaks `flush_interval`, and an early `flush()` still changes the bits |
| Push every step's gradient | Exact, and gives up all that the cache saves |
| Always push the rows | Erases another writer's updates, and brings deleted rows back |
| **Push the rows if the shard confirms that nobody else has written** | Exact, and no wider than a merged update |

The shard names the position of the last outside write in answers and acknowledgements. That replaces the guess too.

The test that trains beside a plain process under 400 random schedules of pauses, evictions and lost connections used to allow
2e-5. It now also demands equal bits in the shards' final rows.

## What it costs, and what went wrong

A refused push must go again as merged updates, by which time the copies have moved on. So both forms are encoded and kept. I left
the second out of a row's cost at first, and a cache of 48 MiB with 300 tables grew the process by 55 MiB. A row now counts four
times its floats in place of three, so a full solo cache keeps up to a quarter fewer rows. The time for encoding is not measured.

Whole rows contain all earlier updates. So after any loss, and during an overwrite, the host falls back to merged updates until it
has dropped its copies. Otherwise a later push would apply what had been reported as refused.
