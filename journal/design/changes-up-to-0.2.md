# Every change up to version 0.2

## 0.2.0

Protocol 5. The formats of data folders, the cluster map and checkpoints have changed, and those of 0.1 are refused.

From a development build with protocol 4, stop the trainers and all nodes, and start them on this one. Its data folders, checkpoints and exports are
read as they are, and its logs replay to the same bits. A folder is then of format 5, which the earlier build refuses, so take a checkpoint first if you may want to go back.

From an earlier development build with protocol 5, also stop the trainers and all nodes: a rolling upgrade is not safe, and there may be no way back but a checkpoint.
Whenever a shard goes on from its disks, as after a power cut or a restart of the whole cluster, the map gains a field that such a build refuses.

- After a load, `save` also raises on a host that has had no gradient for the table, unless nobody has trained it.
- An `int8` export keeps to 0.4% of a row's largest weight down to 1.2e-41, and no longer serves rows under 6e-39 as zeros. Upgrade first any reader that flushes subnormal numbers, or it refuses such rows as damaged.
- In a hook, `out=`, a reshaped gradient and a sum of squares reach the rows.
- `zero_grad()` in a pre-hook of a dense optimizer that steps first reaches the rows. If they have stepped, it raises.
- Clipping in a hook after the dense step leaves the rows alone.
- A pre-hook may copy a gradient, or detach and keep it.
- Gradients that a hook or callback sets aside train the rows once they are put back. A copy of them raises.
- `clip_grad_norm_(foreach=True)` in a hook or callback counts the rows.
- `embank.torch.clip_grad_norm_` in a hook or callback treats the rows as the dense weights, or raises.
- Under FSDP2 a table trains inside a reentrant checkpoint, and when the last pass of an accumulated step skips it. Its rows' gradient was dropped with no error.
- Under FSDP2 `set_reduce_scatter_unused_params(True)` no longer makes the rows train on a gradient that `zero_grad()` has dropped.
- Under FSDP2 `nn.utils.clip_grad_norm_` works on one rank, and `embank.torch.clip_grad_norm_` counts and clips dense weights that are still gathered.
- `embank.torch.clip_grad_norm_` works inside a function that is compiled with the `eager` or `aot_eager` backend.
- Under DDP and FSDP2, `zero_grad()` in a callback reaches the rows, and scaling an alias such as `.grad.data` there raises. A callback may pickle a gradient, and a hook add to one that it has kept.
- Clipping in a callback of `backward()` reaches the rows after a conversion or load that swaps parameters.
- `Optimizer.drain()` and `flush()` pass over a closed client whose tables were only read.
- A table that Lightning unfreezes follows its group under the `Trainer`'s schedulers too.
- In one process, `zero_grad()` in a callback of the backward pass reaches the rows.
- `torch.compile(optimizer.step)` works on PyTorch 2.6 and 2.11. The step runs eagerly.
- A row no longer expires while its step waits for a late host, and a job is told of one that expires while a host is paused. A push has two new fields for that.
- A job that is reset by all servers keeps its rows while a host reaches a coordinator. A worker's report has a new field for that.
- The warning that someone else writes a table also names another host's flush or close as a cause.
- A synchronous job is told of a row that expires while `step()` waits for the step before.
- A row that expires in a cut is told however long the host waits for another, before the cut or after it.
- `export --follow` waits while its folder is full or S3 is away, once it has written there. `checkpoint --keep` prunes even if the new checkpoint could not be written.
- A state dict loads after `restore_tables` even if rows have expired since. A `save` that meets an outage of the coordinators no longer ends the optimizer's job for good.
- A job of several hosts that rolls back keeps its bits if a table is looked up twice in a step, or if a state dict is loaded after `restore_tables`. That call ends the job of another model's `Optimizer` over its tables.
- After training and a `load_state_dict()` of other rows, a new `Optimizer` raises `RowsMismatch`, where it went on with the rows' old Adagrad or Adam state. Make it inside `accept_current_rows()` to keep that.
- `examples/train.py --data` goes on from its place in the files with another number of ranks, and refuses another `--batch`.
- A converted `nn.Embedding` with no `Optimizer` still gives zeros for its padding once that row has expired. Each of its lookups takes one more request for that.
- A save in a signal handler, or after Ctrl-C, no longer raises a false `WeightError` if the signal came in the middle of a step.
- `resume(tables="keep going")` refuses a table that has fewer updates than the save, whatever its sampled rows hold.
- `resume(tables="keep going")` checks the tables of every rank, for which `dense.pt` has the new keys `rows` and `sharded`. Under FSDP2 it shards the state of an optimizer inside another object.
- `resume(tables="keep going")` knows every rank's restored rows again also if the save came right after a resume.
- A compiled `EmbeddingBag` with `padding_idx` takes any number of ids without compiling again.
- A server exits at its start if its certificate does not name the host that it advertises. A backup whose certificate is refused is replaced in seconds, and not after 30 failure timeouts.
- `export --follow --since` carries on from the latest delta in its folder, so the same command starts it again.
- The guide's steps for erasing a dropped table from the checkpoints now include `--full`, without which its rows stay in shared files.
- After a rebuild, a copy no longer keeps up to 1 GiB of spare log files whatever its size.
- A server that cannot save its map hands its shards over, and `embank status` names it.
- A server of another cluster that never had a table is told that its folder has no rows.
- A server that could not save its map gets shards again only once its saves have succeeded for five seconds, with 128 inodes free.
- Warnings about old disks outlast restarts of a cluster with many shards.
- A server that restarts on a nearly full disk keeps its former copies until it has a map, which may have chosen one.
- The runbook's way back from old disks no longer gives up sound shards that have moved to those servers.
- The runbook's way back from old disks says how to keep a sound shard that was being moved.
- A worker that outlives the abandoned one of two conflicting maps no longer reads or writes another table with the same id. Requests have a new field for that.
- After a lost map, a cluster that empty servers have formed gives way to the old servers unless it has had a table. With etcd it does so whichever coordinator leads, for which part of a new cluster's id now comes from `--etcd` and `--etcd-prefix`. A server of another cluster is no longer told to start on an empty folder.
- A prune spares for a day the last checkpoint with a table that was then dropped or replaced, and one that is newer than the cluster's disks. A failed restore that was repeated no longer makes an import refuse checkpoints.
- A trainer no longer joins the agent of a job on a copy of its cluster. It gets `ValueError`.
- Short lapses of a primary's lease, as in bursts on a slow link, no longer stop rows from ageing.
- `Optimizer` takes a model with a frozen table on a second client again. A step that would reach two clients raises before it pushes anything.
- A table that Lightning unfreezes follows the rate of the group that was added with it, as under `BackboneFinetuning`. That group has a new key, `unfrozen_with`.
- A compiled model that trains in eval mode is checked for a smaller group too.
- A drop makes room on a disk that filled while its server was down, or during an earlier removal. The room that a server holds for that is now the file `room` in its data folder, and stays when it stops.
- A row under a lease decays once for a step even if hosts prefetch differently. Such jobs pull about 3% more rows.
- Under `compact`, young rows are served as finely as others, and not up to 28% off. That takes a few percent more bytes out of the servers, and changes the bits of such runs.
- A load shuts out a declared synchronous job of several hosts that is paused in its first two steps. Its first round is sent twice, for which a round's tag has new fields and there is a new refusal.
- A load shuts out all hosts of a synchronous job, even one that has had no gradient for that table, unless the table is frozen there.
- Trainers that a load has shut out stay so in the first steps of their next declared job.
- A load in the middle of a declared job's first step no longer shuts it out of only some shards.
- A load also shuts out a rank that has so far had no data under `Join`.
- After a save, a load also shuts out a rank whose table only other ranks of its host have stepped.
- A load also shuts such a trainer out after a save that raised, in its next declared job, and if its dense optimizer holds the anchors. A new optimizer lets it save again, whatever its module.
- A load also shuts a trainer out of a shard that it first needs during that load, and shuts out a declared job whose trainers share a cache and are paused in their first step.
- `torch.compile` works on PyTorch 2.11, and `torch.export` is refused on 2.6 as on later versions.
- `resume(tables="keep going")` raises if rows were loaded since the save, for which a table's counts have a new field. `save` and `resume` cover a model inside another stateful object.
- After a restore, a small table loads a state dict of the restored rows, as a large one does.
- An object in the `state` of `save` may hold a model of another cluster that it does not train.
- If `resume` rolls an `Optimizer` back without one of its models, a step on that model's rows raises `RowsMismatch` unless they are as they were saved.
- An optimizer's state from a save may be loaded after `resume` has returned. That of another save raises `RowsMismatch` at the next step.
- A state dict that was not copied, and whose dense weights have trained on, raises `RowsMismatch` after a restore too.
- Copying `parameters()` from a model whose table was replaced or dropped into a new one of the same name raises.
- An optimizer's state dict of the earlier build raises `RowsMismatch` on a table that was never trained, or whose rows had to be loaded.
- If DDP or FSDP2 has fewer ranks than an `Optimizer` that was given no `group`, `forward` raises `WeightError`.
- A converted `nn.Embedding` gives the padding row that another process has loaded.
- Lightning's `unfreeze_and_add_param_group` raises if a table would not get the rate that it asks for. It adds dense weights as it always did.
- A `resume` that finds no save touches no object, and a compiled model in training mode is checked for a smaller group too.
- On PyTorch 2.6, `backward(inputs=...)` trains the rows of a converted weight that it names.
- On PyTorch 2.6 the rows follow FSDP's divide factor, and a state dict no longer crashes a step, slows it after `torch.save`, or gives wrong rows to `to_dlpack`.
- A checkpoint that waits for a lost shard fails when the loss is accepted, and the last one before a loss is not pruned for a day. The catalog has a new field for that.
- Opening a table while it is dropped no longer makes a new one with its settings. The call has a new field for that.
- After a lost map, an empty server exits as documented even if it had no map yet when the old ones turned up.
- A coordinator with `--data`, and `embank up`, start and store the map on a disk that has filled. They hold room for that in a new file, `.spare`.
  A program that keeps writing can take the room for a larger map: see the README's known issues.
- A coordinator that was killed during a drop on a full disk starts again.
- A new `min_count` no longer holds up drops and changes of retention of other tables.
- No older copy of a shard is given up for one that is still being read, and could prove damaged. `accept-loss` waits for that reading.
- The old rows that `accept-loss` has chosen outlast a restart on a nearly full disk.
- A prune spares a checkpoint that is being restored, and for a day one with tables that are yet to be. A checkpoint is refused while it would lack a table of the latest one that is being restored, or would have no table at all where the latest has some.
- A checkpoint or an export of a table with `corrects_eps` has a new format number, so that the earlier build refuses it and does not train by another rule.
- Two old disks from an outage of the coordinators or etcd are noticed if a third server is there, even one that has restarted or moved in the outage. Servers keep each other's progress in a new file, `marks`.
- If a server or a standby coordinator shows only later that a shard went on from old disks, a new history begins and the status names the loss. The map has a new field for that, which every start of a shard from its disks fills.
  The warning outlasts the accepted loss of another shard, and the runbook's way back also works for shards that have moved since.
- A trainer whose agent ends after another trainer's close has delivered everything, as with that trainer's container, flushes and closes without `UpdatesLost`.
  Its lookups and reads go on working.
- `load_state_dict()` works on ranks that share different numbers of tables, or none.
- A PyTorch trainer that is paused in its first step is shut out by another's load, unless it waits for others in a job that you have declared. That step asks the shards of its rows first, for each small table.
- A declared job that has taken a single step can no longer save after another's load, even if it steps or drains first, nor train on once it is closed.
- A trainer that has only looked up before another's load trains on all shards. One that is shut out stays so if it declares a job of the same name again, or closes one without a step.
- Copying `parameters()` from another converted model, or back after a load, raises. So does a save after any write to a table's stand-in.
- A `.grad` that is kept past `zero_grad()` has the norm of the rows' gradient that it stood for, or raises `WeightError` if that was pushed. Scaling it leaves the next one alone.
- `model.zero_grad(set_to_none=False)` drops the rows' first gradient under `replicate` with bucket views too.
- Clipping or scaling in a pre-hook of the dense optimizer reaches the rows. Clipping that comes after their push raises `WeightError`, and so does a post-hook that writes to a table's stand-in. A post-hook may read the model.
- Scaling or clipping gradients in a hook or a callback of the backward pass reaches the rows. Under DDP or FSDP2 it raises `WeightError`.
- `torch.tensor(weight)`, `as_tensor` and `vmap` give a converted weight's rows and not NaN. `other.data = weight` raises.
- The padding of a table from the `meta` device stays zero under `step_all_rows`, and is zero in a bag's weight.
- Under DDP with `gradient_as_bucket_view`, `zero_grad(set_to_none=False)` drops the rows' gradient of the first batch too.
- `embank.torch.Optimizer` refuses tables of several clients, whose step could fail halfway. Make one for each client.
- A step raises if a table's `.grad` was kept through `zero_grad()` and put back.
- The refusal of a table that is too large for `step_all_rows` names it.
- An idle trainer asks its shards twice a minute for a while, so that it notices a roll-back of their memory and clocks even if it has only read.
- With `prefetch`, a row under a lease no longer decays twice for one step, if all hosts prefetch alike. Such jobs read some rows once more, and give other bits than before.
- A new `min_count` is in force for lookups and for every solo cache when the change returns. That takes up to 3 s for a table that has just been read, and holds up drops and changes of retention of other tables.
- `delete` raises `HistoryChanged` also for a worker that has not heard of the restore yet.
- On a lossy wire a solo cache reads a row again, exactly, once its copy has lost a fifth of its length. It used to keep the first rounding error for ever.
- A running trainer notices that servers' memory was put back together with their clocks. Requests and replies are about 10 bytes longer for it.
- A synchronous job that was taken for dead after its connections were reset is ended with an error, if it comes back with held updates whose rows may have expired. A flush or a close then raises `UpdatesLost`.
- Any other worker gets `UpdatesLost` if its updates were over a sixteenth of `ttl` on their way, and their rows have expired meanwhile. Under a `ttl` of less than 64 s it takes a minute too.
  So does a synchronous job whose step was cut off, also its first. Workers send what they hold twice as often under a `ttl` of 1 to 16 minutes, and each table of a push is about 8 bytes longer.
- A row no longer expires while its update waits in a round for another host. A new primary does not blame that update for the rows that expired meanwhile.
- A worker that had not heard from a shard, at all or since its outage, is told of a row that expired under its update. A push and a refusal have a new field and variant for that.
- A worker that is paused just as its step returns is told of a row that expired in the pause, unless it is in a synchronous job of several hosts.
- A server keeps the rows of a synchronous job whose connections to it were reset, while another server hears from that job. The greeting between servers has a new field for that.
- A shard that has forgotten which ids expired no longer blames a late update for deletions or evictions, nor misses a row that another worker has made again.
- Rows expire on time on a slow disk with a `--failure-timeout` of less than a second.
- A trainer whose own updates were lost when servers' memory was put back is told even after a long silence.
- A server without a backup no longer ages rows while it is stopped for between one and two failure timeouts.
- A shard goes on serving if the coordinators or etcd fail in the middle of its planned move. Moving a primary takes two epochs, and servers tell workers the routes when they send them elsewhere.
- `accept-loss` needs `--without` for each holder that does not report, unless the coordinator can see that its process has ended. A refused connection no longer counts as
  proof, for a change of retention either. A change of settings, a drop or a drain that timed out cannot land after a later call has confirmed the old state.
- A drop and `accept-loss` no longer succeed while any shard's pair may be serving unheard. A backup keeps rows that are too old to catch up, as `former-N`, until its new copy is whole.
- An `orphan-N` folder has a `map` of its own, so that its rows can be rescued after a restore or a drop too.
- Two maps are seen to conflict also if they are over 512 changes apart. The map has a new field for that.
- A server waits for room if its disk has no block for a new folder, file or name, and no longer exits.
- A restore or an import that repeats a call beside a rival import no longer gives its tables each other's settings.
- `accept-loss` starts a shard from a `former-N` copy if that is the best that is left. The map has a new field for that.
  The copy is checked first, so a damaged one wipes no other, and it outlasts a restart of its server meanwhile.
- A failover no longer picks a server with a slow disk for the sake of copies that it is about to delete.
- A server with a full disk that no other can relieve keeps its primaries, and so goes on answering reads.
- A degraded shard's primary keeps its log on a full disk while a server that is not forgotten may have older rows. The map has a new field for that.
  A server that dies while it is drained is listed until all shards have two copies without it.
- A gradient that was waiting in a round when `load_state_dict()` began no longer lands on the loaded rows. No checkpoint builds on a late manifest that was never confirmed.
- A checkpoint after a step that admitted millions of rows on one shard can be restored, also if an earlier build wrote it.
- A running trainer notices that both disks of a shard were put back, whenever it connected. Requests and replies are about 15 bytes longer for it.
- Shards no longer stay down after `rewrite-map`, after a second accepted loss, or behind a primary's blocked port. Tables are refused before they leave the map no room for a failover.
- A checkpoint reads the files that it would build on, and a shard with a damaged one starts afresh. It starts again after a full restore. `embank.torch.save` refuses rows that
  have replaced its own, and a roll-back spares a job that starts meanwhile. A late manifest without its files is no checkpoint, even if its writer was killed.
- The ranks wait for `embank.torch.save` and `resume`, and a second save for the first, for as long as the tables' files get further. Two stalled writers and a prune no longer leave a URL without a checkpoint.
- The warnings of checkpoints and restores reach Python, through the logger `embank`. A checkpoint no longer slows down for an idle shard.
- A direct restore obeys its timeout, takes all of a cluster's tables over themselves, for which the map in etcd may grow to 1.4 MiB, and refuses names that no table may have. Ctrl-C ends the waits for a silent S3.
- A link that appears during a checkpoint or a restore no longer leads a server out of its roots. A server that refuses pushes short of its `--memory` is shown as full.
  Every coordinator notices a full etcd within 5 s, and logs it once.
- A client that has trained a table beside another writer gets its `StalenessWarning` at the latest when it closes.
- Evaluation no longer changes what is prefetched for training, which changed the bits of a job of several hosts.
- `export --follow` starts in an outage and after a kill in its first export, and ends if another cluster takes the address. A reader works after a fork,
  and reads an export on a network file system into memory.
- **A new or lower `ttl` or `max_rows` needs the operator's token,** if the table has been trained, imported or restored. Workers still give new and converted tables their retention.
- Dropping a table makes room on a disk with no byte free, and if its rows were only in the log. For that a server holds the room that its unsaved rows will take, and up to a quarter of `--disk-reserve` more, so it counts as full that much sooner. Writes resume once the drop's own compactions cannot fill the disk again.
- A server with a low limit on open files keeps fewer open. It does not start if that is still too low for the shards that it has, and is given no more copies than the limit allows. `drain` fails, and no longer hangs, if its dead server starts again.
- Nodes keep open files for themselves and bound all callers' connections, and strangers' idle ones no longer keep others out. Data folders are closed to other users, also those that exist.
  A coordinator sends etcd's password to another machine without TLS only under `--insecure`. `--copy-rate` must be at least 1 kB. `make-credentials` renews only with the authority's own key.
- `embank.local(path)` opens a folder with any number of shards, and warns and returns if a shard is lost. `embank up` is ready also with servers from outside. An operator's call leaves a paused primary once that is replaced.
- A copy that has updates which `accept-loss` gave up, or that is damaged, is kept as `orphan-N` for an operator to read or delete.
- A job that waits for a host, and a trainer on a slow link, no longer keep a server's room from other jobs. All open rounds of a shard share its spare memory, and ids that a round will not admit need none for rows.
  With over 512 tables, each remembers fewer of its past learning rates.
- Under `int8`, a row with a dominant column is looked up with a correction, so it too errs by about 1%. Training on that wire gives other bits than before, and so does a synchronous job under `compact` with several trainers on a host.
- `embank.torch.Optimizer` refuses `step_all_rows` tables that would end its job. A free-running host counts `oversized_rounds`, and is warned. Its excess goes in further parts, and waits for no round.
- Hosts and shards count a round's size alike, so none is too large to send. A synchronous job with over 2.4 million hosts times tables is refused when it is declared.
  A row that many hosts push counts once against a server's memory. A push on a slow link is not started again while it moves.
  A free-running host sends what `flush_interval` asks for in its next part.
- **A row's age is its time in service, in every table.** A `ttl` or `max_rows` that is set later goes by the ages that rows already have, so a first `ttl` removes old rows within
  half a minute. Outages, restores and imports do not age rows. Raising or lifting a limit stops its eviction, and leases no longer make rows in use look idle.
  Checkpoints date every row and keep each shard's time. The first one after the upgrade is a full one.
- A `flush`, `drain` or `close` that is waiting while another thread's call is told of a loss raises `UpdatesLost` too, with counts of 0. `Optimizer.step` forgets gradients that were
  accepted just before a signal handler raised. A client that an exit handler makes is closed after the last handler, and its losses set the exit status.
- Under `adaptive=False`, setting or lifting a `max_rows` changes no bit of a synchronous job until rows are evicted. The first eviction under a limit that was set later waits 2 to 4 s for the job's hosts.
- The map records each shard's position once a minute, whatever `--failure-timeout` is. The first rank's rows count in `load_state_dict()` even if ranks have their tables in different orders.
- `embank.torch` lets only ranks in one PID namespace share a cache. `load_state_dict()` also drains a declared job that has no `embank.torch.Optimizer`.
- A row does not expire while a paused job holds its update, through a failover, a broken connection or a cut of the network. A first `max_rows` comes into force after 2 s, and every worker that holds updates
  asks for its tables' settings once a second. Writes wait for the eviction of a table that is far over its limit, and take turns. `table_stats` logs nothing. A `delete` takes turns with a sweep.
- Dropped tables no longer use up a server's mappings. A backup that catches up counts the memory that it will need, a full server gives memory back during a flush, and a `degraded`
  shard's primary trims its log when its disk is low. A replica's folder has a new file, `unsynced`, by which a failed write is told from a bad sector.
- A synchronous job repeats with any number of batches in hand. It ignores the announcements that it has no room for. A cache's `bytes` holds for any number of row widths.
- `client.job` can be repeated after a timeout or a signal. `close` closes all of a client's caches at once, within one `timeout`. Trainers in different PID namespaces share a cache.
  An update that has waited for 100 ms goes before later ones. Running or clearing Python's exit handlers early no longer loses updates or the exit status.
- `Table.delete` is applied once, however late a retry arrives. It takes two exchanges with each shard, and the log has a new kind of entry.
- A job that rolls back gives the bits of the one that went on, on any number of shards and after a late `min_count`. To that end a drain no longer counts among a table's `rounds`, and
  lookups are rounded by a row's steps and not its whole version. Old logs are replayed to the same bits, but training after a drain or a removal gives other bits than before.
- PyTorch's state dicts no longer lose anything in silence. A small table with rows beyond `num_embeddings` counts as a large one, and `revert` refuses it. A loaded optimizer
  refuses to step rows that lack its state, and a state dict that was not copied is refused once it mixes two models. `set_state_dict` loads small tables under any wrapper.
- A write to a converted table's rows in a state dict was lost unless that dict was loaded. The model now raises `WeightError` until it is. `make_fx` is refused, as `torch.export` is.
- `load_state_dict()` waits for the gradients that a crashed job's survivors hold, so that they cannot land on the loaded rows. It also logs a fence, which shuts out those that
  the servers have lost sight of. The log has a new kind of entry, and a push says how far its host has heard of the log.
- **`load_state_dict()` shuts out the table's other trainers,** so that one that was paused cannot write over the loaded rows. They get `UpdatesLost` until they make a new optimizer or
  call `reopen()`. A push says since when its host has trained the table.
- No signal in `embank.torch.save` or `resume` puts the ranks out of step. Trainers with no process group leave `save` together, and its folder has a `queue.lock` for that.
  `step_all_rows` no longer writes to the process group's store.
- The rows in a state dict that was not copied follow training, as its dense weights do. After `restore_tables`, only the optimizer's state of that save is taken.
- Under `in_backward` the ranks agree that their gradients are finite before any pushes, in a gloo group of their own. All must pass the same `in_backward`.
- A job over tables that have all been replaced begins at step 0, so a second trial in the same processes repeats the first.
- New tables with `corrects_eps` and a second beta below 0.001 work out Adam's moments as `torch.optim.Adam` does. Existing tables and logs keep their bits.
- `embank.torch.save` locks its folder (`save.lock`), syncs the folders above it, and gathers ZeRO's state. `resume` checks the dense file, and a roll-back keeps the settings that the
  script has named. It refuses another optimizer or initialiser, and a job that you have declared.
- `convert` refuses a subclass that would lose methods and `float64` weights that would be rounded, and `torch.export` raises. The workers' token may call `table_stats`.
- **Jobs are declared, and steps are counted.** `embank.torch.Optimizer` declares one under DDP, and `client.job` does without PyTorch. Every rank
  calls `step()` equally often. A shard adds up all hosts' gradients of a step, and takes one optimizer step for each row.
- **`Staleness(slack=...)` is the one dial.** With `slack=0` any number of hosts train exactly as plain PyTorch does. With any slack and any
  wire, a synchronous job gives the same bits on every run, also through failovers. `drain()` ends a job, or precedes a checkpoint, without breaking that.
- Row leases, peeks and a clock replace budgets, windows, the feed, late reads and the automatic warm-up. A row's version now counts optimizer
  steps, and `read_bound` is in steps too, with a default of 128. `table_stats` counts the updates applied.
- The wire is `compact` by default in a job of several hosts, and `f32` in a solo job or with `slack=0`.
- A solo cache runs the real optimizer on its copies, so it trains exactly as plain PyTorch does, and every update keeps the learning rate that it was
  made with. Several clients that train one table without declaring a job are warned.
- The trainers of one job on one host share one cache, under any launcher. `bytes` covers all of its tables, and `stats()` all of its trainers.
- The cache plans each step, and does most of its work while the model computes. `prefetch` announces batches two steps ahead.
- Rows and gradients pass through a shared cache without a copy in the agent, and the `compact` format is about twice as quick.
- A restore returns only once every shard has switched. A coordinator whose map may be old or lost no longer says that a table does not exist.
- Between two steps of a synchronous job, only the urgent rows that both steps use cross the network. `embank top` names the host or server that the job waits for.
- Whatever is done to a converted weight either works as in PyTorch or raises `WeightError`. `embank.torch.revert` gives back a plain model.
- `embank.torch.clip_grad_norm_` finds the joint batch's norm on any number of ranks, also inside `Join`, and exchanges the rows' gradients to do so.
  A NaN, or a gradient above 1e12, raises on every rank. `sparse=True` modules train under DDP, and the rows follow FSDP2's divide factor.
- A table's stand-in, `anchor_weight`, has ten numbers in place of one, so that constraints and averages over `parameters()` raise. Older states load,
  also through `torch.distributed.checkpoint`, two of whose functions embank wraps for that. `autograd.grad` for the stand-in raises, and so do settings that the rows would miss.
- `Adam` has `corrects_eps`, a new field of a table's settings. `step_all_rows` sets it for new tables, which then match `torch.optim.Adam` for small gradients too.
- `prefetch` of a `DataLoader` is a `DataLoader`, so Lightning shards it. Parameter groups that are added later come after the tables'.
- The rows' optimizers take `weight_decay`, for the rows in use, and there is `embank.Ftrl`. `embank import` has flags for both.
  With `convert(..., step_all_rows=True)`, decay and Adam are PyTorch's own for small tables.
- On a GPU, all of a step's tables share one copy each way. This has not yet run on one.
- `state_dict()` holds a small converted table's rows, and `load_state_dict()` puts them back. `Table.overwrite` replaces rows' values.
- `Retention(min_count, ttl, max_rows)` keeps a table bounded, and `Table.delete` removes rows. Checkpoints of changes name the removed rows.
- Each epoch's first log entry has a random mark, which manifests and cursors record. After a data folder is put back from a copy, a checkpoint starts
  afresh and a delta raises `CursorExpired`. Earlier checkpoints and exports are still read, and deltas may follow those exports.
- A prune reads the files that only the kept checkpoints have, and refuses if one is damaged. `embank.torch.save` reads them before it replaces the earlier save.
  Damage that a prune, a restore or `verify` has found makes the next checkpoint a full one. A checkpoint outlasts the drop or replacement of a table.
- `AWS_TIMEOUT` bounds how long S3 may be silent, and no longer a whole request. An import refuses to choose between matrices of which it can read only one.
- `embank export --since` and `--follow` write [deltas](../../docs/guide/serving.md): the changed rows and the removed ids, as `f32`, `f16` or `int8`.
  `embank.serving.Reader` applies them while it serves. An export's `index.json` has a new format, and `export --json` prints a summary in place of it.
- The benchmark's `longtail` has new labels.
- A log that was cut short after a clean stop counts as damaged. A stopped replica has a new file for that, `tip`.
- In a job of several hosts a held gradient keeps its learning rate, also through a flush, a drain or a new job. Under a schedule that gives other bits than before.
- A solo `Adagrad` is safe on `int8` and `compact`. A removed row's Adam moments no longer come back from a cache, which now sends only what its steps add to them. That changes the last bits of a solo `Adam`. Pushes have two new fields for these and for the rates.
- Writes resume on a full disk or in full memory once a table is dropped or rows are removed.
- A failed sync can no longer cost a shard at the next restart or power cut, and a server starts on a disk with no byte free. New folders and pruning are durable.
- `Client.table` takes `staleness=Staleness(...)`, and `connect` and `local` take `cache=CacheConfig(...)`, in place of nine flat
  arguments. `update_many`, `read_many` and `flush(tables)` serve many tables in one exchange.
- PyTorch: `state_dict()` holds a fingerprint of any other table, and loading or resuming with other rows raises `RowsMismatch`. A deep
  copy warns that it shares live rows. `save` gathers weights that FSDP2 has sharded.
- `embank.torch.convert` moves a model's tables to the cluster, TorchRec's included. `Optimizer(model, dense=...)` steps both kinds of
  weights, and `prefetch(loader, model)` finds the ids itself. `save_tables` and `restore_tables` serve Lightning and
  `torch.distributed.checkpoint`. A restore can load some tables alone, and a table can be reopened with another rate.
  `Embedding` and `EmbeddingBag` compile with `fullgraph=True`. `Optimizer(in_backward=True)` overlaps the cache's work with DDP's all-reduce.
- PyTorch: any `zero_grad()` drops the rows' gradient, `autograd.grad` leaves it alone, and a forgotten `step()` brings a warning.
- New tables start as `Normal(std=0.01)`, with a seed that follows from their name, and at a rate of `0.125 / sqrt(dim)`.
- `local()` gives all ranks of a `torchrun` job one cluster, and raises on several hosts. A client that nothing refers to is closed,
  and a flush that fails at exit makes the exit status 120.
- Forked children draw random numbers of their own, so their imports, exports and jobs no longer mix.
- No update is lost in silence, or applied twice, when a thread closes a client or job that another is using, a signal handler raises in `step`, or a child of
  `multiprocessing` ends. A second `close` waits for the first. `Job.updates_in_step` tells whether an interrupted `update` was taken.
- Updates that are lost at exit make the status 120 after a restore or `accept-loss` too.
- A paused agent makes calls raise `Unavailable`, and no longer ends the job.
- A `Batch`'s counts are kept when its table has several updates in one step, which changes admission and leases there.
- `wire="compact"` predicts rows and gradients from each other, entropy codes the rest, and names recent ids in a few bits. It takes a quarter to a third of `int8`'s bytes at 64 floats. It changes the protocol and the log.
- Messages, log entries, the map and the headers in extents are protobuf, so later releases can be [rolled out under load](../../docs/internals/formats.md).
- Errors have typed causes: subclasses of `Refused` such as `TableDropped` and `Full`, `Unavailable.shards` and `UpdatesLost.reason`.
- Servers save the cluster map, so one that is lost or old is noticed even after a power cut, and `rewrite-map` rebuilds it. No table can
  be created before a cluster's shards are placed. `accept-loss` says what a shard starts from.
- A server deletes an old copy only once both holders have just vouched for theirs. A cluster that grows from one server needs two machines from then on.
  `drain` returns only with two copies elsewhere. `accept-loss` is refused while a holder starts, and needs `forget` first if both holders' machines are silent.
- A change of retention, a drop and an accepted loss return once they are in force, and a late duplicate of a call undoes nothing. A coordinator that has lost etcd,
  or has a bad certificate, is passed over. The status says when etcd refuses writes. The map has new fields, which an earlier build cannot read.
- A running trainer raises `Refused` if a shard turns out to lack what it had acknowledged, as after two old disks.
- A checkpoint URL has one writer at a time, in a folder and on S3.
- A copy of a shard is made only where it fits. A shard with no room anywhere is `degraded`, and goes on serving.
- `embank forget SERVER` ends the wait for a machine that will never return, with no new history.
- A new cluster has four shards for each server by default, not two.
- Rows on disk are extents that are written as rows change. The disk peaks at about twice the rows, not four times; the log stays
  short and can be trimmed on a nearly full disk. The price is about 40% more disk writes.
  The metric `embank_saved_bytes` replaces `embank_segments_written`.
- Servers read their files back once a day (`--scrub-period`) and repair damaged ones from memory. Writes wait if rows are not saved fast enough.
- A copy to another server gives way to training, and replays the log as it arrives. `--copy-rate` is now only its highest speed, 1 GiB by default.
- A file that the disk cannot read at a restart is replaced from the other server. A slow disk is named in the status, and its shards move.
  A full disk hands a shard over only to a server with room for its rows.
- Opening a table without `staleness` cannot undo a change to it. A trainer with a large push on its way goes on at once after a partition.
- `--memory` now limits the whole process and not just its rows, and is 85% of the machine by default.
- A row's shard follows from its table's name as well as its id, so the hottest rows of many tables no longer share a shard.
  Data folders and checkpoints of 0.1 are refused: export their tables and import them.
- A shard takes a million writers, and no request takes longer for there being many writers or tables. The writers of a dead job
  expire a few at a time, and dropped tables are freed in the background, so neither stalls another job.
- Servers wait less for memory, because their page-table misses now overlap, and keep their large buffers. With 32 caches or more,
  pushes share a commit even while reads wait for them, which delays such a read by 1 to 4 ms.
- `Normal` first values are computed another way, and differ from those of 0.1 by up to 0.002 standard deviations.
- The benchmark is a separate development package, which `make setup` installs and `embank bench` runs; the wheel and the image hold
  neither it nor the PyTorch RPC peer. `criteo` is now `clicks`, with new labels, and `marigold` is `longtail`. `shop` is new. Every
  workload has labels and a measured default rate, the peer honours `--wire`, and `make bench` reports speed beside loss.
- `make wheel` builds a manylinux wheel, so trainers need no Rust. `make site` builds the documents as a searchable site.
- The systemd unit keeps other accounts out of the data folder.
- `make bench` runs the example's job under DDP against synchronous all-to-all, and every other measurement is `make bench CASE=name`.
  `examples/compare.py` is gone, and `examples/step_time.py` is the case `step`.

## 0.1.0 (unreleased)

The first release. Protocol 1.

- Tables with 64-bit ids on replicated shards, with SGD, Adagrad, row-wise Adagrad and lazy Adam.
  Each update is applied exactly once, through failovers, restarts and shard moves.
- A bounded cache of rows and gradients on each worker, with prefetch, and `f32` or `int8` on the wire.
- A typed Python package, and `embank.torch`: modules, an optimizer and a prefetching loader.
- Incremental checkpoints to a folder or S3 while training, restore at any size, export and import.
- Servers that join and drain under load; the map in a file or in etcd.
- No request can take a server past its memory: frames and replies share bounded pools, and a push is logged
  only if its rows fit on both copies.
- A crash, a dead machine, a hung process and a congested link are told apart. A shard is healthy only if its
  backup could take over at once, and the status shows a rebuild's progress.
- TLS and tokens; metrics, a dashboard and alerts; `embank status`, and `embank top`, which names whom a job waits for; manifests.
- `embank bench`, a deterministic simulator, and an audit of the promises under faults.
