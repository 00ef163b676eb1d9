# The names and the age of versions

Both choices were argued, and not measured.

## Numbers that begin again

A job that empties its URL publishes a second version 1, and a scorer then mixed the first one's dense weights with its rows.

| Option | Verdict |
|---|---|
| The publisher or the cluster remembers the last number | A new job on a new cluster remembers nothing, and that is when people empty a URL |
| Numbers come from the clock | Complete, but `publish` is documented to count from 1, and readers tell a skipped version by a gap |
| `model_version` always carries the version's id | Complete, but it breaks every scorer that compares it with a number, as the project's own example does |
| **A second name, `created_ms`, and a reader refuses a number that it has seen twice** | Chosen. It is complete for scorers that follow the guide. Older scorers are safe unless the reader was restarted too, and see no change until a number is reused |
| The publisher notes in the manifest which numbers it has used before | Built in `7e58a46c`, and replaced. `model_version` was then no longer what `publish` had returned |
| **The publishing process counts on** | Added. It covers a restarted reader whenever the URL was emptied or put back under a running job |
| A reader remembers numbers on its own disk | It misses a new machine or pod, and readers would have state that outlives a demo |

If the publisher and the reader are both new, no fix keeps 0.3's interface. The URL and both processes are then exactly as on their first day, and an old scorer's request for `"1"` has the bytes of a new scorer's.
So one of three must go: that a first version has the number 1, that `model_version` gives the number, or that a lookup may name it. The second is one line, in `Numbering::name`, and makes 0.3's example wait for ever.

## A silent writer

A dead publisher and a finished job leave the same files, so no reader can be sure.

| Option | Verdict |
|---|---|
| Fail lookups or health checks after some age | An outage of training would become one of serving, and a finished model could not be served |
| The publisher writes a heartbeat | A job that lives but no longer publishes would pass, and each job needs another thread that writes to the store |
| An option for the greatest age | It helps only those who already watch `created_ms` |
| **Each answer says whether the next version is overdue by the writer's own pace, or cannot be loaded** | Chosen. The times come from the listing that readers poll anyway, so a restarted reader knows them too |
