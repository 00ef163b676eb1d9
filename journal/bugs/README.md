# Bugs

Each entry says how a bug showed, and gives its cause, its fix and its test, as of the commits that it names.

## The PyTorch layer

### Conversion, settings and prefetching

- [The example trained a day twice after a bad line, a rename or `gzip`](torch/example-trained-a-day-twice.md)
- [The example gave an id another row for each way of storing it](torch/example-split-ids-by-their-spelling.md)
- [The example could not start after `pip install`](torch/example-needed-the-benchmarks.md)
- [The example ignored a day that was rewritten smaller](torch/example-missed-a-smaller-day.md)
- [The example ignored a new learning rate at a restart](torch/example-ignored-a-new-rate.md)
- [Evaluation served deleted rows past the read delay](torch/snapshot-was-dated-after-its-read.md)
- [A late module of a long forward pass served deleted rows](torch/late-module-served-old-rows.md)
- [A large TorchRec batch that was edited in place was trained with its old ids](torch/large-batch-kept-its-old-ids.md)
- [A table that was to be replaced passed for a rival's import](torch/old-table-passed-for-a-rivals-import.md)
- [Two errors misled](torch/two-errors-misled.md)
- [`revert` asked for terabytes](torch/revert-asked-for-terabytes.md)
- [The example refused `.parquet.gzip`, and `True` as a label](torch/example-refused-everyday-files.md)
- [The example turned scaled counts into 0](torch/example-wiped-scaled-counts.md)
- [A table's own rate in the dense optimizer was ignored](torch/a-tables-own-rate-is-ignored.md)
- [Adam under `step_all_rows` was not PyTorch's](torch/adam-over-all-rows.md)
- [`step_all_rows` skipped a table whose gradient was zero](torch/all-rows-skip-a-zero-gradient.md)
- [`convert` kept other rows without its warning](torch/convert-keeps-other-rows-silently.md)
- [`convert` rounded `float64` weights in silence](torch/convert-rounds-float64.md)
- [`convert` stripped a subclass's methods](torch/convert-strips-a-subclass.md)
- [An evaluator's padding turned random when its row expired](torch/expired-padding-turns-random.md)
- [`forward` failed on some arguments that are not ids](torch/forward-fails-on-other-arguments.md)
- [A frozen table on a second client was refused](torch/frozen-table-on-a-second-client.md)
- [The padding of a `meta` table turned random under `step_all_rows`](torch/meta-padding-turns-random.md)
- [`dense=LBFGS`, compiled autograd and a copied optimizer failed obscurely](torch/obscure-errors-around-the-optimizer.md)
- [A padding row that another process had loaded still gave zeros](torch/padding-loaded-elsewhere-stays-zero.md)
- [A padding row that was not zero read as zeros](torch/padding-row-reads-as-zeros.md)
- [Parameter groups that were added later went wrong](torch/parameter-groups-added-later.md)
- [`prefetch` trained on batches that the loader had overwritten](torch/prefetch-overwritten-batches.md)
- [The refusal of a table that is too large for `step_all_rows` did not name it](torch/refusal-of-all-rows-names-no-table.md)
- [`step_all_rows` ended a job of several hosts in its first step](torch/step-all-rows-ends-a-job.md)
- [A step that raised had moved the tables of one of two clients](torch/step-on-two-clients-is-half-taken.md)
- [Under torchft, two sets of seats could have one term](torch/torchft-terms-were-not-unique.md)
- [Under torchft, a new host could keep its first dense weights](torch/torchft-healing-was-left-out.md)
- [Under torchft, one host's scheduler, second optimizer or death ended sound hosts](torch/torchft-newcomer-ends-the-job.md)
- [After one error of the loader, `prefetch` ended the epoch](torch/prefetch-ends-at-a-bad-batch.md)
- [`prefetch` made Accelerate cut the wrong batch](torch/prefetch-ends-accelerates-loader-early.md)
- [An unfinished `prefetch` kept every batch of another loop](torch/idle-prefetch-keeps-batches.md)
- [Under `in_backward`, a `GradScaler` was refused after the rows had stepped](torch/scaler-refused-after-the-push.md)
- [A table outside the dense optimizer kept a skipped batch's gradient](torch/rows-keep-a-cleared-gradient.md)
- [A table's own rate hid a scheduler on the dense optimizer](torch/own-rate-hides-a-scheduler.md)
- [A table that `dense=` held and another optimizer trained never moved](torch/wrapped-optimizer-drops-anothers-rows.md)
- [The step after one that raised was unscaled twice](torch/step-after-an-error-is-unscaled-twice.md)
- [`total += loss` kept every step's rows](torch/kept-loss-keeps-the-rows.md)
- [A table in a reentrant checkpoint ended DDP's second step](torch/reentrant-checkpoint-under-ddp.md)
- [A table in two DDP wrappers let the ranks' weights part](torch/table-in-two-ddp-wrappers.md)
- [A weight moved by hand kept a discarded gradient of the rows](torch/moved-weight-keeps-a-discarded-gradient.md)
- [`prefetch` ignored that a file was rewound](torch/prefetch-ignores-a-rewind.md)
- [`prefetch` lost batches of a stream behind a loader](torch/prefetch-missed-a-stream-behind-a-loader.md)
- [Two new refusals ended sound loops](torch/new-refusals-were-too-wide.md)
- [Under a `GradScaler`, a new torchft replica kept other dense weights](torch/scaler-parts-a-new-replica.md)
- [A restart of torchft's lighthouse ended the job](torch/restarted-lighthouse-repeats-a-term.md)
- [`top` took the all-reduce for loading under `in_backward`](torch/top-took-the-all-reduce-for-loading.md)
- [`nn.init.orthogonal_` set the rows and then raised](torch/orthogonal-init-raised-late.md)
- [A momentum on a table's group was ignored](torch/momentum-was-ignored.md)
- [Under `in_backward`, a skipped batch trained the rows in silence](torch/in-backward-ignored-a-skip.md)
- [A rate that differed between a host's ranks passed for a NaN](torch/rate-mismatch-passed-for-a-nan.md)
- [Under FSDP2, the batch after a failed step had no vote](torch/vote-outlived-its-batch.md)
- [A signal replaced `UpdatesLost` on its way up](torch/signal-replaced-a-loss-on-its-way-up.md)
- [`prefetch` missed a rewind past a header](torch/prefetch-guessed-at-rewinds.md)
- [`prefetch` lost batches of a kept iterator of a `DataLoader`](torch/prefetch-lost-a-kept-iterators-batches.md)
- [`prefetch` lost batches of a stream behind a generator](torch/prefetch-lost-batches-of-a-hidden-stream.md)
- [`prefetch` misses streams in containers](torch/prefetch-misses-streams-in-containers.md)
- [The rows lost the first of two gradients when a loop cleared its critic](torch/clearing-was-guessed.md)
- [`optimizer.state.clear()` could leave the rows' state](torch/emptied-state-was-kept.md)
- [A gradient that is rewritten after a step misses the rows](torch/rewritten-gradient-missed-the-rows.md)
- [TorchRec's import undid later bounds, `eps` and `weight_decay`](torch/torchrec-import-undid-later-settings.md)
- [A `prefetch` loop that was left near its end crashed or hung a later lookup](torch/left-prefetch-broke-a-later-lookup.md)
- [Setting an attribute of a loader that `prefetch` had wrapped did nothing](torch/prefetch-kept-a-loaders-setting.md)
- [A roll-back took a stale `weight_decay` or `eps`](torch/roll-back-took-a-stale-weight-decay.md)
- [A separate dense optimizer's cleared state was missed after a resume](torch/separate-clearing-was-missed.md)
- [A roll-back applied a refused setting, and undid an earlier one](torch/roll-back-applied-a-refused-setting.md)
- [Resetting the head's state in a separate dense optimizer was refused](torch/reset-of-the-head-was-refused.md)
- [An optimizer's own state dict was refused on several hosts](torch/state-dict-raced-the-last-step.md)
- [`prefetch` missed a reused batch of plain numbers or bytes](torch/prefetch-missed-reused-numbers.md)
- [`prefetch` refused or slowed sound loaders after its check of reused batches was widened](torch/prefetch-refused-a-loaders-bookkeeping.md)
- [`prefetch` missed reused tensors in a deque or an inherited slot, and a few changes to a large one](torch/prefetch-missed-reused-tensors.md)
- [A copy of a `prefetch` changed or closed the original's loader, and `.loader` changed its meaning](torch/prefetch-shared-or-hid-its-loader.md)
- [A copy of a `prefetch` refuses its loader's own code](torch/copy-of-a-prefetch-refuses-its-loader.md)
- [A used `prefetch` cannot be pickled](torch/used-prefetch-cannot-be-pickled.md)
- [Two DDP wrappers that could share a table were refused](torch/two-tasks-are-refused.md)
- [Clearing a critic dropped the rows' gradient](torch/critic-clears-the-rows.md)
- [A scheduler inside `Join` hung the second epoch](torch/scheduler-under-join.md)
- [A copy of a state dict on several hosts lacked held gradients](torch/copy-lacks-held-gradients.md)
- [A row under a lease decayed twice for one step if hosts prefetched differently](torch/uneven-prefetch-decays-twice.md)
- [`weight_decay` on a table's own group was ignored](torch/weight-decay-on-a-tables-group.md)

### Operations on the stand-in that missed the rows

- [Accumulated gradients of the rows were dropped](torch/accumulated-gradients-dropped.md)
- [`autograd.grad` left the rows out](torch/autograd-grad-leaves-rows-out.md)
- [An average that was copied before `convert` got 4.0 in every value](torch/average-filled-with-the-stand-in.md)
- [A call from another thread dropped the rows' gradient](torch/call-from-another-thread.md)
- [Activation checkpointing recomputed with an earlier step's rows](torch/checkpointing-recomputes-with-old-rows.md)
- [Clipping in a hook after the dense step clipped the rows](torch/clipping-after-the-dense-step.md)
- [Clipping by hand in a hook misses the rows](torch/clipping-by-hand-in-a-hook.md)
- [Clipping in the dense optimizer's hook or step misses the rows](torch/clipping-in-the-dense-step-misses-the-rows.md)
- [Clipping left out the tables of another optimizer](torch/clipping-misses-another-optimizers-tables.md)
- [Constraints and hinge penalties over `parameters()` missed the rows](torch/constraints-miss-the-rows.md)
- [`torch.tensor(weight)` gave NaN](torch/constructors-find-nan-in-a-weight.md)
- [A thread that evaluated got a false `WeightError`](torch/evaluating-thread-blamed-for-a-write.md)
- [`clip_grad_norm_(foreach=True)` in a hook left the rows out of the norm](torch/foreach-clipping-in-a-hook.md)
- [A gradient that was set aside and put back lacked the rows'](torch/gradient-that-is-put-back-lacks-the-rows.md)
- [Gradients that were set aside and put back never trained the rows](torch/gradients-set-aside-never-train-the-rows.md)
- [A hook could not keep a gradient for a log](torch/hook-cannot-keep-a-gradient.md)
- [Hooks, `backward(inputs=...)` and late freezing missed the rows](torch/hooks-inputs-and-late-freezing.md)
- [A save on Ctrl-C or SIGTERM was refused if the signal came during the dense step](torch/interrupted-step-passed-for-a-write.md)
- [A kept gradient stood for the next pass's rows](torch/kept-gradient-stands-for-the-next.md)
- [Tensors taken before `convert`, and parameters copied back under DDP, did nothing](torch/old-tensors-and-parameters-copied-back.md)
- [`embank.torch.clip_grad_norm_` was wrong in a hook or callback](torch/own-clipping-in-a-hook.md)
- [The `parameters()` of a model whose table was replaced passed for the new model's](torch/replaced-models-parameters-pass.md)
- [Gradients that were scaled before `backward()` had returned missed the rows](torch/scaling-inside-backward-misses-the-rows.md)
- [Clipping in a callback missed the rows after parameters were swapped](torch/swapped-anchor-loses-its-hook.md)
- [Ranks that had taken unequal steps raised for a write once they were wrapped](torch/unequal-steps-passed-for-a-write.md)
- [Some writes to `parameters()` missed the rows in silence](torch/writes-to-parameters-go-unseen.md)
- [`zero_grad()` in a hook of a separate dense optimizer missed the rows](torch/zero-grad-in-a-step-hook.md)

### DDP, FSDP2 and other ranks

- [A loader's worker hung on an earlier optimizer's process group](torch/worker-hung-on-an-earlier-group.md)
- [A step that was repeated after the dense rule had raised trained the rows twice](torch/repeated-step-after-the-dense-rule.md)
- [Under FSDP2 and torchft, a NaN on one rank was half applied](torch/nan-under-fsdp-and-torchft.md)
- [`Join` swallowed the report of lost updates](torch/join-swallowed-a-loss.md)
- [`close()` waited for the GPU before it delivered the held gradients](torch/close-waited-for-the-gpu-first.md)
- [FSDP2's `replicate` tried to allocate 16 TB](torch/replicate-allocated-a-whole-table.md)
- [`GradScaler` crashed under FSDP2](torch/scaler-crashed-under-fsdp.md)
- [FSDP2's `replicate` failed with an error about pruning](torch/replicate-of-fsdp2-took-the-table.md)
- [A static graph crashed on a table outside the loss](torch/static-graph-met-an-unused-table.md)
- [Under DDP and FSDP2, `.grad.data.mul_()` and `zero_grad()` in a callback missed the rows](torch/aliases-under-ddp-miss-the-rows.md)
- [The rows ignored another divisor of the gradients](torch/another-divisor-of-the-gradients.md)
- [Under DDP's bucket views, `zero_grad` left the rows' first gradient](torch/bucket-view-keeps-a-zeroed-gradient.md)
- [Clipping inside `Join` aborted a rank](torch/clipping-inside-join.md)
- [Clipping on several ranks found too small a norm](torch/clipping-on-several-ranks.md)
- [A compiled model under a smaller group averaged its rows over all ranks](torch/compiled-model-in-a-smaller-group.md)
- [Under DDP with a smaller group, the rows' gradients were divided by all ranks](torch/ddps-smaller-group-is-ignored.md)
- [Clipping missed the dense weights that FSDP2 had left gathered](torch/fsdp-clipping-misses-gathered-weights.md)
- [PyTorch's clipping raised under FSDP2 on one rank](torch/fsdp-clipping-on-one-rank.md)
- [FSDP2's `finalize_backward()` raises](torch/fsdp-finalize-backward-raises.md)
- [Under FSDP2 the rows are a step ahead of weights that stay gathered](torch/fsdp-gathered-weights-are-a-step-behind.md)
- [Under FSDP2 the rows drop a gradient that `zero_grad()` misses in dense weights](torch/fsdp-keeps-what-zero-grad-missed.md)
- [Under FSDP2 rows lost a gradient that was reduced in another backward pass](torch/fsdp-reduces-in-another-pass.md)
- [FSDP2's zeros for an unused table hid a `zero_grad()`](torch/fsdp-zeros-hide-zero-grad.md)
- [On PyTorch 2.6 the rows did not follow FSDP's divide factor](torch/fsdps-factor-missed-on-older-pytorch.md)
- [On one rank under FSDP2, a hook clipped by a norm that lacked the rows](torch/hook-clipped-without-the-rows-on-one-fsdp-rank.md)
- [A NaN raised on one rank only, and ruined the others](torch/nan-on-one-rank.md)
- [Under `replicate`'s bucket views, `zero_grad` left the rows' first gradient](torch/replicate-keeps-a-zeroed-gradient.md)
- [Under FSDP2 an optimizer inside a trainer object could not step after `resume`](torch/resumed-state-stays-whole-under-fsdp2.md)
- [Under FSDP2 an optimizer of your own can fail to step after `resume`](torch/sharded-keys-are-of-the-process.md)
- [A converted `nn.Embedding(sparse=True)` could not train under DDP](torch/sparse-embedding-under-ddp.md)
- [A step raised while FSDP2 had the weights gathered](torch/step-while-fsdp-has-gathered.md)

### Lightning, the compiler and older versions

- [Under `BackboneFinetuning` a table kept its first rate](torch/backbone-table-keeps-its-rate.md)
- [On PyTorch 2.6, `backward(inputs=[weight])` left the rows untrained](torch/backward-for-a-weight-on-older-pytorch.md)
- [On PyTorch 2.11 no model compiled, and on 2.6 an export held no rows](torch/compile-refused-on-older-pytorch.md)
- [`clip_grad_norm_` raised inside a compiled function](torch/compiled-clipping-raises.md)
- [`torch.compile(optimizer.step)` raised on older versions of PyTorch](torch/compiled-step-raises.md)
- [`torch.export` wrote a program with no rows](torch/exported-program-has-no-rows.md)
- [Lightning's fine-tuning unfroze a table at its old rate](torch/lightning-unfreezes-at-the-old-rate.md)
- [Lightning's unfreezing stepped dense weights twice](torch/lightning-unfreezes-twice.md)
- [A compiled `EmbeddingBag` with `padding_idx` was compiled anew for each number of ids](torch/padded-bag-is-compiled-for-each-length.md)
- [Under Lightning, `prefetch` made every rank train on all the data](torch/prefetch-under-lightning.md)
- [A scheduler parted an unfrozen table from its group](torch/unfrozen-table-and-a-scheduler.md)

### Loads that raced with trainers, judged by dates

- [A child of `multiprocessing` dropped its updates, or never freed its clients](torch/child-process-drops-its-updates.md)
- [A dead attempt's gradients landed on rows that the restart had loaded](torch/dead-attempt-writes-over-loaded-rows.md)
- [After a load every `save` raised, even with a new optimizer](torch/every-save-raised-after-a-load.md)
- [A shard that had forgotten which ids expired misjudged late updates](torch/forgotten-expiries-misjudged-late-updates.md)
- [A host that had not stepped a table saved after a load had shut its job out](torch/idle-host-saves-after-a-load.md)
- [A host that had not yet stepped a table wrote over a load that had shut out the rest of its job](torch/idle-host-writes-over-a-load.md)
- [After a save, a rank that had not stepped a table wrote over a load that had shut out its host](torch/idle-rank-writes-over-a-load-after-a-save.md)
- [A trainer that had not stepped a table saved after a load, or wrote over it in its next job](torch/idle-trainer-forgets-its-jobs-dates.md)
- [A job of one step saved after another's load, if it drained or stepped first](torch/job-of-one-step-dated-after-a-load.md)
- [A job of one step that closes without a drain can lose it to its own late loader](torch/job-of-one-step-with-a-late-loader.md)
- [A rank that had had no data under `Join` wrote over a load](torch/joined-rank-writes-over-a-load.md)
- [A retried `delete` was applied again after it had returned](torch/late-delete-removes-later-updates.md)
- [A trainer that came late, and loaded the same checkpoint as the others, ended their job](torch/late-trainers-load-ends-its-job.md)
- [A load after `restore_tables` moved the job on by 62 steps](torch/load-after-a-restore-moved-the-job-on.md)
- [A load while the last trainer asked for its arrival shut its job out of only some shards](torch/load-amid-an-arrival.md)
- [Declaring a job let a trainer that was shut out in again](torch/new-job-not-told-its-dates.md)
- [A job that had only just begun could save after another's load](torch/new-job-saves-after-a-load.md)
- [A trainer passed for new on a shard that it first needed in the middle of a load](torch/new-shard-in-the-middle-of-a-load.md)
- [Trainers that a load had shut out wrote two steps over it in their next job](torch/next-job-writes-over-a-load.md)
- [A trainer that was paused in its first step wrote over a load](torch/paused-first-step-writes-over-a-load.md)
- [A trainer that had only looked up before a load was shut out of some shards](torch/shut-out-of-some-shards.md)
- [A job can be shut out of a table that none of its hosts has trained](torch/untrained-table-shuts-a-job-out.md)

### State dicts, saves and optimizer state

- [`warm_start` wiped a frozen table that another job trains](torch/warm-start-wiped-anothers-table.md)
- [`warm_start` took rows of another modulus](torch/fork-took-rows-of-another-modulus.md)
- [`warm_start` refused a collection that release 0.4 had saved](torch/fork-refused-an-old-collection.md)
- [`warm_start` gave every rank the first rank's weights](torch/fork-gave-all-ranks-the-first-ones-weights.md)
- [After a feature was retired, `resume` gave the next ones their neighbours' rows](torch/feature-got-its-neighbours-rows.md)
- [A checkpoint that could not be read for a moment went unchecked](torch/unreadable-checkpoint-went-unchecked.md)
- [One process rolled back to other bits](torch/one-process-rolled-back-to-other-bits.md)
- [A loss before a restore that failed went untold](torch/loss-before-a-failed-restore-went-untold.md)
- [Under a new prefix, `strict=False` gave dense weights without their rows](torch/new-prefix-got-no-saved-rows.md)
- [A resume beside an idle job skipped 66 batches](torch/resume-beside-an-idle-job.md)
- [A roll-back of a frozen model kept later rows](torch/frozen-roll-back-keeps-later-rows.md)
- [A save refused tensor-parallel replicas](torch/save-refuses-equal-sub-meshes.md)
- [A roll-back took a table that its program had trained and then frozen](torch/roll-back-takes-a-frozen-table.md)
- [A Lightning evaluator rolled back through an inner model](torch/lightning-rolls-back-through-a-part.md)
- [A warm-started job signed its table over to the save's job](torch/warm-start-signs-its-table-over.md)
- [A roll-back wiped another program's import](torch/roll-back-wipes-an-import.md)
- [A look at an old save cost the later ones](torch/look-at-an-old-save-costs-others.md)
- [An old `Save` resumed a later save with its number](torch/old-save-object-names-another.md)
- [A resume paired a save with the rows of another copy of its cluster](torch/skip-ahead-takes-another-pasts-rows.md)
- [`"skip ahead"` replayed batches in windows, at a second restart and after a refusal](torch/skip-ahead-replays-batches.md)
- [A restart gave up its announcement at one error, and one missing table hid all moments](torch/announcement-given-up-at-one-error.md)
- [A checkpoint vouched for a state dict despite an outside write](torch/checkpoint-vouches-despite-an-outside-write.md)
- [After 100 terms, `resume` took a colleague for a rival](torch/colleague-forgotten-after-100-terms.md)
- [The example replayed whole days after an older save had come back](torch/example-replays-days-after-an-older-save.md)
- [Without its saves, the example trained all days again and published that](torch/example-retrains-without-its-saves.md)
- [A save had a reader that was ahead, if a data set wrapped it](torch/save-has-a-wrapped-reader-ahead.md)
- [A save did not resume after a ninth rounding](torch/save-refused-after-a-ninth-rounding.md)
- [In windows, `"skip ahead"` skipped unseen batches if tables took turns](torch/skip-ahead-counts-turns-twice.md)
- [`"skip ahead"` forgot the ranks of a restart that never saved](torch/skip-ahead-forgets-a-restarts-ranks.md)
- [`"skip ahead"` forgot a stride that came and went](torch/skip-ahead-forgets-a-stride.md)
- [`"skip ahead"` missed the step of a host that was cut off](torch/skip-ahead-misses-a-cut-off-host.md)
- [`"skip ahead"` replayed batches of a table that only some steps use](torch/skip-ahead-replays-a-rare-table.md)
- [`"skip ahead"` replayed accumulated batches](torch/skip-ahead-replays-accumulated-batches.md)
- [`"skip ahead"` replayed an epoch that followed a `break`](torch/skip-ahead-replays-after-a-break.md)
- [`"skip ahead"` replayed the faster of two free-running ranks](torch/skip-ahead-replays-the-faster-rank.md)
- [`"skip ahead"` replayed the next day's loader](torch/skip-ahead-replays-the-next-loader.md)
- [`"skip ahead"` shut out the job whose save it had once begun from](torch/skip-ahead-shuts-out-the-job-it-began-from.md)
- [An evaluation over the training loader used up the skip](torch/evaluation-uses-up-the-skip.md)
- [A replica that outlived the saver had batches trained twice](torch/replica-that-outlives-the-saver.md)
- [A table that the save lacked kept its position and its fence through a roll-back](torch/roll-back-leaves-a-gained-tables-position.md)
- [`save` refused a loader that `prefetch` never read](torch/save-refuses-an-untouched-loader.md)
- [`"skip ahead"` dropped a loop that the restart does not leave](torch/skip-ahead-drops-a-loop-that-was-no-break.md)
- [`"skip ahead"` spared the old job on some tables](torch/skip-ahead-spares-a-survivor-on-some-tables.md)
- [Under `Join`, the rank with less data skipped unseen batches](torch/skip-ahead-under-join.md)
- [`steps_ahead` was counted before the old agent had delivered](torch/skip-ahead-overtakes-the-old-agent.md)
- [The readers' token could not load a table's own rows](torch/reader-cannot-load-the-same-rows.md)
- [`if rank == 0: save(...)` hung](torch/save-on-one-rank-hangs.md)
- [A roll-back to the first save gave other bits](torch/first-save-gives-other-bits.md)
- [A rank got rank 0's order of a dictionary](torch/rank-gets-the-firsts-order.md)
- [Ranks resumed with another sub-mesh's weights](torch/ranks-get-anothers-shards.md)
- [A step failed when a save's store did](torch/step-fails-with-the-saves-store.md)
- [A TorchRec restore that was to keep the rows replaced them](torch/keep-going-imports-over-live-rows.md)
- [An experiment on a frozen table made production skip its batches](torch/reader-adds-steps-to-anothers-save.md)
- [A save that never finished made a live job's saves raise](torch/unfinished-save-shuts-out-a-live-job.md)
- [`examples/train.py` resumed with other bits on four ranks](torch/example-resumes-with-other-bits.md)
- [A killed save's rows stayed for a day, or for good](torch/killed-save-leaves-its-rows.md)
- [A roll-back on a full disk was undone by the next restart](torch/roll-back-on-a-full-disk-is-undone.md)
- [`export_to` a model with the other Adagrad failed half-way](torch/export-to-the-other-adagrad.md)
- [A killed save left a draft for good](torch/killed-save-leaves-a-draft.md)
- [A TorchRec state dict that was moved to the host still followed training](torch/state-dict-on-the-host-follows-training.md)
- [A TorchRec script's last push failed in silence](torch/last-pass-fails-in-silence.md)
- [TorchRec's delta tracker left the moved tables out](torch/delta-tracker-leaves-tables-out.md)
- [`"skip ahead"` skipped 66 more batches beside another program's idle agent](torch/skip-ahead-beside-an-idle-agent.md)
- [`steps_ahead` was too low after a crash during an outage of the store](torch/skip-ahead-misses-steps-of-an-outage.md)
- [A save without a drain refused a state dict among its values](torch/undrained-save-refuses-a-state-dict.md)
- [A paused job woke and replaced its successor's saves](torch/woken-job-replaces-its-successors-saves.md)
- [A deletion made a resume skip two batches](torch/deletion-counts-as-steps.md)
- [Under torchft `steps_ahead` was short for each lost host](torch/steps-ahead-misses-lost-hosts.md)
- [`steps_ahead` missed a scaler's overflows](torch/steps-ahead-misses-overflows.md)
- [`steps_ahead` missed the steps of a table that was unfrozen](torch/steps-ahead-misses-a-stage.md)
- [A failed background save ended the job with an error, though a later one was in force](torch/replaced-save-fails-the-job.md)
- [A dense save in the background waited for an earlier one's rows](torch/dense-save-waits-for-rows.md)
- [A forked worker kept a dead save's lock](torch/dead-saves-lock-outlives-it.md)
- [Failed saves filled the disk for good](torch/failed-saves-fill-the-disk.md)
- [A prune after a failed save took the only save's rows](torch/prune-after-a-failed-save.md)
- [A roll-back filled a table that another job was restoring](torch/roll-back-takes-a-table-being-restored.md)
- [A roll-back left an expired frozen table empty](torch/roll-back-leaves-an-expired-table-empty.md)
- [A restart returned to a save that the job had gone behind](torch/restart-returns-to-an-abandoned-save.md)
- [A save removed the rows of another folder's save](torch/save-prunes-anothers-rows.md)
- [A save that had just been removed counted towards `keep`](torch/vanished-save-counts-as-kept.md)
- [Under torchft a restarted host's load took the live rows back](torch/restarted-hosts-load-takes-rows-back.md)
- [A roll-back on another cluster deleted a live job's save](torch/roll-back-elsewhere-deletes-a-save.md)
- [A warm start made production's table the experiment's own](torch/warm-start-claims-a-frozen-table.md)
- [`load_from_checkpoint` rolled the live table back](torch/lightning-load-takes-rows-back.md)
- [An evaluator's load took a running job's rows back](torch/evaluators-load-takes-rows-back.md)
- [A save before the first step claimed another job's table](torch/first-save-claims-anothers-table.md)
- [A damaged `dense.pt` loaded](torch/damaged-dense-file-loads.md)
- [Any damaged manifest blocked the resume of a sound save](torch/damaged-manifest-blocks-resume.md)
- [`set_state_dict` could not load a small converted table](torch/distributed-checkpoint-small-tables.md)
- [An optimizer's state dict of an earlier build resumed without the rows' state](torch/earlier-optimizer-state-is-not-checked.md)
- [A checkpoint of a table with a `ttl` could not be resumed with Lightning or DCP](torch/expiry-refused-a-restored-state-dict.md)
- [A save in an outage of the coordinators ended the optimizer's job for good](torch/failed-save-ended-the-job.md)
- [An object that filters its keys kept going on other rows](torch/filtered-load-kept-going-on-other-rows.md)
- [`resume(tables="keep going")` accepted a table that was older than the save](torch/keep-going-accepts-older-disks.md)
- [`resume(tables="keep going")` checked only the tables that rank 0 loaded](torch/keep-going-skips-other-ranks-tables.md)
- [`load_state_dict()` refused shared tables if another rank shared none](torch/load-beside-a-rank-that-shares-nothing.md)
- [`load_state_dict()` did not drain a declared job](torch/load-does-not-drain-declared-job.md)
- [Lightning's `load_from_checkpoint` raised on several ranks](torch/load-from-checkpoint-on-several-ranks.md)
- [`load_state_dict()` hung ranks with different numbers of tables](torch/load-hangs-ranks-with-different-tables.md)
- [After one rank alone had loaded, the others raised for a write](torch/load-on-one-rank-passes-for-a-write.md)
- [A save of large tables outlasted the process group's timeout](torch/long-save-times-out-the-ranks.md)
- [With look-ahead, a job that rolled back gave other bits than the one that went on](torch/look-ahead-changed-a-resumed-job.md)
- [Three faults of `save` and `publish` in plain scripts](torch/three-faults-of-saving-in-plain-scripts.md)
- [`resume` left out the steps that its own process held](torch/resume-left-out-held-steps.md)
- [A new optimizer kept the rows' state](torch/new-optimizer-keeps-the-rows-state.md)
- [An earlier version's distributed checkpoint was refused](torch/old-distributed-checkpoint-refused.md)
- [An optimizer's state that was loaded after `resume` had returned was refused](torch/optimizer-loaded-after-resume-is-refused.md)
- [An optimizer that was rolled back without its model stepped from a later state](torch/optimizer-resumed-without-its-model.md)
- [Another job's roll-back failed this job's `save`](torch/other-jobs-roll-back-fails-a-save.md)
- [`resume` paired the dense weights with rows that were not theirs](torch/resume-beside-other-rows.md)
- [`resume` changed what other objects in `state` do](torch/resume-disturbs-other-objects.md)
- [A roll-back discarded the script's settings](torch/roll-back-discards-settings.md)
- [A roll-back inside a declared job left the table outside it](torch/roll-back-inside-declared-job.md)
- [`"keep going"` refused the very rows of a save that came right after a resume](torch/save-after-a-resume-samples-no-rows.md)
- [`save` did not drain a declared job](torch/save-does-not-drain-declared-job.md)
- [`save` dropped modules' versions](torch/save-drops-module-versions.md)
- [A power cut could take the folder of a finished save](torch/save-folder-lost-in-power-cut.md)
- [`save` refused an object that held a model of another cluster](torch/save-refuses-a-teacher.md)
- [After a restore, a small table refused the state dict of that very moment](torch/small-table-refuses-its-restored-state.md)
- [`state_dict()` and `revert` dropped ids beyond `num_embeddings`](torch/state-dict-drops-ids-beyond-the-size.md)
- [On PyTorch 2.6 a state dict could crash the trainer, or give wrong rows](torch/state-dicts-on-older-pytorch.md)
- [A job that looks a table up twice in a step had other bits after a roll-back](torch/two-lookups-changed-a-resumed-jobs-bits.md)
- [Two overlapping saves left nothing to resume](torch/two-saves-leave-nothing.md)
- [A state dict that was not copied loaded after a restore](torch/uncopied-state-dict-loads-after-a-restore.md)
- [A state dict kept without a copy mixed two models](torch/uncopied-state-dict-mixes-models.md)
- [PyTorch's usual resume restarted the rows' optimizer state](torch/usual-resume-forgets-rows-state.md)
- [What was written to a state dict reached the dense weights and not the rows](torch/write-to-state-dict-is-lost.md)
- [With `ZeroRedundancyOptimizer`, no optimizer state was saved](torch/zero-optimizer-state-not-saved.md)
- [A job exited with 0 though its background save had failed](torch/failed-background-save-exited-with-0.md)
- [An exit cut a background save short](torch/exit-cut-a-background-save-short.md)
- [A finished background save kept the process group's store](torch/save-kept-the-groups-store.md)
- [A background save delayed the last flush](torch/save-delayed-the-last-flush.md)
- [A finished background save raised on other ranks](torch/finished-save-raised-on-other-ranks.md)
- [Under Adam, a job that resumes from a save trains the rows at a third to a sixth of the rate](torch/adam-forgets-its-step-at-a-restore.md)
- [Under row-wise Adagrad, an original script that shards a table by columns cannot load `rows.exporting()`'s files](torch/export-does-not-load-by-columns.md)
- [`model.fused_optimizer.param_groups[0]["lr"] = rate` no longer reaches the tables that have moved](torch/first-groups-rate-misses-the-moved-tables.md)
- [On one rank, `torch.autograd.grad` for a collection's output makes every later use of the model raise](torch/gradient-of-the-output-stops-the-model.md)
- [Under `TrainPipelineSparseDist`, a model that hashes its ids in `forward` looks up and trains the unhashed ids](torch/ids-hashed-in-forward-get-other-rows.md)
- [`import_from(folder, prefix=...)` ignores the prefix when it looks for the optimizer's state](torch/import-takes-another-models-state.md)
- [A fresh run trains on rows that TorchRec had trained and an earlier program had imported, with no warning](torch/imported-rows-are-taken-for-fresh-ones.md)
- [An `init_fn` that zeroes a table and then calls `trunc_normal_` on all but its padding row gives only zeros](torch/init-fn-is-traced-as-its-first-fill.md)
- [`model.apply(init_weights)` after sharding sets TorchRec's tables, and passes the moved ones by in silence](torch/initialiser-by-apply-passes-the-tables-by.md)
- [Weights of ids that the model learns get no gradient once the table moves, with no error](torch/learned-weights-of-ids-get-no-gradient.md)
- [An `init_fn` that does not write the whole table leaves all the other rows at zero, with no error](torch/partial-init-fn-leaves-zeros.md)
- [After a `dcp.load` without `rows.restore`, `embank.torch.publish` serves old dense weights with newer rows](torch/publish-pairs-a-loaded-model-with-other-rows.md)
- [`DistributedModelParallel.reshard` raises halfway, and the tables that TorchRec kept lose their weights](torch/reshard-wipes-torchrecs-tables.md)
- [With `ShardingEnv(output_dtensor=True)`, `embank.torch.save` confirms saves that `resume` cannot load](torch/save-with-dtensors-cannot-resume.md)
- [A schedule on the parameters' own in-backward optimizers never reaches the tables on the cluster](torch/schedule-of-in-backward-optimizers-is-ignored.md)
- [In a sweep with `if_exists="replace"`, the second trial's first batch raises `UpdatesLost`](torch/second-trial-with-replace-raises.md)
- [A table that the script's constraints give to the dense optimizer trains with SGD at 0.01 once it moves](torch/tables-constraints-are-ignored.md)
- [Two models of one class, each with new `Rows` on one client, train the same rows with no error or warning](torch/two-models-train-one-table.md)
- [With variable batches, `gradient_clipping` lets a row move several times as far as under TorchRec](torch/variable-batches-are-clipped-differently.md)
- [A run that loads only its dense weights trains on an earlier experiment's rows, without the warning](torch/warm-start-hides-an-earlier-runs-rows.md)
- [A trained TorchRec model that uses `values()` whole gives other predictions once its tables are moved, with no error](torch/moved-torchrec-model-gets-shuffled-columns.md)
- [After `rows.restore(folder, strict=False)`, a checkpoint loads over rows that were not restored at all](torch/restore-vouches-for-tables-that-it-left.md)
- [A critic's `zero_grad` cost the rows their first gradient](torch/critics-clearing-drops-the-first-gradient.md)
- [An old job took the folder back by saving amid its successor's first save](torch/old-job-saves-amid-its-successors-save.md)
- [A woken job replaced the saves of a successor that had its name](torch/woken-job-of-the-same-name.md)
- [A woken job replaced a restart's first save](torch/woken-job-passed-a-restarts-first-save.md)
- [`del weight.grad` raised](torch/deleting-a-gradient-raised.md)
- [A model that 0.3 had pickled could not step](torch/released-pickle-could-not-step.md)
- [An earlier run's rows got past the refusal](torch/earlier-rows-got-past-the-refusal.md)
- [A job that had gained a table could not restart](torch/job-that-gained-a-table-was-refused.md)
- [One rank's load left the others refused](torch/one-ranks-load-left-the-others-refused.md)
- [A host that regrouped was refused by its own save](torch/regrouped-host-met-its-own-save.md)
- [A joining replica's first save was refused](torch/joining-replica-was-refused.md)
- [A woken host passed a successor with a lower term](torch/successor-with-a-lower-term.md)
- [A colleague's save under the next job's name shuts a host out](torch/colleague-in-the-next-job.md)
- [Skipping ahead replayed a batch of another rank](torch/another-ranks-batch-was-replayed.md)
- [An experiment's note made a roll-back wipe another job's table](torch/another-clusters-note-claimed-a-table.md)
- [An experiment on another cluster made production skip batches](torch/another-clusters-steps-were-skipped.md)
- [A restart that stalled before its first save shut out its successor](torch/stalled-restart-took-the-folder.md)
- [A woken job with frozen tables replaced its successor's save](torch/woken-job-on-frozen-tables.md)
- [A woken job that had never resumed or saved replaced its successor's save](torch/woken-job-that-never-resumed.md)
- [A woken host's higher term passed for a later one](torch/higher-term-passed-for-a-later-one.md)
- [A newcomer's save was refused in a term that an earlier run had had](torch/newcomer-in-an-earlier-runs-term.md)
- [A host that stalled in a term without a step replaced its successor's save](torch/woken-host-in-a-term-without-a-step.md)
- [A successor whose model was inside an object could lose its save](torch/wrapped-model-had-no-start.md)
- [A slow starter in a stale term took the folder from the live job](torch/slow-starter-took-the-folder.md) (open in part)
- [The logs misdated a higher term's save](torch/logs-misdated-a-higher-terms-save.md) (open in part)
- [A survivor's resume made it forget the terms that it had left](torch/resume-forgot-the-jobs-terms.md)
- [A woken host that repeated its `regroup` passed for a later one](torch/repeated-regroup-passed-for-a-new-term.md)
- [A job that resumed amid its own background save could not save again](torch/resume-amid-its-own-save.md)
- [`Saved.pop` hid a value that had no rank to go to](torch/pop-hid-a-ranks-value.md)
- [A reader took a save that the job had gone behind](torch/reader-took-an-abandoned-save.md)
- [A new program trained on an earlier run's rows](torch/new-model-trained-an-earlier-runs-rows.md)
- [A save hid its failed drain](torch/save-hides-its-failed-drain.md)
- [A save after an undrained close lacked a slower peer's gradients](torch/save-after-an-undrained-close.md)
- [A save's wait for a closed job held up later jobs](torch/wait-for-a-closed-job-held-up-others.md)
- [A save's wait for a closed job can end the next one](torch/wait-for-a-closed-job-ends-the-next.md)
- [A job named `torch-run` passed for an optimizer's](torch/users-job-passed-for-an-optimizers.md)
- [Joining a job waited for the store of saves, on every rank](torch/joining-waited-for-the-store.md)
- [A restart in a lower term was refused for an older save](torch/restart-was-refused-for-an-older-save.md) (open in part)

## Jobs and caches

### Arithmetic, repeatability and model quality

- [The `compact` bits after a drain depended on timing](jobs/bits-after-a-drain-depended-on-timing.md)
- [Adam over all rows threw its weights far with `betas=(0, 0)`](jobs/adam-with-a-second-beta-of-zero.md)
- [A dead host was not missed while its forked child lived](jobs/dead-host-with-a-child-is-not-missed.md)
- [The defaults cost 0.2% of log loss where the learning rate is far too low](jobs/defaults-miss-the-aim-at-a-low-rate.md)
- [A diverging weight decay got pushes refused as malformed](jobs/diverging-decay-gets-pushes-refused.md)
- [Evaluating inside a loop over `prefetch` changed the bits of training](jobs/evaluation-changes-the-bits.md)
- [A failover forgot a dead host](jobs/failover-forgets-a-dead-host.md)
- [Hot copies counted a flush twice](jobs/flush-counts-twice-in-hot-copies.md)
- [A full cache gave other bits after a resume](jobs/full-cache-remembers-its-peak.md)
- [A step in windows did not count its lost updates](jobs/step-in-windows-hid-its-losses.md)
- [A large solo flush changed the last bits](jobs/large-solo-flush-changes-the-bits.md)
- [A pause between two lookups changed the bits](jobs/pause-between-lookups-changes-the-bits.md)
- [A flush applied held gradients at the latest rate](jobs/flush-applied-held-gradients-at-the-last-rate.md)
- [Under `int8` a row with one dominant column erred by several percent](jobs/int8-errs-on-a-dominant-column.md)
- [An outside write in a run's last second brings no warning](jobs/late-outside-write-is-not-warned-of.md)
- [An exact job's lookup lacked a refused step](jobs/lookup-lacks-a-refused-step.md)
- [A solo job's lookup lacked a refused step](jobs/solo-lookup-lacks-a-refused-step.md)
- [A lookup served a row beyond the read bound after a late answer](jobs/lookup-misses-the-read-bound-after-a-late-answer.md)
- [A solo `Adagrad` on `compact` or `int8` threw weights to thousands](jobs/lossy-wire-blew-up-adagrad.md)
- [A new job's first step of each mature row took the old job's rate](jobs/new-job-stepped-at-the-old-jobs-rate.md)
- [`regroup` accepted an earlier term](jobs/old-term-is-accepted.md)
- [A job of one host with a term was not exact](jobs/one-host-with-a-term-is-not-exact.md)
- [Opening a table reset its `weight_decay` and `eps`](jobs/opening-a-table-resets-its-decay.md)
- [A job's own flush can pass for a stranger's write](jobs/own-flush-passes-for-a-stranger.md)
- [A planned regroup stranded the slower host](jobs/planned-regroup-strands-the-slower-host.md)
- [With `prefetch`, a row under a lease decayed twice for one step](jobs/read-ahead-decays-twice.md)
- [`regroup` could never deliver a step that had raised](jobs/regroup-cannot-deliver-a-raised-step.md)
- [A job that rolled back got other leases, and so other bits](jobs/rolled-back-job-gets-other-leases.md)
- [A job that rolled back after a late `min_count` got other bits](jobs/rolled-back-job-gets-other-rounding.md)
- [A second, identical trial in the same processes gave other bits](jobs/second-trial-gives-other-bits.md)
- [A short run is not warned that someone else writes its table](jobs/short-run-is-not-warned.md)
- [On a lossy wire a solo cache kept a row's first rounding error for ever](jobs/solo-copy-kept-its-first-rounding.md)
- [A job of one host that rolls back has the same rows only to rounding](jobs/solo-job-rolls-back-to-rounding.md)
- [Bounds that imply `slack=0` left the lossy wire on](jobs/tight-bounds-leave-the-lossy-wire-on.md)
- [Under `compact`, a lookup gave some young rows three times the promised error](jobs/young-rows-served-too-coarsely.md)

### Sizes and memory

- [An agent filled 2 GiB of memory for a call that it then refused](jobs/agent-fills-memory-for-a-refusal.md)
- [A cache took half of its `bytes` again for each row width](jobs/cache-takes-its-bytes-for-each-width.md)
- [A large prefetch ended a synchronous job](jobs/large-prefetch-ends-a-job.md)
- [With over 32 batches of a table in hand, a job did not repeat and a client leaked](jobs/many-batches-in-hand.md)
- [500 hosts with 400 tables ended in step 0](jobs/many-tables-end-a-large-job.md)
- [An oversized step of a free-running host brought no warning](jobs/oversized-free-running-step-is-silent.md)
- [A push on a slow link started again for ever](jobs/push-never-ends-on-a-slow-link.md)
- [Pushes were sent again on a slow link that loses packets](jobs/pushes-sent-again-on-a-lossy-link.md)
- [Pushes resent after a failover made a frame that no server took](jobs/resent-pushes-overflow-a-frame.md)
- [A large round stopped its shard for every table](jobs/round-too-large-to-send.md)
- [Many threads' small updates starved a wide one](jobs/wide-update-starves.md)

### Steps, closing and failures

- [An announcement that was repeated after a timeout counted twice](jobs/repeated-announcement-counted-twice.md)
- [After a change of folder, a client could not join its agent](jobs/relative-token-file.md)
- [Trainers got 30 s of their pod's 120 to deliver what they held](jobs/quarter-of-the-grace-period.md)
- [`embank.local` stopped while an agent still had steps to deliver](jobs/local-cluster-stopped-before-its-agent.md)
- [Two `torchrun` jobs in containers shared one `embank.local` cluster](jobs/containers-shared-a-local-cluster.md)
- [An announcement that failed in the background changed the bits](jobs/background-announcement-failed-in-silence.md)
- [A trainer loses its updates with another container's agent (open)](jobs/agent-of-another-container.md)
- [`embank top` left out a solo trainer](jobs/top-left-out-a-solo-trainer.md)
- [A lookup lacked a refused step before its loss was counted](jobs/lookup-overtook-its-loss.md)
- [`close()` beside a training thread lost updates, or called applied ones refused](jobs/close-beside-a-training-thread.md)
- [In an outage `close` waited for `timeout` once for each job](jobs/close-waits-for-each-job.md)
- [A cluster and a copy of its folder shared agents](jobs/copied-cluster-shares-agents.md)
- [One absent free-running host tripled the others' steps](jobs/dead-host-slows-free-running-hosts.md)
- [`drain()` raised if a frozen table's client was closed](jobs/drain-with-a-closed-second-client.md)
- [`lookup_many` failed on two empty slices of one `out` buffer](jobs/empty-output-slices.md)
- [`train.py` skipped or repeated data when resumed with another number of ranks](jobs/example-lost-its-place-in-the-data.md)
- [A flush returned normally although the updates that it waited for were lost](jobs/flush-returns-beside-a-loss.md)
- [The guide's steps for erasing a dropped table erased nothing](jobs/guide-did-not-erase-a-dropped-table.md)
- [An interrupted `job.step()` was applied twice](jobs/interrupted-step-is-applied-twice.md)
- [`client.job` raised a `KeyboardInterrupt` that nobody had sent](jobs/job-raises-keyboard-interrupt.md)
- [Lookups ended with the container of the trainer that had started the agent](jobs/lookups-end-with-the-agents-container.md)
- [Lost updates left the exit status 0 after any restore or `accept-loss`](jobs/lost-updates-exit-with-status-0.md)
- [An exit swallowed the loss of a dead agent's updates](jobs/exit-swallowed-a-dead-agents-loss.md)
- [A second notice of pre-emption ended the close](jobs/second-notice-ended-the-close.md)
- [An exit beside a paused agent took two timeouts](jobs/exit-beside-a-paused-agent-took-two-timeouts.md)
- [A drain and a close succeeded after an accepted loss](jobs/drain-succeeded-after-an-accepted-loss.md)
- [A signal's handler took the place of a loss](jobs/signal-took-the-place-of-a-loss.md)
- [Dropping another table silenced a job's close](jobs/dropping-another-table-silenced-the-close.md)
- [A job ended well after its table alone was restored](jobs/job-ended-well-after-its-table-was-restored.md)
- [A restore after a drain failed the other ranks](jobs/restore-after-a-drain-failed-the-other-ranks.md)
- [A peer's drop failed a drain](jobs/peers-drop-failed-a-drain.md)
- [A client's own import failed its job's close](jobs/own-import-failed-the-close.md)
- [A drain took an unsettled map for a drop](jobs/drain-took-an-unsettled-map-for-a-drop.md)
- [`HostMissing` named only 64 hosts](jobs/host-missing-named-64-hosts.md)
- [With two coordinators, a failover still hid a dead host](jobs/dead-host-had-one-witness.md)
- [After a failover, a dead host held up loads of tables that it never trained](jobs/dead-host-holds-up-another-tables-load.md)
- [Weight decay counted a step twice if one host sent a row early](jobs/early-push-decays-twice.md)
- [A step that was too large for its round decayed rows several times](jobs/oversized-step-decays-twice.md)
- [A free-running host's refused parts multiplied](jobs/refused-parts-multiplied.md)
- [An exact job's oversized last step only warned](jobs/oversized-last-step-only-warned.md)
- [An exact job raised only after its oversized step was applied](jobs/oversized-exact-step-was-applied.md)
- [The only host of a term was refused a large step](jobs/last-host-was-refused-a-large-step.md)
- [The only host of a term was warned of double steps](jobs/last-host-was-warned-of-double-steps.md)
- [The test of a dropped table's lost updates raced with a late answer](jobs/test-of-a-dropped-table-raced.md)
- [The test of a slow disk in `top` counted any number of quick steps](testing/test-of-a-slow-disk-counted-quick-steps.md)
- [A drained job's close failed after a peer had restored the cluster](jobs/close-failed-after-a-peer-restored-the-cluster.md)
- [A drain or close missed a restore while no coordinator answered](jobs/restore-missed-without-a-coordinator.md)
- [A drain gave up early when another cluster had the coordinator's address](jobs/drain-gave-up-early-on-a-taken-address.md)
- [A close took a restarting cluster for one that had ended](jobs/close-took-a-restart-for-the-end.md)
- [Ranks that shared another's `local()` cluster failed at their end](jobs/ranks-outlived-a-local-cluster.md)
- [A drained job's close failed beside a silent machine](jobs/drained-close-needed-an-answer.md)
- [A failover hid a peer that had regrouped](jobs/failover-hid-a-regrouped-peer.md)
- [A peer that had regrouped and took no step went unnoticed](jobs/idle-regrouped-peer-went-unnoticed.md)
- [An exact job's drain right after a regroup waited for nobody](jobs/drain-after-a-regroup-met-nobody.md)
- [One host's first drain shifted its steps](jobs/first-drain-paired-with-a-step.md)
- [A loss just before a close paged nobody](jobs/loss-before-a-close-paged-nobody.md)
- [Copies from before a job were served after it](jobs/copies-outlived-a-job.md)
- [`reopen` changed the bits without being counted](jobs/reopen-changed-the-bits-uncounted.md)
- [`reopen` of a replaced table jammed its job's step](jobs/reopen-jammed-a-jobs-step.md)
- [A failing trainer gave its peer `HostMissing`](jobs/failing-trainer-gave-its-peer-host-missing.md)
- [`reopen` dropped accepted updates in silence](jobs/reopen-dropped-updates-in-silence.md)
- [Updates from an iterator were dropped in silence](jobs/updates-from-an-iterator-were-dropped.md)
- [A paused agent made calls outlive their timeout, and was misreported](jobs/paused-agent-outlasts-the-timeout.md)
- [Trainers in different PID namespaces could not share a cache](jobs/pid-namespaces-cannot-share.md)
- [`read` waited out its timeout if the table's bounds changed meanwhile](jobs/read-hangs-when-bounds-change.md)
- [`client.job` could not be repeated after a timeout or Ctrl-C](jobs/repeated-declaration-is-refused.md)
- [A second `update` in a step forgot a batch's counts](jobs/second-update-in-a-step-forgets-counts.md)
- [A few trainers on a slow link blocked other jobs](jobs/slow-trainers-block-other-jobs.md)
- [A job that waited for a missing host blocked other jobs](jobs/stalled-job-blocks-other-jobs.md)
- [A step beside another thread's flush was lost in silence when the agent died](jobs/step-during-a-flush-is-lost-in-silence.md)
- [A timeout blamed a trainer that was itself only waiting](jobs/timeout-blames-a-waiting-trainer.md)
- [An exact job served rows a step late once its table's bounds were loosened](jobs/looser-bounds-served-rows-a-step-late.md)
- [New bounds after a solo job's regroup broke the cache's count of bytes](jobs/new-bounds-after-a-regroup-miscount-bytes.md)
- [In a job, lookups with no step between them, as in an evaluation, take twenty times the cache's `bytes`](jobs/lookups-in-a-job-outgrow-the-cache.md)
- [An idle agent woke five times a second to look at its sign](jobs/idle-agent-woke-for-its-sign.md)
- [A host that is paused while it redials passes for gone](jobs/host-paused-while-it-redials.md)
- [A round that was refused for room landed for some hosts](jobs/round-refused-for-room-was-half-applied.md)
- [Hosts that were closing still split a round that lacked room](jobs/closing-hosts-split-a-round-that-lacked-room.md)
- [A step that was too large took the rest of its drain along](jobs/oversized-step-took-a-drain-along.md)
- [A deposed primary called a healthy host gone](jobs/deposed-primary-names-sound-hosts.md)
- [A save did not warn of a dead host once another had taken its place](jobs/replaced-hosts-loss-was-forgotten.md)
- [Tighter bounds hid held gradients from a save](jobs/tighter-bounds-hid-held-gradients.md)
- [A save waited for a host that had flushed its window](jobs/flush-in-windows-went-untold.md)
- [A host that had left its job was warned of its colleague](jobs/host-that-left-was-warned-of-its-colleague.md)
- [Large free-running steps timed out](jobs/large-free-running-steps-time-out.md)

## Retention

### Ages, eviction, admission and deletion

- [A solo step went by the age of its news, and did not renew it](retention/solo-step-goes-by-old-news.md)
- [A row expired between `backward()` and `step()`](retention/row-expires-between-backward-and-step.md)
- [Overwrites during a pause in training expired all trained rows](retention/overwrites-age-a-paused-table.md)
- [A row expired between two optimizers' steps](retention/row-expires-between-two-optimizers.md)
- [A discarded gradient kept its date](retention/discarded-gradient-kept-its-date.md)
- [A gradient that was kept aside lost its date](retention/gradient-kept-aside-lost-its-date.md)
- [An operation in place lost a gradient's date](retention/operation-in-place-lost-a-date.md)
- [A sum of gradients, or a copy in an ordinary tensor, lost its date](retention/sum-and-plain-copy-lost-their-dates.md)
- [A fresh gradient was reported as late](retention/fresh-gradient-is-reported-as-late.md)
- [Under a `ttl` that was set later, expiry waited for no kept gradient](retention/later-ttl-held-no-gradient.md)
- [Expiry waited for no kept gradient of a job's second table](retention/jobs-second-table-kept-no-date.md)
- [A gradient that was gone kept its date](retention/gone-gradient-kept-its-date.md)
- [Two modules on one table shared one date](retention/two-modules-share-one-date.md)
- [An objector's gradient keeps its date](retention/objectors-gradient-keeps-its-date.md)
- [A new `ttl` was late on a quiet shard](retention/new-ttl-was-late-on-a-quiet-shard.md)
- [Updates with no ids expired all rows](retention/empty-updates-age-rows.md)
- [Backward passes that stepped no row emptied a table](retention/discarded-gradients-age-rows.md)
- [Steps that one host objected to emptied a table](retention/void-steps-age-rows.md)
- [Steps whose updates a full server refused aged the rows](retention/refused-steps-age-rows.md)
- [A pause before a restore or a first limit got recurring rows evicted](retention/pause-before-a-restore-evicts-rows.md)
- [After a restore, eviction took rows in use before ones that had long been dead](retention/restore-favoured-dead-rows.md)
- [A fork with a `ttl` lost rows before its first step](retention/fork-inherits-ages.md)
- [Rows outlived their `ttl` for as long as primaries kept changing](retention/failovers-restart-the-waits-of-expiry.md)
- [Expiry did not wait for a gradient that was carried past a step](retention/carried-gradient-was-not-waited-for.md)
- [With only a `min_count`, a synchronous job gave other bits in each run](retention/min-count-made-a-job-unrepeatable.md)
- [A host that was heard in a lapse of the lease looked silent](retention/host-heard-in-a-lapse-looked-silent.md)
- [A deleted row came back through its weight decay](retention/deleted-row-comes-back-through-a-copy.md)
- [Kept gradients landed on loaded rows](retention/kept-gradients-land-on-a-load.md)
- [A load waited for a job that held nothing of its table](retention/load-waits-for-a-job-that-holds-nothing.md)
- [Rows kept their long leases through a reset](retention/reset-rows-keep-their-leases.md)
- [A row expired under a job's open step](retention/row-expires-under-an-open-step.md)
- [After a failover, a load overwrote a live job's rows](retention/failover-lets-a-load-past-a-live-job.md)
- [A pause in training emptied a table with a `ttl`](retention/pause-in-training-empties-a-table.md)
- [A worker that had not heard of a new history could still delete rows](retention/delete-crossed-into-a-new-history.md)
- [A removed row's Adam moments came back](retention/deleted-row-kept-adam-moments.md)
- [A `delete` that met a long eviction stopped all writes of its shard](retention/deletion-starved-by-a-sweep.md)
- [Under a flood of new ids a table grew far beyond `max_rows`](retention/eviction-fell-behind.md)
- [A first `max_rows` could evict rows in use, and changed a job's bits unnoticed](retention/first-limit-evicts-held-rows.md)
- [A first `max_rows` evicted the rows in use, and a first `ttl` ignored ages](retention/first-retention-ignores-ages.md)
- [With `adaptive=False`, `max_rows` evicted rows that were used in every step](retention/fixed-leases-get-rows-evicted.md)
- [After a pause, `max_rows` evicted rows that every step trained](retention/pause-evicted-steady-rows.md)
- [Rows from before a `ttl` was set grew young at a restore](retention/inherited-rows-grow-young.md)
- [Lifting `max_rows` did not stop an eviction](retention/lifted-limit-goes-on-evicting.md)
- [A new `min_count` holds up drops and changes of retention of other tables](retention/new-min-count-holds-up-other-tables.md)
- [A new `min_count` was not in force for lookups and solo caches when the change had returned](retention/new-min-count-ignored-by-solo-caches.md)
- [A slow restore aged the rows that it loaded](retention/restore-ages-rows.md)
- [Updates were dropped just after `min_count` had been lifted](retention/retention-change-returned-too-soon.md)
- [A large eviction spared some of the oldest rows](retention/eviction-spared-an-old-row.md)
- [A slow eviction took recent rows and left older ones](retention/slow-eviction-takes-recent-rows.md)
- [A `max_rows` that removed nothing changed a synchronous job's bits](retention/unreached-limit-changes-bits.md)

### Expiry that was judged by timers

- [One trainer's early call dated its host's step on every shard](retention/early-call-dated-every-shard.md)
- [A call that waited for the last step passed that step's date on to the next](retention/waiting-call-passed-on-a-date.md)
- [A row expired while its update was cut off, and the worker was not told](retention/expiry-in-a-cut-went-untold.md)
- [A worker that was paused as its step returned was not told that its row had expired](retention/expiry-untold-after-a-pause-at-a-steps-return.md)
- [A worker without news of its shard was not told that a row had expired under its update](retention/expiry-untold-to-a-worker-without-news.md)
- [A row expired untold while its call waited to be accepted](retention/expiry-untold-under-a-blocked-call.md)
- [A young row expired under a synchronous step that was waiting to be sent](retention/expiry-untold-under-a-waiting-step.md)
- [A failover ended a synchronous job that had lost nothing](retention/failover-blamed-a-waiting-step.md)
- [A failover while one host waits for another can end a job](retention/failover-in-a-wait-ends-a-job.md)
- [A late host ended a synchronous job that had lost nothing](retention/late-host-ended-a-healthy-job.md)
- [Short lapses of the lease stopped a healthy shard's time](retention/lease-lapses-stop-the-time.md)
- [An outage longer than `ttl` emptied shards](retention/outage-expires-rows.md)
- [So did one that was reset by all servers, and reached a coordinator](retention/reset-by-all-servers-passed-for-a-crash.md)
- [A job that was reset by one server passed for crashed there, and lost rows](retention/reset-by-one-server-passed-for-a-crash.md)
- [After `accept-loss`, restored rows outlived their `ttl`](retention/restored-rows-outlive-ttl.md)
- [With a short failure timeout, rows on a slow disk never expired](retention/short-failure-timeout-stops-expiry.md)
- [A `ttl` shorter than a lease removed rows that were trained in every step](retention/ttl-removes-leased-rows.md)
- [A wait before a cut hid an expiry early in the cut](retention/wait-hid-an-expiry-early-in-a-cut.md)
- [A wait after a cut hid an expiry in the cut](retention/wait-hid-an-expiry-in-a-cut.md)
- [A silent trainer lost acknowledged updates to a roll-back of memory, and was not told](retention/writer-of-another-log-passed-for-expired.md)
- [With a small `write_bound`, `max_rows` evicts popular rows and keeps those that were seen once](retention/popular-rows-are-evicted-first.md)
- [A straggler of one job stops expiry and eviction in a table that this job has never opened](retention/another-jobs-straggler-stops-expiry.md)
- [With hundreds of tables, rows outlive their `ttl` many times over, and the status names nobody](retention/many-tables-expire-late.md)
- [Another table's shorter `ttl` ends the wait for a kept gradient](retention/shorter-ttl-ends-another-wait.md)

## The cluster

### Old disks, former copies and accepted losses

- [A shard that went on from old disks raised no alert](cluster/old-disks-raised-no-alert.md)
- [A trainer of a copied cluster changed the original's rows](cluster/copy-wrote-to-its-original.md)
- [`accept-loss` did not name every table whose rows it set aside](checkpoints/accept-loss-named-too-few-tables.md)
- [A witness at a new address got no marks](cluster/a-moved-witness-got-no-marks.md)
- [A witness that restarted in an outage of the coordinators took no marks](cluster/a-restarted-witness-took-no-marks.md)
- [`accept-loss` emptied a shard and then said "not lost"](cluster/accept-loss-denied-what-it-did.md)
- [`accept-loss` started a shard empty beside a server's older rows](cluster/accept-loss-ignored-former-rows.md)
- [A sound copy that turned up after `accept-loss` was deleted](cluster/accepted-loss-deleted-the-copy-that-turned-up.md)
- [A clone takes the real cluster's marks](cluster/clone-takes-the-real-marks.md)
- [`accept-loss` chose a damaged former copy, and wiped a sound one](cluster/damaged-former-copy-wiped-a-sound-one.md)
- [A restart on a nearly full disk deleted the chosen former copy](cluster/full-disk-deleted-the-chosen-former-copy.md)
- [Word of old disks was ignored if it came late](cluster/late-word-of-old-disks-was-ignored.md)
- [`accept-loss` wiped a shard whose servers were still starting](cluster/loss-accepted-while-holders-start.md)
- [Two old disks could hide the loss of more than a minute's updates](cluster/old-disks-hide-more-than-a-minute.md)
- [A pair that was cut off went on acknowledging after `accept-loss`](cluster/old-pair-served-after-accept-loss.md)
- [One saved map passed for a sound disk, and training stalled](cluster/one-saved-map-passed-for-a-sound-disk.md)
- [The rescue of an `orphan-N` exported no rows after a restore](cluster/rescued-orphan-had-no-rows.md)
- [A restart just after `accept-loss` set the chosen former copy aside](cluster/restart-orphaned-the-chosen-former-copy.md)
- [Restarts of the cluster wiped the warnings about old disks](cluster/restarts-wiped-old-disk-warnings.md)
- [A server that was brought back to rescue a shard deleted the last copy](cluster/returning-server-deleted-the-last-copy.md)
- [A shard waited for ever when a server from before an accepted loss returned](cluster/shard-waited-after-a-second-loss.md)
- [A sound copy was given up for one that had not been read yet](cluster/sound-copy-gave-way-to-an-unread-one.md)
- [After two old disks, a running trainer was served an older version](cluster/two-old-disks-fooled-a-running-trainer.md)
- [The chosen former copy was deleted if its server had not saved the choice](cluster/unsaved-choice-of-a-former-copy.md)
- [The way back from old disks left shards behind, and cleared their warnings](cluster/way-back-from-old-disks-left-shards-behind.md)
- [The way back from old disks gave up sound shards](cluster/way-back-gave-up-sound-shards.md)
- [The way back from old disks gave up a sound shard that was being moved](cluster/way-back-listed-a-moving-shard.md)

### Security and misbehaving callers

- [After the upgrade from 0.4, a job could not raise its own table's limits](cluster/tables-of-0-4-count-as-the-operators.md)
- [A revoked token worked again on a restored cluster](cluster/revoked-token-on-a-restored-cluster.md)
- [One unusable file kept the other files' removed tokens alive](cluster/one-bad-file-kept-removed-tokens.md)
- [A coordinator on an old map admitted a revoked token](cluster/old-map-admits-a-revoked-token.md)
- [A token that was moved to the readers' file went on writing](cluster/demoted-token-went-on-writing.md)
- [A byte-order mark spoilt a token or an authority](cluster/byte-order-mark-in-credentials.md)
- [A local cluster admitted every user of its machine](cluster/local-cluster-admitted-every-user.md)
- [Callers that had given up could stop a server without a token](cluster/vanished-callers-stopped-a-server.md)
- [The workers' token could write among the operator's backups](cluster/workers-token-writes-among-backups.md)
- [The workers' token overrode the operator's retention](cluster/workers-token-overrides-a-retention.md)
- [After an upgrade, workers could change the operator's retention](cluster/upgrade-left-retentions-to-workers.md)
- [The operator's repeat of a retention was confirmed and not recorded](cluster/repeated-retention-was-not-recorded.md)
- [TorchRec's import undid a later retention](cluster/torchrec-import-undid-a-retention.md)
- [Health checks without a token filled a reader's memory](cluster/health-checks-fill-a-reader.md)
- [Workers' connections used up a node's open files](cluster/connections-use-up-open-files.md)
- [Every user of a machine could read its data folders](cluster/data-folders-open-to-all.md)
- [etcd's password crossed the network in the clear](cluster/etcd-password-in-the-clear.md)
- [Forked children mixed their imports, and deleted each other's exports](cluster/forked-children-draw-the-same-tokens.md)
- [A stranger's idle connections kept a restarted server out](cluster/idle-connections-keep-nodes-out.md)
- [A frame of many requests kept a server from answering anybody else](cluster/long-frame-keeps-a-servers-thread.md)
- [A FIFO or link in place of the agent's note hung a trainer, or showed it a file](cluster/planted-agent-note.md)
- [Renewing certificates made a wrong key](cluster/renewal-makes-a-wrong-key.md)
- [The workers' token could empty any table](cluster/workers-token-empties-a-table.md)
- [With the workers' token, `load_state_dict()` accepted other rows](cluster/workers-token-loads-other-rows.md)

### The map, coordinators and etcd

- [A coordinator never took a renewed certificate for etcd](cluster/etcd-certificate-read-once.md)
- [The limit of a table's name was stated in letters](cluster/limit-of-a-name-was-misstated.md)
- [A coordinator that had lost etcd gave wrong answers](cluster/coordinator-without-etcd-answered-wrongly.md)
- [An empty server was taken for one with the lost map](cluster/empty-server-passed-for-the-lost-cluster.md)
- [An empty server that started first after a lost map was shut out](cluster/empty-server-shut-out-after-a-lost-map.md)
- [An empty server neither joined nor exited after a lost map](cluster/empty-server-without-a-map-hung.md)
- [After a lost map, empty servers formed a new cluster and shut out the old ones](cluster/empty-servers-formed-a-new-cluster.md)
- [With thousands of shards one crash froze the coordinator](cluster/failover-froze-the-coordinator.md)
- [A server that came back empty caused thousands of handovers](cluster/returning-server-caused-thousands-of-handovers.md)
- [Two conflicting maps were merged if they were over 512 changes apart](cluster/far-apart-maps-were-merged.md)
- [With etcd full, the status did not say that failover cannot happen](cluster/full-etcd-goes-unnoticed.md)
- [With etcd full, the status called a dead server's shards healthy](cluster/full-etcd-showed-all-healthy.md)
- [A coordinator carried out old commands when it reached etcd](cluster/old-calls-were-replayed.md)
- [One coordinator with a bad certificate shut out servers and trainers](cluster/one-bad-coordinator-shut-out.md)
- [Opening a table beside its drop brought it back](cluster/opening-undid-a-drop.md)
- [A shard stopped if the coordinators or etcd failed in the middle of its planned move](cluster/planned-move-needs-the-coordinator.md)
- [A shard stayed lost after `rewrite-map`](cluster/shard-lost-after-rewrite-map.md)
- [`tables()` answered from an old or lost map](cluster/tables-of-a-doubtful-map.md)
- [Three more listings came from an old or lost map](cluster/more-listings-of-a-doubtful-map.md)
- [`tables()` still misses tables in two cases](cluster/listings-that-still-miss-tables.md)
- [A client took the real cluster for a replacement of a blank one](cluster/client-kept-a-blank-cluster.md)
- [Tables could fill the map, so that no failover fitted](cluster/tables-filled-the-map.md)
- [A server that could not save its map stopped its shards](cluster/unsaved-map-stopped-shards.md)
- [A worker of an abandoned map read and wrote another table](cluster/worker-of-an-abandoned-map.md)

### Failover, moves and local clusters

- [A team's trainer got no way round a broken path](cluster/no-way-round-for-a-team.md)
- [After a failover, workers were locked out at the cap on connections](cluster/failover-locked-workers-out.md)
- [Three ways in which a full holder stayed for good, and one in which a slow one went](cluster/full-holders-that-stayed-for-good.md)
- [A slow or full holder was dropped before it was replaced](cluster/slow-holder-was-dropped-before-it-was-replaced.md)
- [The status counted a copy that had not been read](cluster/status-counted-an-unread-copy.md)
- [Large rounds made each primary in turn pass for slow](cluster/large-rounds-passed-for-slowness.md)
- [A server that was out of memory kept its copies, though others had room](cluster/server-out-of-memory-kept-its-copies.md)
- [A former holder that could not be dialled displaced its successor](cluster/undiallable-holder-displaced-its-successor.md)
- [Workers that were paused in large calls held up other jobs](cluster/paused-workers-hold-up-other-jobs.md)
- [A crowd of slow readers held up another job](cluster/slow-readers-hold-up-other-jobs.md)
- [A sound host drew lots with its own job's slow readers](cluster/sound-host-ranks-with-its-slow-job.md)
- [`--copy-rate 0` never rebuilt a shard](cluster/copy-rate-zero-never-rebuilds.md)
- [`drain` said "may be stopped" while the server was still needed](cluster/drain-returned-in-mid-move.md)
- [A failover just after a slow disk was relieved stalled two shards for 35 s](cluster/failover-to-a-slow-disk.md)
- [A server that trainers could not reach stopped the job for good](cluster/trainers-cannot-reach-a-server.md)
- [A path that spared pings stalled shards for over 30 s](cluster/pings-excuse-a-broken-path.md)
- [A trial never ended, and shards never healed](cluster/trial-never-ends.md)
- [A sound server was taken for a slow one, and whole copies were given up](cluster/sound-server-taken-for-slow.md)
- [A connection stayed silent for three seconds after a cut had healed](cluster/silence-outlasts-a-cut.md)
- [A shard stayed closed while it waited for a backup that had been found slow](cluster/lossy-backup-keeps-a-shard-closed.md)
- [`embank.local(path)` could not reopen a folder with another number of shards](cluster/local-cannot-reopen-other-shards.md)
- [`embank.local(path)` hung on a damaged folder](cluster/local-hangs-on-a-damaged-folder.md)
- [An operator's call waited 10 s for a paused primary](cluster/operators-call-waits-for-paused-primary.md)
- [A primary whose TCP port was blocked was never replaced](cluster/primary-with-a-blocked-port-stayed.md)
- [Servers that the certificate did not name looked healthy, and one crash then stopped writes](cluster/server-that-nobody-can-dial.md)
- [A trainer that stale DNS sent to the wrong server stayed there](cluster/stale-dns-keeps-trainer-at-wrong-server.md)
- [A replaced cluster passed for an outage](cluster/replaced-cluster-passes-for-an-outage.md)
- [A new table needs its coordinator for a moment longer](cluster/new-table-needs-its-coordinator.md) (open)
- [`embank up` never printed "ready" once the cluster had grown](cluster/up-is-never-ready-once-grown.md)
- [A cluster with the Kubernetes manifests' settings denies the readers' token that `make-credentials` has made for it](cluster/kubernetes-cluster-denies-the-readers-token.md)
- [With the settings of deploy/kubernetes as they stand, the trainers can never save](cluster/kubernetes-trainers-cannot-save.md)
- [Servers that died long ago count as votes for a dead leader, so a failover takes 11 s instead of 1 s](cluster/dead-servers-delay-a-standby.md)
- [After etcd is restored from a recent backup, `rewrite-map` reports success, but a standby undoes it, and failover stays off](cluster/standby-undoes-a-rewritten-map.md)
- [A coordinator that was paused while etcd was restored took the old map for its own](cluster/paused-coordinator-misses-etcds-restore.md)
- [`accept-loss` gave a shard to a server with no room](cluster/accepted-loss-fills-a-server.md)
- [Step 3 of salvage.md's "cluster around an orphan" fails for the orphans of a garbled `identity`. Small harm](cluster/orphans-cluster-fails-after-a-garbled-identity.md)

## Storage

### Full disks and full memory

- [A disk that was full for a moment gave up the second copy](storage/full-disk-gave-up-the-second-copy.md)
- [After one loss, archives were loaded without the memory for them](storage/archives-loaded-without-room.md)
- [An archive with no room for its next base was never moved](storage/archive-had-no-room-for-its-next-base.md)
- [A third holder was copied without end](storage/third-holder-was-copied-without-end.md)
- [Stalled shards held pushes far past `--memory`](storage/stalled-shards-held-pushes-past-the-memory.md)
- [A restart kept all tombstones in memory, uncounted](storage/restart-kept-tombstones-uncounted.md)
- [A cluster on one disk did not start once that had filled](storage/coordinator-had-no-room-to-start.md)
- [A worker could fill the log by counting rows](storage/counting-rows-fills-the-log.md)
- [A `degraded` shard's log filled its primary's disk](storage/degraded-primary-never-trimmed.md)
- [The log that was kept for a dead server filled its partner's disk](storage/kept-log-fills-the-disk.md)
- [An eviction left a server with rows on disk full](storage/removed-ids-fill-the-memory.md)
- [A dropped table's damage lost the shard at the next restart](storage/damage-outlives-the-dropped-table.md)
- [With a bad page in each copy, one holder gave up the other's only sound rows](storage/two-damaged-copies.md)
- [Two large damaged copies forgot their damage before they were mended](storage/damaged-copies-forget-it.md)
- [A restart took 40% more than `--memory`](storage/restart-exceeds-the-memory.md)
- [A program that filled the disk during a removal left no room for the next](storage/disk-filled-during-a-removal.md)
- [Writes were refused though rows could have left memory](storage/refused-though-rows-could-leave.md)
- [A drop made no room on a disk that lost its last byte while the server was down](storage/disk-filled-while-server-was-down.md)
- [Dropping many small tables killed both holders of a shard](storage/dropped-tables-used-up-mappings.md)
- [A full server resumed writes only after its flush](storage/flush-kept-memory-full.md)
- [A server with a full disk hung while it opened a log](storage/full-disk-hung-a-starting-server.md)
- [A full disk stayed full after a table was dropped or given a `max_rows`](storage/full-disk-stayed-full.md)
- [A shard stopped answering reads two seconds after its primary's disk filled](storage/full-disk-stopped-reads.md)
- [Full memory stayed full after up to an eighth of the rows had gone](storage/full-memory-stayed-full.md)
- [A server refused writes for lack of memory, and neither the status nor the alert said so](storage/full-server-not-shown-as-full.md)
- [A coordinator's map cannot grow beside a program that keeps filling its disk](storage/map-cannot-grow-beside-a-writer.md)
- [After an upgrade on a full disk, the map could not grow](storage/padding-took-the-only-spare.md)
- [New tables took the room that a drop needs on a full disk](storage/tables-took-the-maps-last-room.md)
- [A restart loses a shard whose two copies each have a damaged block](storage/restart-with-two-damaged-copies.md)
- [A proofreading missed damage under rows that were in memory](storage/proofreading-trusted-rows-in-memory.md)
- [A server with no free block exited when it was given a shard](storage/no-block-for-a-new-folder.md)
- [A worker could take a server to five times its `--memory`](storage/open-rounds-exceed-the-memory.md)
- [A backup that was catching up could pass its memory budget](storage/replaying-backup-passed-its-budget.md)
- [A drop made no room on a disk that had filled again soon after an earlier drop](storage/second-drop-found-no-room.md)
- [Spare log files stayed at up to 1 GiB after a rebuild](storage/spare-log-files-stayed.md)
- [A coordinator that is killed in a drop on a full disk may not start](storage/spare-shrinks-before-the-map.md)
- [A hot-row storm was refused as out of memory by servers that were 1% full](storage/storm-refused-by-empty-servers.md)
- [A backup that fell behind was sent more rows than fit](storage/lagging-backup-was-sent-too-many-rows.md)

### Syncs, disk errors and formats

- [One bad bit in a log stopped the whole server](storage/damaged-log-stopped-the-server.md)
- [Damage that a restart found raised no alert](storage/damage-at-a-restart-raised-no-alert.md)
- [`salvage` passed over a closed table](storage/salvage-skips-unfinished-tables.md)
- [`salvage` was silent about a log whose end was missing](storage/salvage-misses-the-logs-end.md)
- [Salvage dropped the sound log before a damaged record](storage/salvage-drops-the-log-before-damage.md)
- [Salvage gave rows values that they never had](storage/salvage-invents-values.md)
- [Salvage dropped the sound log of tables older than the last flush](storage/salvage-drops-the-log-of-older-tables.md)
- [Salvaging both damaged copies did not give a shard's rows back](storage/two-copies-could-not-be-salvaged-together.md)
- [Salvage failed on a sound copy that had come by a move](storage/salvage-fails-on-a-moved-copy.md)
- [A restart wiped the sound extents of a copy with a damaged log](storage/restart-wiped-a-log-damaged-copy.md)
- [An old loss made an orphan of a damaged copy, which kept the new one out](storage/old-loss-made-an-orphan-of-a-damaged-copy.md)
- [`salvage --with` dropped one copy's committed updates in silence](storage/salvage-dropped-a-committed-tail.md)
- [`salvage --with` stopped at the later of two bad log records](storage/salvage-stopped-at-the-second-bad-record.md)
- [`salvage --with` preferred an overruled tail to all updates since a failover](storage/salvage-stopped-at-an-overruled-tail.md)
- [A proofreading left the damage that it had found under rows in memory](storage/proofreading-left-the-damage.md)
- [`salvage` deleted log files of the last copy](storage/salvage-deletes-log-files.md)
- [The folder of a salvage that was cut short passed for a whole table](storage/unfinished-salvage-is-imported.md)
- [One bad block put all rows of a shard's only copy out of reach](storage/damaged-only-copy-had-no-salvage.md)
- [A disk error often ended in a panic](storage/disk-error-ended-in-a-panic.md)
- [The earlier build restored a table with another Adam](storage/earlier-build-misread-adam.md)
- [An earlier development build refused the map after a power cut](storage/earlier-build-refuses-the-map.md)
- [One failed sync left a shard with one copy `lost`](storage/failed-sync-made-the-log-unreadable.md)
- [After a brief disk error, the next power cut lost a shard](storage/failed-sync-trusted-after-restart.md)
- [A power cut could take a new data folder, or bring back a pruned checkpoint](storage/folder-entries-were-not-synced.md)
- [A log that was cut in half after a clean stop opened in silence](storage/log-cut-after-a-clean-stop.md)
- [A worker could make a shard impossible to copy](storage/rates-make-a-shard-impossible-to-copy.md)
- [A tenth of a second of failing reads makes both holders of a shard throw their rows away, and the shard is lost](storage/read-hiccup-makes-both-copies-give-up.md)
- [A server whose reads of rows on disk hang keeps its shards, so one sick drive stops training while that lasts](storage/hung-reads-of-cold-rows-stall-a-shard.md)
- [Removing wide rows that are on disk takes a server far past its `--memory`](storage/removing-wide-cold-rows-ignores-the-budget.md)

## Checkpoints and serving

### Saving, restoring and object stores

- [One namespace's checkpoint spoilt all later backups at its URL](checkpoints/namespaces-checkpoint-spoils-backups.md)
- [A restore took another namespace's tables for its own](checkpoints/restore-crosses-namespaces.md)
- [A save that was refused took another team's folder for good](checkpoints/failed-save-claims-a-folder.md)
- [Teams and the operator got in the way of each other's restores](checkpoints/teams-and-the-clusters-restore.md)
- [A restore into an empty namespace skipped the check for room](checkpoints/empty-namespace-skips-the-room-check.md)
- [One team's crash loop failed every checkpoint of the cluster](checkpoints/crash-loop-fails-every-backup.md)
- [A roll-back on a copy of a cluster undid production's saves](checkpoints/roll-back-on-a-copy-undoes-saves.md)
- [A listing missed both a file and the one that replaced it](checkpoints/listing-misses-a-file-and-its-successor.md)
- [A checkpoint rested after every four removals](checkpoints/checkpoint-rests-after-four-removals.md)
- [A full catalog could not be restored whole over tables with other settings](checkpoints/full-catalog-cannot-be-restored-whole.md)
- [An accepted loss left a restored table's moment as it was](checkpoints/accepted-loss-keeps-a-restored-moment.md)
- [An accepted loss left the moment of a table that 0.3 had loaded](checkpoints/upgraded-table-keeps-its-moment.md)
- [A copy from before a restore dropped all of the table's rows](checkpoints/old-copy-is-emptied-by-a-missed-restore.md)
- [A copy that missed a change of a table's shape destroyed its rows](checkpoints/missed-change-of-shape-destroys-a-copy.md)
- [A copy that missed a load under 0.3 destroyed its rows](checkpoints/missed-load-of-0-3-destroys-a-copy.md)
- [`accept-loss` did not name the table whose rows it had set aside](checkpoints/accept-loss-hides-an-emptied-table.md)
- [Servers that keep all rows in memory refused a restore once they were half full](checkpoints/restore-refused-with-all-rows-in-memory.md)
- [A shard that missed a second restore of one checkpoint passed for restored](checkpoints/missed-restore-keeps-its-origin.md)
- [A late copy of a restore's first request undid the restore on one shard](checkpoints/late-request-undoes-a-restore.md)
- [A copy from the middle of an import dropped the replaced table](checkpoints/copy-from-the-middle-of-an-import.md)
- [Adam's exported `step` was one too high](checkpoints/adams-step-is-one-too-high.md)
- [A moment followed a later one, and rounded rows kept theirs](checkpoints/earlier-moment-follows-a-later-one.md)
- [A `file://` URL named another folder](checkpoints/file-url-not-decoded.md)
- [Another program's key with `//` failed every listing](checkpoints/foreign-key-fails-listings.md)
- [One passing S3 error ended a save](checkpoints/passing-errors-under-other-statuses.md)
- [A gateway's page was taken for an empty prefix](checkpoints/page-taken-for-a-listing.md)
- [Two saves replaced each other on a store without conditional writes](checkpoints/store-ignores-conditional-writes.md)
- [Checkpoints and deltas were wrong after a data folder was put back from a copy](checkpoints/checkpoint-after-a-folder-was-put-back.md)
- [A checkpoint saved an accepted loss as if nothing had happened](checkpoints/checkpoint-hid-an-accepted-loss.md)
- [A checkpoint was returned, and could never be restored](checkpoints/checkpoint-of-a-large-round-was-unreadable.md)
- [A save rested for training while all ranks waited for it](checkpoints/checkpoint-rests-for-an-idle-shard.md)
- [Checkpoints went on building on a damaged file that all of them shared](checkpoints/checkpoints-build-on-unseen-damage.md)
- [Ctrl-C did not end a checkpoint while S3 was silent](checkpoints/ctrl-c-ignored-while-s3-is-silent.md)
- [A restore that the servers read themselves never timed out](checkpoints/direct-restore-never-times-out.md)
- [A drain made a running checkpoint fail](checkpoints/drain-failed-a-checkpoint.md)
- [Checkpoints failed on a healthy cluster under large steps](checkpoints/large-steps-fail-checkpoints.md)
- [A link that was put in at the right moment led a server out of its `--checkpoint-root`](checkpoints/late-link-leads-out-of-the-root.md)
- [A request that came late gave a checkpoint that verified and never restored](checkpoints/late-request-swaps-a-snapshot.md)
- [A checkpoint succeeded with a manifest that was too large to read](checkpoints/manifest-too-large-to-read.md)
- [More than 2,048 tables could not be restored over themselves](checkpoints/many-tables-cannot-be-restored.md)
- [Python was never told that a checkpoint was damaged](checkpoints/python-never-saw-checkpoint-warnings.md)
- [A restore beside a rival import could swap its tables' settings](checkpoints/restaged-tables-swapped-settings.md)
- [A restore took any table name from a checkpoint](checkpoints/restore-takes-any-table-name.md)
- [After a roll-back and a power cut, `resume` refused the job's own rows](checkpoints/roll-back-forgotten-in-power-cut.md)
- [An export on S3 could not be opened if one part took over 30 s](checkpoints/slow-s3-transfers-fail.md)
- [A stalled checkpoint succeeded, and published a manifest without its files](checkpoints/stalled-checkpoint-publishes-without-files.md)
- [A restore that said only "timed out" could still replace the table](checkpoints/timed-out-restore-replaces-the-table.md)
- [An unreadable manifest passed for none](checkpoints/unreadable-manifest-passed-for-none.md)

### Exports, imports and readers

- [`read_rows` of a narrow table never answered](checkpoints/read-rows-of-a-narrow-table.md)
- [An experiment could publish at production's URL](checkpoints/experiment-publishes-at-productions-url.md)
- [A reader that was cut off from its store was not stale](checkpoints/cut-off-reader-is-not-stale.md)
- [A traced scorer kept the example's rows](torch/traced-scorer-kept-the-examples-rows.md)
- [A scorer followed a version with another number of buckets, pooling or padding](torch/scorer-took-other-buckets.md)
- [A scorer of a TorchRec model got its columns in another order](torch/scorer-had-another-order-of-columns.md)
- [A scorer of a TorchRec model dropped the weights of ids](torch/scorer-dropped-the-weights-of-ids.md)
- [A scorer could not run a model that reads a small table's weight](torch/scorer-could-not-read-a-small-weight.md)
- [An exported bag pooled ids beyond its last offset](torch/exported-bag-pooled-beyond-its-last-offset.md)
- [An export with one example tensor for all features read only one](torch/export-read-one-of-its-inputs.md)
- [A version took an earlier model's bound on ids](checkpoints/version-took-an-earlier-models-bound.md)
- [A pin that did not fit ended the scorer](checkpoints/unfit-pin-ended-the-scorer.md)
- [A padding id that was declared in an outage was forgotten](checkpoints/padding-declared-in-an-outage-was-forgotten.md)
- [Under torchft a version mixed two steps](checkpoints/version-under-torchft-mixed-two-steps.md)
- [`export` failed on TorchRec's features](torch/export-failed-on-jagged-features.md)
- [A scorer asked `embank serve` for more than an answer holds](checkpoints/scorer-asked-for-too-large-an-answer.md)
- [Readers gave an untrained row for an id that TorchRec trains as row 0](checkpoints/reader-ignored-num-embeddings.md)
- [An import finished without a rank's receipt](checkpoints/import-finishes-without-a-receipt.md)
- [An import joined a model's different tables](checkpoints/import-joins-a-models-shards.md)
- [An import ignored ids that were float32](checkpoints/import-ignores-float-ids.md)
- [An import skipped parts that were dangling links](checkpoints/import-skips-dangling-links.md)
- [An import read a file that was longer than its header says](checkpoints/import-of-a-file-that-is-too-long.md)
- [An import took the older of two exports in a folder](checkpoints/two-exports-in-one-folder.md)
- [An import missed gaps in the parts' numbers](checkpoints/import-misses-a-gap.md)
- [An import passed over parts in subfolders or with other endings](checkpoints/import-passes-over-parts.md)
- [`export --follow` in a long outage deadlocked the surviving server](checkpoints/export-in-an-outage-wedges-the-survivor.md)
- [A follower that was started during an outage exited](checkpoints/follower-exits-in-an-outage.md)
- [A follower exited when its folder was away for a few seconds](checkpoints/follower-exits-when-its-folder-is-away.md)
- [A follower waited for ever once its cluster had been replaced](checkpoints/follower-waits-for-a-replaced-cluster.md)
- [A follower that began at a cursor did not start again](checkpoints/follower-with-a-cursor-never-restarts.md)
- [A reader hung in a process that was forked while another thread used it](checkpoints/forked-reader-hangs.md)
- [An import kept the other tables from being saved](checkpoints/import-kept-others-from-being-saved.md)
- [An import took another tensor if `weights` was float64](checkpoints/import-takes-another-tensor.md)
- [An `int8` export served a row of tiny weights as zeros](checkpoints/int8-export-zeroed-tiny-rows.md)
- [A follower that was killed in its first export never started again](checkpoints/killed-follower-never-starts-again.md)
- [A reader died of SIGBUS when its export was deleted on a network file system](checkpoints/reader-dies-when-files-vanish.md)
- [One error from S3 made the exporter delete a delta that it had published](checkpoints/s3-retry-deletes-a-published-delta.md)
- [A reader served a random row for `padding_idx`](checkpoints/reader-serves-the-padding.md)
- [A table that was frozen at first never told its padding](checkpoints/thawed-table-has-no-padding.md)
- [A padded model could not start without etcd](checkpoints/padded-model-needs-etcd.md)
- [An exporter's own padding hid a row that another job trains](checkpoints/exporters-padding-hides-a-row.md)
- [A reader that had gone back for a peer refused sound numbers](checkpoints/reader-that-went-back-refuses-numbers.md)
- [A reader that was behind said that the newest version was gone](checkpoints/late-reader-says-a-time-is-gone.md)
- [An import took parts named by hexadecimal offsets in the wrong order](checkpoints/import-misorders-hexadecimal-offsets.md)
- [Five gaps in the fixes of parts, roundings, prunes and numbers](checkpoints/gaps-in-fixes-of-names-and-notes.md)
- [A save did not resume after a second rounding](checkpoints/second-rounding-refuses-a-save.md)
- [An import missed a later count in its parts' names](checkpoints/import-misses-a-later-count.md)
- [An import missed a later count if a part was missing from it](checkpoints/import-misses-a-count-with-a-gap.md)
- [An import passed a gap in the places of its parts' rows](checkpoints/import-passed-a-gap-in-places.md)
- [An import takes a total of rows for a count of parts](checkpoints/total-of-rows-passes-for-parts.md)
- [A reader misses a roll-back on another cluster](checkpoints/reader-misses-a-roll-back-elsewhere.md)
- [Another user could not prune what the servers wrote](checkpoints/servers-folder-cannot-be-pruned.md)
- [A reader waited for a store that took no writes](checkpoints/readers-hold-stalls-it.md)
- [A first version was never stale](checkpoints/first-version-is-never-stale.md)
- [A prune took the rows of the save that a job had gone back to](checkpoints/prune-takes-the-save-gone-back-to.md)
- [A restarted reader took an old number for a new version](checkpoints/restarted-reader-takes-an-old-number.md)
- [A restore that rounded the rows kept their moment](checkpoints/rounded-restore-keeps-the-moment.md)
- [An import guessed the order of parts without ids](checkpoints/import-guesses-the-order.md)
- [An import refused parts named by UUIDs of version 7](checkpoints/import-refuses-uuids-by-time.md)
- [A restore that just fitted filled the disk, and ended another table's job](checkpoints/restore-fills-the-disk.md)
- [Roll-backs of different tables failed each other](checkpoints/roll-backs-fail-each-other.md)
- [Two reports misled, and killed writers' drafts stayed](checkpoints/misleading-reports-and-drafts.md)
- [A checkpoint hung on a store whose listings lack new files](checkpoints/lock-has-no-deadline.md)
- [The next save's prune took the files that an evaluator was reading](checkpoints/prune-overtakes-a-reader.md)
- [`accept-loss` could not be repeated after it had ended half-way](checkpoints/accept-loss-cannot-be-repeated.md)
- [Root's first checkpoint failed on servers of another user](checkpoints/invitation-shuts-the-servers-out.md)
- [Readers served old rows in silence after their writer died](checkpoints/readers-hide-stale-rows.md)
- [A scorer got the rows of another version of the same number](checkpoints/numbers-begin-again.md)
- [A restarted publisher used an emptied URL's numbers again](checkpoints/restarted-publisher-reuses-a-number.md)
- [Another path to an emptied folder used its numbers again](checkpoints/another-path-reuses-a-number.md)
- [A reader of an export or a save served a row for `padding_idx`](checkpoints/reader-of-an-export-serves-the-padding.md)
- [A reader with no token answered every user of its machine](checkpoints/reader-answers-other-users.md)
- [An import took counts for hashes, and missed a gap](checkpoints/import-takes-counts-for-hashes.md)
- [A paused publisher mixed two steps in one version](checkpoints/paused-publisher-mixes-two-steps.md)
- [A version lacked the other ranks' dense weights](checkpoints/version-lacks-other-ranks-weights.md)
- [A version carried another job's step](checkpoints/version-has-another-jobs-step.md)
- [A version counted only one table's steps](checkpoints/version-counts-one-tables-steps.md)
- [A reader stayed on an old export beside new versions](checkpoints/reader-stays-on-an-export.md)
- [A lost manifest gave one number to two versions](checkpoints/one-number-for-two-versions.md)
- [A background version ended a job that had no coordinator](checkpoints/background-version-needs-a-coordinator.md)
- [A slow store changed a job's trained rows](checkpoints/skipped-version-skips-its-drain.md)
- [Versions of a shrunk table stayed large](checkpoints/version-of-a-shrunk-table.md)
- [A full volume stopped versions for good](checkpoints/full-volume-stops-versions.md)
- [The guide's way to erase a row left it at the URL](checkpoints/full-version-does-not-erase.md)
- [A server's failover made readers load everything again](checkpoints/failover-reloads-readers.md)
- [A new table took readers down](checkpoints/new-table-takes-readers-down.md)
- [A stuck reader gave up its sound version](checkpoints/stuck-reader-gives-up-its-version.md)
- [A damaged file kept a reader from starting](checkpoints/damaged-file-stops-a-readers-start.md)
- [A slow reader took its set down](checkpoints/slow-reader-takes-its-set-down.md)
- [A set stuck when numbers began again](checkpoints/set-sticks-when-numbers-begin-again.md)
- [A reader far behind gave `NOT_FOUND`](checkpoints/reader-far-behind-gives-not-found.md)
- [One scorer's timeouts failed another's lookups](checkpoints/one-scorers-timeouts-fail-others.md)
- [A slow store held training up](checkpoints/slow-store-holds-training-up.md)
- [One false empty listing made a prune remove all old rows](checkpoints/empty-listing-prunes-all-rows.md)
- [The index of an export with state had no checksum](checkpoints/parts-index-has-no-checksum.md)
- [An import kept a dead rank's values](checkpoints/import-keeps-a-dead-ranks-values.md)

### Pruning

- [A prune kept a failed save, and deleted that job's finished one](checkpoints/prune-keeps-a-failed-save.md)
- [A prune deleted another namespace's only save](checkpoints/prune-takes-another-namespaces-save.md)
- [A timer pruned the rows of a save that then succeeded](checkpoints/timer-prunes-a-save-under-way.md)
- [Backups pruned the rows of a framework's latest save](checkpoints/backups-prune-a-frameworks-save.md)
- [`keep` pruned an older good save, and kept those that a roll-back had undone](checkpoints/keep-prefers-undone-saves.md)
- [A whole restore from the wrong URL left no hold on the last good checkpoint](checkpoints/restore-from-the-wrong-url-leaves-no-hold.md)
- [A hold's age came from two clocks](checkpoints/hold-ages-by-two-clocks.md)
- [A hold expired while its table was still closed](checkpoints/hold-expires-beside-a-closed-table.md)
- [Release 0.2 pruned for the sake of a partial checkpoint](checkpoints/old-prune-and-partial-manifests.md)
- [A slow prune took the checkpoint that was being restored](checkpoints/prune-overtakes-a-restore.md)
- [Holds went by the latest manifest alone](checkpoints/holds-go-by-one-manifest.md)
- [The checkpoint before a day's second drop was pruned](checkpoints/second-drop-of-a-day.md)
- [A gateway's 404 let a dropped table's checkpoint be pruned](checkpoints/gateways-404-skipped-a-hold.md)
- [The checkpoint before a second drop and import was pruned](checkpoints/drop-before-an-import-was-pruned.md)
- [Imports and restores in turn held every checkpoint](checkpoints/import-and-restore-held-every-checkpoint.md)
- [A trainer's own tables passed for a restore](checkpoints/new-tables-passed-for-a-restore.md)
- [A failed restore's hold made a later import pass for a restore](checkpoints/old-hold-passes-for-a-restore.md)
- [`--keep` deleted the sound checkpoints and kept those built on a damaged file](checkpoints/prune-keeps-damaged-checkpoints.md)
- [A job's save let the last checkpoint before a loss be pruned](checkpoints/save-hid-a-loss-from-the-prune.md)
- [A timer never pruned a disk that its checkpoints had filled](checkpoints/timer-never-pruned-a-full-disk.md)
- [A restore that failed destroyed the live table](checkpoints/failed-restore-destroyed-the-table.md)
- [Restoring one table made the restore of all fail](checkpoints/one-restore-failed-a-larger-one.md)
- [A restore under another name filled the servers](checkpoints/restore-under-a-new-name-filled-the-servers.md)
- [A second restore made a shard's rows expire](checkpoints/second-restore-aged-rows.md)
- [A roll-back was refused during a compaction](checkpoints/roll-back-refused-during-a-compaction.md)
- [Ranks that restored everything at once failed](checkpoints/ranks-that-restored-everything-failed.md)
- [A roll-back was refused under half the memory budget](checkpoints/roll-back-refused-under-half-the-budget.md)
- [A refused restore ended an import](checkpoints/refused-restore-ended-an-import.md)
- [A trainer created a table that was being restored](checkpoints/trainer-created-a-table-that-was-being-restored.md)
- [A `convert` cancelled a restore, or checked none of its rows](checkpoints/convert-beside-a-restore.md)
- [`Rows` refused a table whose restore they had waited for](checkpoints/rows-refused-a-restored-table.md)
- [A roll-back of all rows expired recent cursors](checkpoints/roll-back-expired-cursors.md)
- [A restore of the cluster kept jobs on other tables from skipping ahead](checkpoints/whole-restore-forked-spared-tables.md)
- [A timer pruned the tables that were to be restored next](checkpoints/timer-pruned-between-two-restores.md)
- [Checkpoints on a timer pruned the one that was being restored](checkpoints/timer-pruned-what-was-being-restored.md)
- [One run of a timer just before a restore pruned what it was to bring back](checkpoints/timer-prunes-just-before-a-restore.md)
- [A new primary said that blocks of a restore were loaded, and never logged them](checkpoints/unproven-primary-skipped-loads.md)
- [An import missed that its first parts were absent](checkpoints/import-misses-first-parts.md)
- [An import refused a whole folder of parts named by UUIDs](checkpoints/import-refuses-uuids.md)
- [A failover failed a free-running worker's waiting `publish`](checkpoints/failover-fails-a-waiting-publish.md)
- [A small live table let a restore that was too large pass the check of room](checkpoints/small-table-hides-a-large-twin.md)

## Testing

### Tests and checkers that were wrong

- [The audit blamed a job that was told of a full disk 5 ms after it](testing/audit-blames-a-loss-told-after-the-spell.md)
- [`make chaos` refuted promise 5 when a trainer started late](testing/audit-blames-a-step-that-was-not-whole.md)
- [`make chaos` refuted promise 9, with no wrong row](testing/audit-finds-calls-late.md)
- [The audit refuted promise 7 for a round that a death had cut short](testing/audit-convicts-a-round-cut-short.md)
- [The audit found no lost shard after it had lost one](testing/audit-finds-no-lost-shard.md)
- [The audit missed three planted bugs](testing/audit-missed-planted-bugs.md)
- [`make fuzz-row_file` stopped at its first input](testing/row-file-fuzzer-never-ran.md)
- [A test's rank could abort as it exited](testing/test-ranks-aborted-at-exit.md)
- [A test crashed its own lighthouse](testing/test-crashed-its-lighthouse.md)
- [TorchRec's test failed by rounding](testing/torchrec-test-met-a-relus-corner.md)
- [A test of held room imported too early](testing/test-imported-before-the-disk-was-seen-free.md)
- [A planted bug of leases was caught only by luck](testing/planted-lease-bug-was-caught-by-luck.md)
- [The simulator's checker did not allow for the loss of a shard's only whole copy](testing/simulator-missed-a-stated-limit.md)
- [The simulator's checker did not allow for a kept log that gave way to writes](testing/simulator-missed-a-log-that-gave-way.md)
- [A test timed out in plain PyTorch on busy cores](testing/pytorchs-threads-spun-on-busy-cores.md)
- [A test of `salvage` met a flush that was half done](testing/salvage-test-met-a-half-done-flush.md)
- [A test's sound caller was in line when the line jammed](testing/sound-frame-was-in-a-jammed-line.md)
- [A test of expiry met one lost row too few](testing/too-few-seeds-lost-a-row.md)
- [Two ranks loaded at once, and one got a false `UpdatesLost`](testing/two-ranks-loaded-at-once.md)

## TorchRec's checkpoints

- [A script that sorts its state dict by `ShardedTensor` could not load its checkpoints](torch/moved-table-sorted-with-the-dense-weights.md)
- [A kill between `rows.save` and the script's own save left no checkpoint](torch/kill-between-torchrecs-two-saves.md)
- [An export lacked the rows' optimizer state under a wrapped optimizer](torch/export-under-a-wrapper-lacked-the-state.md)
- [A script with a warm-up could not resume](torch/resume-under-a-warm-up-was-refused.md)
- [On two hosts, a loop with `embank.torch.prefetch(loader, rows)` does not repeat the job that saved and went on](torch/resume-with-prefetch-gives-other-bits.md)
- [A restart forgot that an import had changed the outputs' order](torch/order-guard-is-lost-by-a-save.md)
- [`rows.restore` counted `steps_ahead` from another save than the script's checkpoint](torch/skip-ahead-counts-from-the-wrong-save.md)
- [A critic's `zero_grad` cost the rows their first gradient](torch/critics-clearing-drops-the-first-gradient.md)
- [An old job took the folder back by saving amid its successor's first save](torch/old-job-saves-amid-its-successors-save.md)
- [A woken job replaced the saves of a successor that had its name](torch/woken-job-of-the-same-name.md)
- [A woken job replaced a restart's first save](torch/woken-job-passed-a-restarts-first-save.md)
- [`del weight.grad` raised](torch/deleting-a-gradient-raised.md)
- [A model that 0.3 had pickled could not step](torch/released-pickle-could-not-step.md)
- [An earlier run's rows got past the refusal](torch/earlier-rows-got-past-the-refusal.md)
- [A job that had gained a table could not restart](torch/job-that-gained-a-table-was-refused.md)
- [One rank's load left the others refused](torch/one-ranks-load-left-the-others-refused.md)
- [A host that regrouped was refused by its own save](torch/regrouped-host-met-its-own-save.md)
- [A joining replica's first save was refused](torch/joining-replica-was-refused.md)
- [A woken host passed a successor with a lower term](torch/successor-with-a-lower-term.md)
- [A colleague's save under the next job's name shuts a host out](torch/colleague-in-the-next-job.md)
- [Skipping ahead replayed a batch of another rank](torch/another-ranks-batch-was-replayed.md)
- [An experiment's note made a roll-back wipe another job's table](torch/another-clusters-note-claimed-a-table.md)
- [An experiment on another cluster made production skip batches](torch/another-clusters-steps-were-skipped.md)
- [A restart that stalled before its first save shut out its successor](torch/stalled-restart-took-the-folder.md)
- [A woken job with frozen tables replaced its successor's save](torch/woken-job-on-frozen-tables.md)
- [A woken job that had never resumed or saved replaced its successor's save](torch/woken-job-that-never-resumed.md)
- [A woken host's higher term passed for a later one](torch/higher-term-passed-for-a-later-one.md)
- [A newcomer's save was refused in a term that an earlier run had had](torch/newcomer-in-an-earlier-runs-term.md)
- [A job that resumed amid its own background save could not save again](torch/resume-amid-its-own-save.md)
- [`Saved.pop` hid a value that had no rank to go to](torch/pop-hid-a-ranks-value.md)
- [A reader took a save that the job had gone behind](torch/reader-took-an-abandoned-save.md)
- [A new program trained on an earlier run's rows](torch/new-model-trained-an-earlier-runs-rows.md)
- [Another table's shorter `ttl` ended the wait for a kept gradient](retention/shorter-ttl-ends-another-wait.md)
- [A save hides its failed drain](torch/save-hides-its-failed-drain.md)
