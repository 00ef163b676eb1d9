# A newcomer's walk through the manual

The manual's examples run as tests, but that does not show whether the pages are enough for a reader who lacks the source. So a model that had not seen the project followed them
with a click model of its own, and made dozens of deliberate mistakes. Three network namespaces of one machine were the hosts. Each check below ran once.

## What held

The model had three converted tables under Adagrad, and took 150 steps with `prefetch`, on two hosts of two DDP ranks.

| Check | Result |
|---|---|
| `slack=0` against one process of plain PyTorch: as it is, with clipping, and with `in_backward` | No weight differed by more than 7e-6 |
| The same under TLS and etcd, with background saves, published versions and a killed server | 7e-6 |
| The default slack, killed at step 130 and rolled back, against an unbroken run. Without `prefetch`, and with each of its two forms | The same bits |
| Rows from two `embank serve` readers, through Triton's client | Off by 0.394% of a row's largest weight, where 0.4% is promised |
| The TorchRec example and plain TorchRec, from one checkpoint | The same five printed losses |
| The torchft example, with a host killed and another added | It went on, and both hosts ended with the same loss |
| Replacing, draining and forgetting a server, a lost map, killing all nodes, and losing both copies and restoring | A table's checksum was the same each time |

**A wrong guess.** The first comparison of bits failed by 0.29, and the roll-back was blamed. But two unbroken runs differed too: each had its own `prefix`,
and a table's name seeds the wire's rounding. Promise 10 did not list the names, and now does.

## What was mended

| What happened | The change |
|---|---|
| `steps_ahead` was 0 after 20 steps, and `if saved:` missed a save | [Both are fixed](../bugs/torch/resume-left-out-held-steps.md) |
| `top` showed 8 workers in 6 caches for 4 ranks on 2 hosts | Each rank has a cache for calls outside its job. That now counts only once it has looked up or updated a row |
| A server's port in place of a coordinator's gave a bare timeout | If a client was let in and never answered, its error names that mistake. A refusal by the server would be quicker, but changes the protocol |
| A healthy shard showed `-` under `BACKUP`, as if it had none | The column is `REBUILD` |
| The README's script, run twice, printed "no prune removes checkpoint 1 for a day" | The note names the folder, and says when it matters |
| `Denied` from `convert` or a roll-back said only that "this" needs the operator's token | It says what does, and what a worker can do instead |
| An address for a client, a class for `dense`, or a model for `state` raised `AttributeError` | Each raises a `TypeError` that shows the right call |
| A cluster that was deployed as written called the readers' token wrong | The page now gives the nodes that token |
| The manual used *node*, *read bound* and *write bound* unexplained, and did not say where a save's checkpoints are | It does now, in no more words than before |

## What was left

- After a restore of a whole checkpoint, `"skip ahead"` raises `RowsMismatch` even for tables that the checkpoint lacked. The message gives the way on, and the manual now says so.
- `embank restore` on a save's folder says that there is no checkpoint, and does not point to `tables`.
- Kubernetes, systemd, S3, GPUs, FSDP2, Lightning, full disks, slow servers and the salvage page were not walked.
