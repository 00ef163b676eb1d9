# The journal

Why things are as they are. Each entry has a problem, the options tried with their figures, and what went wrong.
Figures and commands are of the commits that they name; today's are in [performance](../docs/performance.md) and
[tuning](../docs/tuning.md). Read [the architecture](../docs/architecture.md) first.

**The idea: a cache on every host**

- [leases](leases.md): the quality gate on real servers, the first default slack, and a wire that cost more than the leases.
- [passing-the-gate](passing-the-gate.md): three causes of loss and their cures, fewer urgent rows, and three ways to fewer bytes that did not pay.
- [planned-host](planned-host.md): a group that orders calls, partitions that plan each step, and what was left out of the first design.
- [shorter-rounds](shorter-rounds.md): where a round's time went, and forecasts, by which only rows in two consecutive steps are peeked at.
- [arenas](arenas.md): rows and gradients pass without a copy in the agent, batches are joined ahead, and bulk work gives way.
- [host-step-measured](host-step-measured.md): rounds and the planned host against the design before them, and the aims that they missed.
- [local-steps](local-steps.md): running the real optimizer in the cache, and copies that follow their row's budget.
- [cache-policy](cache-policy.md): which rows the cache keeps.
- [max-age](max-age.md): how long a gradient may wait.
- [compact-wire](compact-wire.md): half of `int8`'s bytes, and the rows whose gradients must not be skipped.
- [predicted-rows](predicted-rows.md): an account of every byte, and the codec that replaced the rotation because gradients are not noise.
- [faster-codec](faster-codec.md): why the codec now takes 32 rows at a time through stages, and what that saved a server.
- [compact-suspected](compact-suspected.md): two bad runs on that wire, and why timing is the likelier cause.
- [short-ids](short-ids.md): why a connection, and not a shard, remembers the ids that it has seen.

**Keeping the rows**

- [storage](storage.md): the index and rows in memory, the log and segments on disk.
- [extents](extents.md): saving only the rows that changed, what that costs in writes, and why no library does it for us.
- [retention](retention.md): admission, expiry and eviction with no byte added to a row, and why the primary decides them all.
- [rebuild](rebuild.md): a copy that gives way to training and replays as it arrives, and why extents are not sent.
- [replication](replication.md): why two copies and a coordinator, and what the simulator found.
- [control-plane](control-plane.md): where the map lives, and how long a failover takes.
- [failure-detection](failure-detection.md): a crash, a hang and a bad link told apart, and what "healthy" means.
- [half-failures](half-failures.md): a bad sector, a slow disk, a partition under a large push, and why the tests had missed them.
- [server](server.md): the server's threads, and what a row and a frame cost it.
- [checkpoints](checkpoints.md): exact while training runs, and loadable at any size.
- [lost-map](lost-map.md): when the map's store is empty or restored from a backup; one writer for a checkpoint URL.
- [no-room](no-room.md): copies that fit on no server, how many shards to have, and forgetting a machine.
- [memory-budget](memory-budget.md): the ways in which a request could exhaust a server, and sums that stopped growing.
- [many-writers](many-writers.md): a hundred tables and thousands of workers on one shard, and which shard has a row.
- [shard-hot-path](shard-hot-path.md): what a row costs a server, and why prefetching it made the processor wait.
- [rounds-on-the-server](rounds-on-the-server.md): where parts wait, when hosts may be blamed, what a checkpoint needs for the same bits, and what a round costs.

**Using it and running it**

- [pytorch](pytorch.md): making a remote table behave like a parameter.
- [pytorch-step](pytorch-step.md): what embank adds to a PyTorch step, why the garbage collector was most of it, and the copies to a GPU.
- [first-run-on-a-gpu](first-run-on-a-gpu.md): what passed there, two tests that were wrong, and what is still untested.
- [silent-errors-pytorch](silent-errors-pytorch.md): loading without rows, gradients that outlived their model, and races on a GPU.
- [converted-weight](converted-weight.md): why penalties, clipping and writes missed the rows in silence, and how a stand-in passes them on or raises.
- [weight-decay](weight-decay.md): decay of the rows in use, who counts a lease's steps, FTRL, why public trainers ended apart from their originals, and stepping all rows.
- [best-model](best-model.md): a small table's rows in the state dict, and a push that overwrites them.
- [declared-jobs](declared-jobs.md): counting steps in place of guessing them, why the tests missed four silent errors, and the same bits after a resume.
- [ending-a-job](ending-a-job.md): who decides how long a leaving trainer waits, updates that were never stepped, and what `bytes` counts.
- [convert](convert.md): moving a model's tables in one line, and finding its ids in a batch.
- [defaults](defaults.md): first values and a rate that train, one local cluster for a job, and clients that nobody closes.
- [deltas](deltas.md): changed rows for serving, finding them without a sweep, the follower that a new server killed, and why a delta does not rest.
- [security](security.md): TLS, tokens and strangers.
- [protobuf](protobuf.md): a format that can gain a field, and what an older process must not ignore.
- [operations](operations.md): workers' metrics, manifests, the build, and following the runbook.
- [release](release.md): a wheel for old Linuxes, a site with no second list of pages, and the first run of the image and the unit.

**The evidence**

- [three-small-defects](three-small-defects.md): drains of unequal length, a timeout that blamed the shards, reads that piled up, and a test that took "busy" for "full".
- [restored-checks](restored-checks.md): the checks that the rewrite for rounds had weakened, and the one defect that they found.
- [benchmark](benchmark.md): how to count, and what fooled us.
- [scoreboard](scoreboard.md): speed beside loss, labels that catch a cheat, and a fair peer.
- [all-to-all](all-to-all.md): the rival that users would really pick, and what became of each old benchmark command.
- [baseline](baseline.md): the first whole run, which later speed is held against.
- [scale](scale.md): a thousand processes, why frames bound version 0.1 there, why the first rounds were slower than what they replaced, and what a step waits for now.
- [audit](audit.md): refuting the promises from outside, and what that found.
- [simulating-jobs](simulating-jobs.md): whole jobs under a seeded scheduler, compared bit by bit with a calm run, and the bugs that this found.
- [quality-after-the-fixes](quality-after-the-fixes.md): the lines of the quality gate and the digests that were repeated after the bugs below were fixed.
- [speed-after-the-fixes](speed-after-the-fixes.md): what those fixes cost in speed.
- [young-storm](young-storm.md): why the hot-row storm misses its mark in the first 600 steps.
- [twin-test](twin-test.md): random jobs beside plain PyTorch, what they found, and what they catch.

**The first design of a training step, which rounds and leases replaced**

- [quality](quality.md): how stale a row may get before the model suffers, and how the rules were found.
- [steering](steering.md): what several caches cost on real data, and how the default of `max_cost` was chosen.
- [hot-rows](hot-rows.md): why shared caches cost 0.7% on the scoreboard's job, and two costs that the meter missed.
- [feed](feed.md): shards announce the rows that have moved, against asking at every use.
- [client](client.md): one lock, one thread, one frame a step.
- [host-cache](host-cache.md): one cache for a host's trainers, joint steps, and partitions on threads.
- [cache-speed](cache-speed.md): making that cache faster, the aims that it still misses, and why.
- [worker-speed](worker-speed.md): what a step costs the worker.
- [joint-steps](joint-steps.md): who is waited for in a joint step, so that no rank can stall the others in silence.
- [full-links](full-links.md): why capped links stood a third idle, and how late reads got ahead of cold rows.
- [pytorch-job](pytorch-job.md): the example under DDP on capped links, and the chain that bounds its step.

**Bugs, each with how it showed, its cause, its fix and its test**

- [A table's own rate in the dense optimizer was ignored](bug-a-tables-own-rate-is-ignored.md)
- [`accept-loss` emptied a shard and then said "not lost"](bug-accept-loss-denied-what-it-did.md)
- [A sound copy that turned up after `accept-loss` was deleted](bug-accepted-loss-deleted-the-copy-that-turned-up.md)
- [Accumulated gradients of the rows were dropped](bug-accumulated-gradients-dropped.md)
- [Adam under `step_all_rows` was not PyTorch's](bug-adam-over-all-rows.md)
- [Adam over all rows threw its weights far with `betas=(0, 0)`](bug-adam-with-a-second-beta-of-zero.md)
- [`step_all_rows` skipped a table whose gradient was zero](bug-all-rows-skip-a-zero-gradient.md)
- [The rows ignored another divisor of the gradients](bug-another-divisor-of-the-gradients.md)
- [`autograd.grad` left the rows out](bug-autograd-grad-leaves-rows-out.md)
- [An average that was copied before `convert` got 4.0 in every value](bug-average-filled-with-the-stand-in.md)
- [A cache took half of its `bytes` again for each row width](bug-cache-takes-its-bytes-for-each-width.md)
- [A call from another thread dropped the rows' gradient](bug-call-from-another-thread.md)
- [Checkpoints and deltas were wrong after a data folder was put back from a copy](bug-checkpoint-after-a-folder-was-put-back.md)
- [Activation checkpointing recomputed with an earlier step's rows](bug-checkpointing-recomputes-with-old-rows.md)
- [A child of `multiprocessing` dropped its updates, or never freed its clients](bug-child-process-drops-its-updates.md)
- [Clipping inside `Join` aborted a rank](bug-clipping-inside-join.md)
- [Clipping left out the tables of another optimizer](bug-clipping-misses-another-optimizers-tables.md)
- [Clipping on several ranks found too small a norm](bug-clipping-on-several-ranks.md)
- [`close()` beside a training thread lost updates, or called applied ones refused](bug-close-beside-a-training-thread.md)
- [In an outage `close` waited for `timeout` once for each job](bug-close-waits-for-each-job.md)
- [Constraints and hinge penalties over `parameters()` missed the rows](bug-constraints-miss-the-rows.md)
- [`convert` kept other rows without its warning](bug-convert-keeps-other-rows-silently.md)
- [`convert` rounded `float64` weights in silence](bug-convert-rounds-float64.md)
- [`convert` stripped a subclass's methods](bug-convert-strips-a-subclass.md)
- [A coordinator that had lost etcd gave wrong answers](bug-coordinator-without-etcd-answered-wrongly.md)
- [A damaged `dense.pt` loaded](bug-damaged-dense-file-loads.md)
- [Any damaged manifest blocked the resume of a sound save](bug-damaged-manifest-blocks-resume.md)
- [A dead attempt's gradients landed on rows that the restart had loaded](bug-dead-attempt-writes-over-loaded-rows.md)
- [One absent free-running host tripled the others' steps](bug-dead-host-slows-free-running-hosts.md)
- [A worker that had not heard of a new history could still delete rows](bug-delete-crossed-into-a-new-history.md)
- [A removed row's Adam moments came back](bug-deleted-row-kept-adam-moments.md)
- [A disk error often ended in a panic](bug-disk-error-ended-in-a-panic.md)
- [`set_state_dict` could not load a small converted table](bug-distributed-checkpoint-small-tables.md)
- [`drain` said "may be stopped" while the server was still needed](bug-drain-returned-in-mid-move.md)
- [`lookup_many` failed on two empty slices of one `out` buffer](bug-empty-output-slices.md)
- [A thread that evaluated got a false `WeightError`](bug-evaluating-thread-blamed-for-a-write.md)
- [`export --follow` in a long outage deadlocked the surviving server](bug-export-in-an-outage-wedges-the-survivor.md)
- [`torch.export` wrote a program with no rows](bug-exported-program-has-no-rows.md)
- [One failed sync left a shard with one copy `lost`](bug-failed-sync-made-the-log-unreadable.md)
- [After a brief disk error, the next power cut lost a shard](bug-failed-sync-trusted-after-restart.md)
- [A first `max_rows` evicted the rows in use, and a first `ttl` ignored ages](bug-first-retention-ignores-ages.md)
- [With `adaptive=False`, `max_rows` evicted rows that were used in every step](bug-fixed-leases-get-rows-evicted.md)
- [A flush applied held gradients at the latest rate](bug-flush-applied-held-gradients-at-the-last-rate.md)
- [A flush returned normally although the updates that it waited for were lost](bug-flush-returns-beside-a-loss.md)
- [A power cut could take a new data folder, or bring back a pruned checkpoint](bug-folder-entries-were-not-synced.md)
- [Forked children mixed their imports, and deleted each other's exports](bug-forked-children-draw-the-same-tokens.md)
- [`forward` failed on some arguments that are not ids](bug-forward-fails-on-other-arguments.md)
- [A server with a full disk hung while it opened a log](bug-full-disk-hung-a-starting-server.md)
- [A full disk stayed full after a table was dropped or given a `max_rows`](bug-full-disk-stayed-full.md)
- [With etcd full, the status called a dead server's shards healthy](bug-full-etcd-showed-all-healthy.md)
- [Full memory stayed full after up to an eighth of the rows had gone](bug-full-memory-stayed-full.md)
- [Hooks, `backward(inputs=...)` and late freezing missed the rows](bug-hooks-inputs-and-late-freezing.md)
- [An import took another tensor if `weights` was float64](bug-import-takes-another-tensor.md)
- [Rows from before a `ttl` was set grew young at a restore](bug-inherited-rows-grow-young.md)
- [An interrupted `job.step()` was applied twice](bug-interrupted-step-is-applied-twice.md)
- [`client.job` raised a `KeyboardInterrupt` that nobody had sent](bug-job-raises-keyboard-interrupt.md)
- [A large prefetch ended a synchronous job](bug-large-prefetch-ends-a-job.md)
- [Checkpoints failed on a healthy cluster under large steps](bug-large-steps-fail-checkpoints.md)
- [A retried `delete` was applied again after it had returned](bug-late-delete-removes-later-updates.md)
- [A request that came late gave a checkpoint that verified and never restored](bug-late-request-swaps-a-snapshot.md)
- [Lifting `max_rows` did not stop an eviction](bug-lifted-limit-goes-on-evicting.md)
- [`load_state_dict()` did not drain a declared job](bug-load-does-not-drain-declared-job.md)
- [`load_state_dict()` hung ranks with different numbers of tables](bug-load-hangs-ranks-with-different-tables.md)
- [A log that was cut in half after a clean stop opened in silence](bug-log-cut-after-a-clean-stop.md)
- [A lookup served a row beyond the read bound after a late answer](bug-lookup-misses-the-read-bound-after-a-late-answer.md)
- [`accept-loss` wiped a shard whose servers were still starting](bug-loss-accepted-while-holders-start.md)
- [A solo `Adagrad` on `compact` or `int8` threw weights to thousands](bug-lossy-wire-blew-up-adagrad.md)
- [Lost updates left the exit status 0 after any restore or `accept-loss`](bug-lost-updates-exit-with-status-0.md)
- [A checkpoint succeeded with a manifest that was too large to read](bug-manifest-too-large-to-read.md)
- [With over 32 batches of a table in hand, a job did not repeat and a client leaked](bug-many-batches-in-hand.md)
- [500 hosts with 400 tables ended in step 0](bug-many-tables-end-a-large-job.md)
- [A NaN raised on one rank only, and ruined the others](bug-nan-on-one-rank.md)
- [A new job's first step of each mature row took the old job's rate](bug-new-job-stepped-at-the-old-jobs-rate.md)
- [A new `min_count` was not in force for lookups and solo caches when the change had returned](bug-new-min-count-ignored-by-solo-caches.md)
- [A new `min_count` holds up drops and changes of retention of other tables](bug-new-min-count-holds-up-other-tables.md)
- [`dense=LBFGS`, compiled autograd and a copied optimizer failed obscurely](bug-obscure-errors-around-the-optimizer.md)
- [A coordinator carried out old commands when it reached etcd](bug-old-calls-were-replayed.md)
- [An earlier version's distributed checkpoint was refused](bug-old-distributed-checkpoint-refused.md)
- [A pair that was cut off went on acknowledging after `accept-loss`](bug-old-pair-served-after-accept-loss.md)
- [Tensors taken before `convert`, and parameters copied back under DDP, did nothing](bug-old-tensors-and-parameters-copied-back.md)
- [One coordinator with a bad certificate shut out servers and trainers](bug-one-bad-coordinator-shut-out.md)
- [Another job's roll-back failed this job's `save`](bug-other-jobs-roll-back-fails-a-save.md)
- [An outage longer than `ttl` emptied shards](bug-outage-expires-rows.md)
- [Some writes to `parameters()` missed the rows in silence](bug-writes-to-parameters-go-unseen.md)
- [`torch.tensor(weight)` gave NaN](bug-constructors-find-nan-in-a-weight.md)
- [The padding of a `meta` table turned random under `step_all_rows`](bug-meta-padding-turns-random.md)
- [Under DDP's bucket views, `zero_grad` left the rows' first gradient](bug-bucket-view-keeps-a-zeroed-gradient.md)
- [A step that raised had moved the tables of one of two clients](bug-step-on-two-clients-is-half-taken.md)
- [Clipping in the dense optimizer's hook or step misses the rows](bug-clipping-in-the-dense-step-misses-the-rows.md)
- [A kept gradient stood for the next pass's rows](bug-kept-gradient-stands-for-the-next.md)
- [Under `replicate`'s bucket views, `zero_grad` left the rows' first gradient](bug-replicate-keeps-a-zeroed-gradient.md)
- [A frozen table on a second client was refused](bug-frozen-table-on-a-second-client.md)
- [After one rank alone had loaded, the others raised for a write](bug-load-on-one-rank-passes-for-a-write.md)
- [Ranks that had taken unequal steps raised for a write once they were wrapped](bug-unequal-steps-passed-for-a-write.md)
- [A gradient that was set aside and put back lacked the rows'](bug-gradient-that-is-put-back-lacks-the-rows.md)
- [Gradients that were scaled before `backward()` had returned missed the rows](bug-scaling-inside-backward-misses-the-rows.md)
- [A scheduler parted an unfrozen table from its group](bug-unfrozen-table-and-a-scheduler.md)
- [`drain()` raised if a frozen table's client was closed](bug-drain-with-a-closed-second-client.md)
- [Clipping in a callback missed the rows after parameters were swapped](bug-swapped-anchor-loses-its-hook.md)
- [A hook could not keep a gradient for a log](bug-hook-cannot-keep-a-gradient.md)
- [Clipping in a hook after the dense step clipped the rows](bug-clipping-after-the-dense-step.md)
- [`zero_grad()` in a hook of a separate dense optimizer missed the rows](bug-zero-grad-in-a-step-hook.md)
- [Gradients that were set aside and put back never trained the rows](bug-gradients-set-aside-never-train-the-rows.md)
- [`clip_grad_norm_(foreach=True)` in a hook left the rows out of the norm](bug-foreach-clipping-in-a-hook.md)
- [`embank.torch.clip_grad_norm_` was wrong in a hook or callback](bug-own-clipping-in-a-hook.md)
- [Under DDP and FSDP2, `.grad.data.mul_()` and `zero_grad()` in a callback missed the rows](bug-aliases-under-ddp-miss-the-rows.md)
- [Clipping by hand in a hook misses the rows](bug-clipping-by-hand-in-a-hook.md)
- [A padding row that was not zero read as zeros](bug-padding-row-reads-as-zeros.md)
- [Parameter groups that were added later went wrong](bug-parameter-groups-added-later.md)
- [A paused agent made calls outlive their timeout, and was misreported](bug-paused-agent-outlasts-the-timeout.md)
- [Trainers in different PID namespaces could not share a cache](bug-pid-namespaces-cannot-share.md)
- [A FIFO or link in place of the agent's note hung a trainer, or showed it a file](bug-planted-agent-note.md)
- [`prefetch` trained on batches that the loader had overwritten](bug-prefetch-overwritten-batches.md)
- [Under Lightning, `prefetch` made every rank train on all the data](bug-prefetch-under-lightning.md)
- [`--keep` deleted the sound checkpoints and kept those built on a damaged file](bug-prune-keeps-damaged-checkpoints.md)
- [A push on a slow link started again for ever](bug-push-never-ends-on-a-slow-link.md)
- [With `prefetch`, a row under a lease decayed twice for one step](bug-read-ahead-decays-twice.md)
- [A row under a lease decayed twice for one step if hosts prefetched differently](bug-uneven-prefetch-decays-twice.md)
- [`read` waited out its timeout if the table's bounds changed meanwhile](bug-read-hangs-when-bounds-change.md)
- [`client.job` could not be repeated after a timeout or Ctrl-C](bug-repeated-declaration-is-refused.md)
- [Pushes resent after a failover made a frame that no server took](bug-resent-pushes-overflow-a-frame.md)
- [A slow restore aged the rows that it loaded](bug-restore-ages-rows.md)
- [After `accept-loss`, restored rows outlived their `ttl`](bug-restored-rows-outlive-ttl.md)
- [Updates were dropped just after `min_count` had been lifted](bug-retention-change-returned-too-soon.md)
- [A server that was brought back to rescue a shard deleted the last copy](bug-returning-server-deleted-the-last-copy.md)
- [A roll-back discarded the script's settings](bug-roll-back-discards-settings.md)
- [After a roll-back and a power cut, `resume` refused the job's own rows](bug-roll-back-forgotten-in-power-cut.md)
- [A roll-back inside a declared job left the table outside it](bug-roll-back-inside-declared-job.md)
- [A job that rolled back got other leases, and so other bits](bug-rolled-back-job-gets-other-leases.md)
- [A job that rolled back after a late `min_count` got other bits](bug-rolled-back-job-gets-other-rounding.md)
- [A large round stopped its shard for every table](bug-round-too-large-to-send.md)
- [One error from S3 made the exporter delete a delta that it had published](bug-s3-retry-deletes-a-published-delta.md)
- [`save` did not drain a declared job](bug-save-does-not-drain-declared-job.md)
- [`save` dropped modules' versions](bug-save-drops-module-versions.md)
- [A power cut could take the folder of a finished save](bug-save-folder-lost-in-power-cut.md)
- [A second, identical trial in the same processes gave other bits](bug-second-trial-gives-other-bits.md)
- [On a lossy wire a solo cache kept a row's first rounding error for ever](bug-solo-copy-kept-its-first-rounding.md)
- [Under `compact`, a lookup gave some young rows three times the promised error](bug-young-rows-served-too-coarsely.md)
- [A second `update` in a step forgot a batch's counts](bug-second-update-in-a-step-forgets-counts.md)
- [A slow eviction took recent rows and left older ones](bug-slow-eviction-takes-recent-rows.md)
- [An export on S3 could not be opened if one part took over 30 s](bug-slow-s3-transfers-fail.md)
- [A converted `nn.Embedding(sparse=True)` could not train under DDP](bug-sparse-embedding-under-ddp.md)
- [A trainer that stale DNS sent to the wrong server stayed there](bug-stale-dns-keeps-trainer-at-wrong-server.md)
- [A stalled checkpoint succeeded, and published a manifest without its files](bug-stalled-checkpoint-publishes-without-files.md)
- [`state_dict()` and `revert` dropped ids beyond `num_embeddings`](bug-state-dict-drops-ids-beyond-the-size.md)
- [A step beside another thread's flush was lost in silence when the agent died](bug-step-during-a-flush-is-lost-in-silence.md)
- [A step raised while FSDP2 had the weights gathered](bug-step-while-fsdp-has-gathered.md)
- [Under FSDP2 rows lost a gradient that was reduced in another backward pass](bug-fsdp-reduces-in-another-pass.md)
- [On one rank under FSDP2, a hook clipped by a norm that lacked the rows](bug-hook-clipped-without-the-rows-on-one-fsdp-rank.md)
- [Under FSDP2 the rows are a step ahead of weights that stay gathered](bug-fsdp-gathered-weights-are-a-step-behind.md)
- [FSDP2's `finalize_backward()` raises](bug-fsdp-finalize-backward-raises.md)
- [Under FSDP2 the rows drop a gradient that `zero_grad()` misses in dense weights](bug-fsdp-keeps-what-zero-grad-missed.md)
- [Clipping missed the dense weights that FSDP2 had left gathered](bug-fsdp-clipping-misses-gathered-weights.md)
- [PyTorch's clipping raised under FSDP2 on one rank](bug-fsdp-clipping-on-one-rank.md)
- [FSDP2's zeros for an unused table hid a `zero_grad()`](bug-fsdp-zeros-hide-zero-grad.md)
- [A hot-row storm was refused as out of memory by servers that were 1% full](bug-storm-refused-by-empty-servers.md)
- [A restore that said only "timed out" could still replace the table](bug-timed-out-restore-replaces-the-table.md)
- [A `ttl` shorter than a lease removed rows that were trained in every step](bug-ttl-removes-leased-rows.md)
- [A row expired while its update was cut off, and the worker was not told](bug-expiry-in-a-cut-went-untold.md)
- [A worker without news of its shard was not told that a row had expired under its update](bug-expiry-untold-to-a-worker-without-news.md)
- [A young row expired under a synchronous step that was waiting to be sent](bug-expiry-untold-under-a-waiting-step.md)
- [A worker that was paused as its step returned was not told that its row had expired](bug-expiry-untold-after-a-pause-at-a-steps-return.md)
- [A job that was reset by one server passed for crashed there, and lost rows](bug-reset-by-one-server-passed-for-a-crash.md)
- [So did one that was reset by all servers, and reached a coordinator](bug-reset-by-all-servers-passed-for-a-crash.md)
- [A shard that had forgotten which ids expired misjudged late updates](bug-forgotten-expiries-misjudged-late-updates.md)
- [A failover ended a synchronous job that had lost nothing](bug-failover-blamed-a-waiting-step.md)
- [A late host ended a synchronous job that had lost nothing](bug-late-host-ended-a-healthy-job.md)
- [With a short failure timeout, rows on a slow disk never expired](bug-short-failure-timeout-stops-expiry.md)
- [A silent trainer lost acknowledged updates to a roll-back of memory, and was not told](bug-writer-of-another-log-passed-for-expired.md)
- [After two old disks, a running trainer was served an older version](bug-two-old-disks-fooled-a-running-trainer.md)
- [Two overlapping saves left nothing to resume](bug-two-saves-leave-nothing.md)
- [A state dict kept without a copy mixed two models](bug-uncopied-state-dict-mixes-models.md)
- [PyTorch's usual resume restarted the rows' optimizer state](bug-usual-resume-forgets-rows-state.md)
- [`weight_decay` on a table's own group was ignored](bug-weight-decay-on-a-tables-group.md)
- [Many threads' small updates starved a wide one](bug-wide-update-starves.md)
- [With the workers' token, `load_state_dict()` accepted other rows](bug-workers-token-loads-other-rows.md)
- [With `ZeroRedundancyOptimizer`, no optimizer state was saved](bug-zero-optimizer-state-not-saved.md)
- [A first `max_rows` could evict rows in use, and changed a job's bits unnoticed](bug-first-limit-evicts-held-rows.md)
- [A worker could fill the log by counting rows](bug-counting-rows-fills-the-log.md)
- [Under a flood of new ids a table grew far beyond `max_rows`](bug-eviction-fell-behind.md)
- [Dropping many small tables killed both holders of a shard](bug-dropped-tables-used-up-mappings.md)
- [Spare log files stayed at up to 1 GiB after a rebuild](bug-spare-log-files-stayed.md)
- [A backup that was catching up could pass its memory budget](bug-replaying-backup-passed-its-budget.md)
- [A `degraded` shard's log filled its primary's disk](bug-degraded-primary-never-trimmed.md)
- [A full server resumed writes only after its flush](bug-flush-kept-memory-full.md)
- [A shard stayed lost after `rewrite-map`](bug-shard-lost-after-rewrite-map.md)
- [`accept-loss` started a shard empty beside a server's older rows](bug-accept-loss-ignored-former-rows.md)
- [`accept-loss` chose a damaged former copy, and wiped a sound one](bug-damaged-former-copy-wiped-a-sound-one.md)
- [A restart just after `accept-loss` set the chosen former copy aside](bug-restart-orphaned-the-chosen-former-copy.md)
- [A restart on a nearly full disk deleted the chosen former copy](bug-full-disk-deleted-the-chosen-former-copy.md)
- [The chosen former copy was deleted if its server had not saved the choice](bug-unsaved-choice-of-a-former-copy.md)
- [A sound copy was given up for one that had not been read yet](bug-sound-copy-gave-way-to-an-unread-one.md)
- [A restore beside a rival import could swap its tables' settings](bug-restaged-tables-swapped-settings.md)
- [A server with no free block exited when it was given a shard](bug-no-block-for-a-new-folder.md)
- [Two conflicting maps were merged if they were over 512 changes apart](bug-far-apart-maps-were-merged.md)
- [The rescue of an `orphan-N` exported no rows after a restore](bug-rescued-orphan-had-no-rows.md)
- [A shard waited for ever when a server from before an accepted loss returned](bug-shard-waited-after-a-second-loss.md)
- [An empty server that started first after a lost map was shut out](bug-empty-server-shut-out-after-a-lost-map.md)
- [A primary whose TCP port was blocked was never replaced](bug-primary-with-a-blocked-port-stayed.md)
- [With thousands of shards one crash froze the coordinator](bug-failover-froze-the-coordinator.md)
- [Tables could fill the map, so that no failover fitted](bug-tables-filled-the-map.md)
- [A server that could not save its map stopped its shards](bug-unsaved-map-stopped-shards.md)
- [One saved map passed for a sound disk, and training stalled](bug-one-saved-map-passed-for-a-sound-disk.md)
- [A job that waited for a missing host blocked other jobs](bug-stalled-job-blocks-other-jobs.md)
- [A worker could take a server to five times its `--memory`](bug-open-rounds-exceed-the-memory.md)
- [A few trainers on a slow link blocked other jobs](bug-slow-trainers-block-other-jobs.md)
- [A frame of many requests kept a server from answering anybody else](bug-long-frame-keeps-a-servers-thread.md)
- [A worker could make a shard impossible to copy](bug-rates-make-a-shard-impossible-to-copy.md)
- [Under `int8` a row with one dominant column erred by several percent](bug-int8-errs-on-a-dominant-column.md)
- [An `int8` export served a row of tiny weights as zeros](bug-int8-export-zeroed-tiny-rows.md)
- [`step_all_rows` ended a job of several hosts in its first step](bug-step-all-rows-ends-a-job.md)
- [An oversized step of a free-running host brought no warning](bug-oversized-free-running-step-is-silent.md)
- [Checkpoints went on building on a damaged file that all of them shared](bug-checkpoints-build-on-unseen-damage.md)
- [A follower waited for ever once its cluster had been replaced](bug-follower-waits-for-a-replaced-cluster.md)
- [A follower that was started during an outage exited](bug-follower-exits-in-an-outage.md)
- [A follower exited when its folder was away for a few seconds](bug-follower-exits-when-its-folder-is-away.md)
- [A timer never pruned a disk that its checkpoints had filled](bug-timer-never-pruned-a-full-disk.md)
- [A save in an outage of the coordinators ended the optimizer's job for good](bug-failed-save-ended-the-job.md)
- [A load after `restore_tables` moved the job on by 62 steps](bug-load-after-a-restore-moved-the-job-on.md)
- [A job that looks a table up twice in a step had other bits after a roll-back](bug-two-lookups-changed-a-resumed-jobs-bits.md)
- [A job of one host that rolls back has the same rows only to rounding](bug-solo-job-rolls-back-to-rounding.md)
- [Lightning's `load_from_checkpoint` raised on several ranks](bug-load-from-checkpoint-on-several-ranks.md)
- [A new optimizer kept the rows' state](bug-new-optimizer-keeps-the-rows-state.md)
- [`train.py` skipped or repeated data when resumed with another number of ranks](bug-example-lost-its-place-in-the-data.md)
- [An evaluator's padding turned random when its row expired](bug-expired-padding-turns-random.md)
- [A save on Ctrl-C or SIGTERM was refused if the signal came during the dense step](bug-interrupted-step-passed-for-a-write.md)
- [A checkpoint of a table with a `ttl` could not be resumed with Lightning or DCP](bug-expiry-refused-a-restored-state-dict.md)
- [A follower that was killed in its first export never started again](bug-killed-follower-never-starts-again.md)
- [A reader hung in a process that was forked while another thread used it](bug-forked-reader-hangs.md)
- [A reader died of SIGBUS when its export was deleted on a network file system](bug-reader-dies-when-files-vanish.md)
- [A restore that the servers read themselves never timed out](bug-direct-restore-never-times-out.md)
- [Ctrl-C did not end a checkpoint while S3 was silent](bug-ctrl-c-ignored-while-s3-is-silent.md)
- [More than 2,048 tables could not be restored over themselves](bug-many-tables-cannot-be-restored.md)
- [A restore took any table name from a checkpoint](bug-restore-takes-any-table-name.md)
- [Workers' connections used up a node's open files](bug-connections-use-up-open-files.md)
- [A stranger's idle connections kept a restarted server out](bug-idle-connections-keep-nodes-out.md)
- [The workers' token could empty any table](bug-workers-token-empties-a-table.md)
- [etcd's password crossed the network in the clear](bug-etcd-password-in-the-clear.md)
- [Servers that the certificate did not name looked healthy, and one crash then stopped writes](bug-server-that-nobody-can-dial.md)
- [A follower that began at a cursor did not start again](bug-follower-with-a-cursor-never-restarts.md)
- [The guide's steps for erasing a dropped table erased nothing](bug-guide-did-not-erase-a-dropped-table.md)
- [An outside write in a run's last second brings no warning](bug-late-outside-write-is-not-warned-of.md)
- [An earlier development build refused the map after a power cut](bug-earlier-build-refuses-the-map.md)
- [Renewing certificates made a wrong key](bug-renewal-makes-a-wrong-key.md)
- [`embank.local(path)` hung on a damaged folder](bug-local-hangs-on-a-damaged-folder.md)
- [`embank.local(path)` could not reopen a folder with another number of shards](bug-local-cannot-reopen-other-shards.md)
- [`embank up` never printed "ready" once the cluster had grown](bug-up-is-never-ready-once-grown.md)
- [`--copy-rate 0` never rebuilt a shard](bug-copy-rate-zero-never-rebuilds.md)
- [An operator's call waited 10 s for a paused primary](bug-operators-call-waits-for-paused-primary.md)
- [Every user of a machine could read its data folders](bug-data-folders-open-to-all.md)
- [A timeout blamed a trainer that was itself only waiting](bug-timeout-blames-a-waiting-trainer.md)
- [`make chaos` refuted promise 9, with no wrong row](bug-audit-finds-calls-late.md)
- [A `delete` that met a long eviction stopped all writes of its shard](bug-deletion-starved-by-a-sweep.md)
- [What was written to a state dict reached the dense weights and not the rows](bug-write-to-state-dict-is-lost.md)
- [The audit found no lost shard after it had lost one](bug-audit-finds-no-lost-shard.md)
- [Python was never told that a checkpoint was damaged](bug-python-never-saw-checkpoint-warnings.md)
- [A save rested for training while all ranks waited for it](bug-checkpoint-rests-for-an-idle-shard.md)
- [A save of large tables outlasted the process group's timeout](bug-long-save-times-out-the-ranks.md)
- [A shard stopped if the coordinators or etcd failed in the middle of its planned move](bug-planned-move-needs-the-coordinator.md)
- [Checkpoints on a timer pruned the one that was being restored](bug-timer-pruned-what-was-being-restored.md)
- [The audit blamed a job that was told of a full disk 5 ms after it](bug-audit-blames-a-loss-told-after-the-spell.md)
- [A checkpoint saved an accepted loss as if nothing had happened](bug-checkpoint-hid-an-accepted-loss.md)
- [Opening a table beside its drop brought it back](bug-opening-undid-a-drop.md)
- [An empty server neither joined nor exited after a lost map](bug-empty-server-without-a-map-hung.md)
- [After a lost map, empty servers formed a new cluster and shut out the old ones](bug-empty-servers-formed-a-new-cluster.md)
- [An empty server was taken for one with the lost map](bug-empty-server-passed-for-the-lost-cluster.md)
- [A worker of an abandoned map read and wrote another table](bug-worker-of-an-abandoned-map.md)
- [A timer pruned the tables that were to be restored next](bug-timer-pruned-between-two-restores.md)
- [A trainer's own tables passed for a restore](bug-new-tables-passed-for-a-restore.md)
- [An import kept the other tables from being saved](bug-import-kept-others-from-being-saved.md)
- [An object that filters its keys kept going on other rows](bug-filtered-load-kept-going-on-other-rows.md)
- [A failover while one host waits for another can end a job](bug-failover-in-a-wait-ends-a-job.md)
- [A wait after a cut hid an expiry in the cut](bug-wait-hid-an-expiry-in-a-cut.md)
- [A wait before a cut hid an expiry early in the cut](bug-wait-hid-an-expiry-early-in-a-cut.md)
- [A row expired untold while its call waited to be accepted](bug-expiry-untold-under-a-blocked-call.md)
- [A job's own flush can pass for a stranger's write](bug-own-flush-passes-for-a-stranger.md)
- [An unreadable manifest passed for none](bug-unreadable-manifest-passed-for-none.md)
- [A coordinator that is killed in a drop on a full disk may not start](bug-spare-shrinks-before-the-map.md)
- [A coordinator's map cannot grow beside a program that keeps filling its disk](bug-map-cannot-grow-beside-a-writer.md)
- [A job's save let the last checkpoint before a loss be pruned](bug-save-hid-a-loss-from-the-prune.md)
- [A cluster on one disk did not start once that had filled](bug-coordinator-had-no-room-to-start.md)
- [The earlier build restored a table with another Adam](bug-earlier-build-misread-adam.md)
- [A checkpoint was returned, and could never be restored](bug-checkpoint-of-a-large-round-was-unreadable.md)
- [A `max_rows` that removed nothing changed a synchronous job's bits](bug-unreached-limit-changes-bits.md)
- [A drop made no room on a disk that had filled again soon after an earlier drop](bug-second-drop-found-no-room.md)
- [A program that filled the disk during a removal left no room for the next](bug-disk-filled-during-a-removal.md)
- [A drop made no room on a disk that lost its last byte while the server was down](bug-disk-filled-while-server-was-down.md)
- [`make chaos` refuted promise 5 when a trainer started late](bug-audit-blames-a-step-that-was-not-whole.md)
- [The audit missed three planted bugs](bug-audit-missed-planted-bugs.md)
- [A link that was put in at the right moment led a server out of its `--checkpoint-root`](bug-late-link-leads-out-of-the-root.md)
- [A server refused writes for lack of memory, and neither the status nor the alert said so](bug-full-server-not-shown-as-full.md)
- [With etcd full, the status did not say that failover cannot happen](bug-full-etcd-goes-unnoticed.md)
- [A short run is not warned that someone else writes its table](bug-short-run-is-not-warned.md)
- [Evaluating inside a loop over `prefetch` changed the bits of training](bug-evaluation-changes-the-bits.md)
- [An agent filled 2 GiB of memory for a call that it then refused](bug-agent-fills-memory-for-a-refusal.md)
- [`make fuzz-row_file` stopped at its first input](bug-row-file-fuzzer-never-ran.md)
- [A shard stopped answering reads two seconds after its primary's disk filled](bug-full-disk-stopped-reads.md)
- [A trainer that came late, and loaded the same checkpoint as the others, ended their job](bug-late-trainers-load-ends-its-job.md)
- [A job that had only just begun could save after another's load](bug-new-job-saves-after-a-load.md)
- [A trainer that was paused in its first step wrote over a load](bug-paused-first-step-writes-over-a-load.md)
- [A load while the last trainer asked for its arrival shut its job out of only some shards](bug-load-amid-an-arrival.md)
- [A host that had not yet stepped a table wrote over a load that had shut out the rest of its job](bug-idle-host-writes-over-a-load.md)
- [After a save, a rank that had not stepped a table wrote over a load that had shut out its host](bug-idle-rank-writes-over-a-load-after-a-save.md)
- [A rank that had had no data under `Join` wrote over a load](bug-joined-rank-writes-over-a-load.md)
- [A job of one step saved after another's load, if it drained or stepped first](bug-job-of-one-step-dated-after-a-load.md)
- [A trainer that had only looked up before a load was shut out of some shards](bug-shut-out-of-some-shards.md)
- [Declaring a job let a trainer that was shut out in again](bug-new-job-not-told-its-dates.md)
- [Trainers that a load had shut out wrote two steps over it in their next job](bug-next-job-writes-over-a-load.md)
- [`load_state_dict()` refused shared tables if another rank shared none](bug-load-beside-a-rank-that-shares-nothing.md)
- [A trainer passed for new on a shard that it first needed in the middle of a load](bug-new-shard-in-the-middle-of-a-load.md)
- [A test's rank could abort as it exited](bug-test-ranks-aborted-at-exit.md)
- [Lookups ended with the container of the trainer that had started the agent](bug-lookups-end-with-the-agents-container.md)
- [The refusal of a table that is too large for `step_all_rows` did not name it](bug-refusal-of-all-rows-names-no-table.md)
- [The defaults cost 0.2% of log loss where the learning rate is far too low](bug-defaults-miss-the-aim-at-a-low-rate.md)
- [Two old disks could hide the loss of more than a minute's updates](bug-old-disks-hide-more-than-a-minute.md)
- [Short lapses of the lease stopped a healthy shard's time](bug-lease-lapses-stop-the-time.md)
- [A cluster and a copy of its folder shared agents](bug-copied-cluster-shares-agents.md)
- [One run of a timer just before a restore pruned what it was to bring back](bug-timer-prunes-just-before-a-restore.md)
- [A failed restore's hold made a later import pass for a restore](bug-old-hold-passes-for-a-restore.md)
- [`resume(tables="keep going")` checked only the tables that rank 0 loaded](bug-keep-going-skips-other-ranks-tables.md)
- [Under FSDP2 an optimizer inside a trainer object could not step after `resume`](bug-resumed-state-stays-whole-under-fsdp2.md)
- [A compiled `EmbeddingBag` with `padding_idx` was compiled anew for each number of ids](bug-padded-bag-is-compiled-for-each-length.md)
- [`resume(tables="keep going")` accepted a table that was older than the save](bug-keep-going-accepts-older-disks.md)
- [`torch.compile(optimizer.step)` raised on older versions of PyTorch](bug-compiled-step-raises.md)
- [`clip_grad_norm_` raised inside a compiled function](bug-compiled-clipping-raises.md)
- [A host that had not stepped a table saved after a load had shut its job out](bug-idle-host-saves-after-a-load.md)
- [A trainer that had not stepped a table saved after a load, or wrote over it in its next job](bug-idle-trainer-forgets-its-jobs-dates.md)
- [After a load every `save` raised, even with a new optimizer](bug-every-save-raised-after-a-load.md)
- [`"keep going"` refused the very rows of a save that came right after a resume](bug-save-after-a-resume-samples-no-rows.md)
- [A job of one step that closes without a drain can lose it to its own late loader](bug-job-of-one-step-with-a-late-loader.md)
- [Under FSDP2 an optimizer of your own can fail to step after `resume`](bug-sharded-keys-are-of-the-process.md)
- [A job can be shut out of a table that none of its hosts has trained](bug-untrained-table-shuts-a-job-out.md)
- [A witness that restarted in an outage of the coordinators took no marks](bug-a-restarted-witness-took-no-marks.md)
- [A witness at a new address got no marks](bug-a-moved-witness-got-no-marks.md)
- [A clone takes the real cluster's marks](bug-clone-takes-the-real-marks.md)
- [Word of old disks was ignored if it came late](bug-late-word-of-old-disks-was-ignored.md)
- [The way back from old disks left shards behind, and cleared their warnings](bug-way-back-from-old-disks-left-shards-behind.md)
- [The way back from old disks gave up a sound shard that was being moved](bug-way-back-listed-a-moving-shard.md)
- [The way back from old disks gave up sound shards](bug-way-back-gave-up-sound-shards.md)
- [Restarts of the cluster wiped the warnings about old disks](bug-restarts-wiped-old-disk-warnings.md)
- [A failover just after a slow disk was relieved stalled two shards for 35 s](bug-failover-to-a-slow-disk.md)
- [A drain made a running checkpoint fail](bug-drain-failed-a-checkpoint.md)
- [On PyTorch 2.11 no model compiled, and on 2.6 an export held no rows](bug-compile-refused-on-older-pytorch.md)
- [On PyTorch 2.6 a state dict could crash the trainer, or give wrong rows](bug-state-dicts-on-older-pytorch.md)
- [On PyTorch 2.6 the rows did not follow FSDP's divide factor](bug-fsdps-factor-missed-on-older-pytorch.md)
- [On PyTorch 2.6, `backward(inputs=[weight])` left the rows untrained](bug-backward-for-a-weight-on-older-pytorch.md)
- [`resume` paired the dense weights with rows that were not theirs](bug-resume-beside-other-rows.md)
- [After a restore, a small table refused the state dict of that very moment](bug-small-table-refuses-its-restored-state.md)
- [An optimizer's state dict of an earlier build resumed without the rows' state](bug-earlier-optimizer-state-is-not-checked.md)
- [Under DDP with a smaller group, the rows' gradients were divided by all ranks](bug-ddps-smaller-group-is-ignored.md)
- [A padding row that another process had loaded still gave zeros](bug-padding-loaded-elsewhere-stays-zero.md)
- [Lightning's fine-tuning unfroze a table at its old rate](bug-lightning-unfreezes-at-the-old-rate.md)
- [Lightning's unfreezing stepped dense weights twice](bug-lightning-unfreezes-twice.md)
- [`resume` changed what other objects in `state` do](bug-resume-disturbs-other-objects.md)
- [`save` refused an object that held a model of another cluster](bug-save-refuses-a-teacher.md)
- [An optimizer that was rolled back without its model stepped from a later state](bug-optimizer-resumed-without-its-model.md)
- [An optimizer's state that was loaded after `resume` had returned was refused](bug-optimizer-loaded-after-resume-is-refused.md)
- [A state dict that was not copied loaded after a restore](bug-uncopied-state-dict-loads-after-a-restore.md)
- [The `parameters()` of a model whose table was replaced passed for the new model's](bug-replaced-models-parameters-pass.md)
- [A compiled model under a smaller group averaged its rows over all ranks](bug-compiled-model-in-a-smaller-group.md)
- [Under `BackboneFinetuning` a table kept its first rate](bug-backbone-table-keeps-its-rate.md)
