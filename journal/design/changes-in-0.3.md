# The changes in 0.3, in more detail

The [changelog](../../CHANGELOG.md) has every break, with its upgrade step, and sums up the rest.

## Added

- [`embank.torchrec`](../../docs/guide/torchrec.md) puts chosen tables of a TorchRec job on the cluster.
- All ranks can [move a table in or out](../../docs/guide/moving.md) at once, with its optimizer's state.
- `storage="int16"`, and [rows on disk](../../docs/operate/sizing.md) when memory is full.
- [`save`](../../docs/guide/saving.md) takes `wait=False`, `keep`, `drain` and S3 URLs. `resume` takes a chosen save, and `strict=False`.
- Restores work in place, or under another name.
- [`publish` and `embank serve`](../../docs/guide/serving.md) serve versions of a model from several machines. `Reader` also reads saves, and there is a token that may only read.
- `Client.table_many` opens many tables in one call.
- [Jobs outlive their hosts](../../docs/guide/losing-hosts.md): torchft, `job.regroup`, `host_timeout`, `save(tables=False)` and `resume(tables="skip ahead")`.
- A server that is much slower than its peers is replaced, whatever the cause.
- `top` and the metrics show whom each job waits for, and traffic by table. PyTorch's profiler shows lookups, waits and pushes.
- `CacheConfig(threads=)`, zones on Kubernetes, and a manifest for trainers.
- A table's `weight` is its parameter, and its `.grad` is the rows' gradient. Hooks, `autograd.grad`, and clipping or scaling at any point work. So do penalties and tied layers, for small tables in one process.
- ZeRO and TorchRec's optimizers may hold tables.
- `resume` tells how many steps the rows are ahead, and keeps state that differs between ranks.
- `Client.moments` and `Table.reset_state`. Several ranks may restore one checkpoint at once.
- The status and the metrics show servers that cannot be dialled, how far expiry lags, and who holds it back.

## Changed

- A step's cost depends far less on the number of tables and shards, and `in_backward` needs no collective. Jobs on the `compact` wire round differently from 0.2.
- A job drains in one commit, and servers write about half as much to disk.
- After an error, `close()` waits for no other host. `drain` hands over before it copies.
- A job of one host repeats to the bit on the `f32` wire, in tables without a retention. Its cache may keep up to a quarter fewer rows.
- A free-running job also warns of outside writes. `accept-loss` waits up to 60 s.

## Fixed

- A row could expire under an update that was on its way. Expiry now waits, and a host that stays silent too long is told.
- A paused worker could write over a load, and a load could shut out a job needlessly.
- Empty servers could begin a new cluster after a lost map.
- A job that only read a table rolled it back.
- Arithmetic on gradients in hooks or optimizers could miss the rows. So could `GradScaler` with a fused optimizer, and the norm on a rank that used no table.
- Making hundreds of tables took minutes.
- Checkpoints failed on S3 stores that throttle, or that want parts of one size. Prunes read every row through their caller.
- `convert` ignored TorchRec's `init_fn`.
- The examples misread Parquet that pandas wrote, and accepted empty files. Retrain tables whose ids were stored as floats.
