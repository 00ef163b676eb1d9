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

## A silent writer

A dead publisher and a finished job leave the same files, so no reader can be sure.

| Option | Verdict |
|---|---|
| Fail lookups or health checks after some age | An outage of training would become one of serving, and a finished model could not be served |
| The publisher writes a heartbeat | A job that lives but no longer publishes would pass, and each job needs another thread that writes to the store |
| An option for the greatest age | It helps only those who already watch `created_ms` |
| **Each answer says whether the next version is overdue by the writer's own pace, or cannot be loaded** | Chosen. The times come from the listing that readers poll anyway, so a restarted reader knows them too |
