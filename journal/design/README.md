# Design decisions

Each entry has a problem, the options tried with their figures, and what went wrong.

## The idea: a cache on every host

- [leases](leases.md): the quality gate on real servers, the first default slack, and a wire that cost more than the leases.
- [passing-the-gate](passing-the-gate.md): three causes of loss and their cures, fewer urgent rows, and three ways to fewer bytes that did not pay.
- [planned-host](planned-host.md): a group that orders calls, partitions that plan each step, and what was left out of the first design.
- [shorter-rounds](shorter-rounds.md): where a round's time went, and forecasts, by which only rows in two consecutive steps are peeked at.
- [arenas](arenas.md): rows and gradients pass without a copy in the agent, batches are joined ahead, and bulk work gives way.
- [trainers-path](trainers-path.md): packs, lent buffers and one backward pass, so that a trainer's thread copies no row and does nothing in Python for a table.
- [lanes](lanes.md): one index and a few passes for all shards and tables, rows prepared ahead, and how long bulk work gives way.
- [host-step-measured](host-step-measured.md): rounds and the planned host against the design before them, and the aims that they missed.
- [local-steps](local-steps.md): running the real optimizer in the cache, and copies that follow their row's budget.
- [cache-policy](cache-policy.md): which rows the cache keeps.
- [max-age](max-age.md): how long a gradient may wait.
- [compact-wire](compact-wire.md): half of `int8`'s bytes, and the rows whose gradients must not be skipped.
- [predicted-rows](predicted-rows.md): an account of every byte, and the codec that replaced the rotation because gradients are not noise.
- [faster-codec](faster-codec.md): why the codec now takes 32 rows at a time through stages, and what that saved a server.
- [rows-in-vectors](rows-in-vectors.md): the codec in AVX-512 and a round in columns, what each gains, and why the first versions gained nothing.
- [a-servers-cpu](a-servers-cpu.md): one answer of hot rows for all hosts, even turns and what they cost, the codec in AVX2, and how far each stage is from its floor.
- [compact-suspected](compact-suspected.md): two bad runs on that wire, and why timing is the likelier cause.
- [short-ids](short-ids.md): why a connection, and not a shard, remembers the ids that it has seen.
- [flat-wire](flat-wire.md): one frame and one reply for each server, blocks that mix tables, clocks by exception, and an objection that needs no entry in the log.

## Keeping the rows

- [storage](storage.md): the index and rows in memory, the log and segments on disk.
- [extents](extents.md): saving only the rows that changed, what that costs in writes, and why no library does it for us.
- [tier](tier.md): rows that stay in their extents when memory is full, and one walk that survives their moves.
- [third-holder](third-holder.md): surviving any two machines, with a third holder that joins only once it has the rows, and may keep only files.
- [longer-log](longer-log.md): fewer writes for a longer log, and the four things that shorten it again.
- [int16-rows](int16-rows.md): rows of 16-bit integers, and a gate on old rows.
- [retention](retention.md): admission, expiry and eviction with no byte added to a row, and why the primary decides them all.
- [rebuild](rebuild.md): a copy that gives way to training and replays as it arrives, and why extents are not sent.
- [replication](replication.md): why two copies and a coordinator, and what the simulator found.
- [control-plane](control-plane.md): where the map lives, and how long a failover takes.
- [failure-detection](failure-detection.md): a crash, a hang and a bad link told apart, and what "healthy" means.
- [restarts-copy-no-rows](restarts-copy-no-rows.md): waiting for a server that restarts, the pace of a last copy, and the bound on an archive's log.
- [interrupted-copies](interrupted-copies.md): going on with a copy whose receiver was paused or cut off, and moves that make way for a rebuild.
- [half-failures](half-failures.md): a bad sector, a slow disk, a partition under a large push, and why the tests had missed them.
- [slow-servers](slow-servers.md): one rule for a bad disk, link or processor, and how `top` finds a slow loader.
- [revocations-in-backups](revocations-in-backups.md): why a checkpoint carries the revoked tokens.
- [no-copy-is-spent](no-copy-is-spent.md): only a failure or an operator takes a copy away, and what that costs a cluster with a slow or a full disk.
- [map-changes](map-changes.md): hundreds of new tables, the size of a stored change, and an idle coordinator.
- [server](server.md): the server's threads, and what a row and a frame cost it.
- [checkpoints](checkpoints.md): exact while training runs, and loadable at any size.
- [lost-map](lost-map.md): when the map's store is empty or restored from a backup; one writer for a checkpoint URL.
- [no-room](no-room.md): copies that fit on no server, how many shards to have, and forgetting a machine.
- [nothing-goes-before-its-replacement](nothing-goes-before-its-replacement.md): old copies on a full disk, early tombstones, and one log reader for a restart and a salvage.
- [memory-budget](memory-budget.md): the ways in which a request could exhaust a server, and sums that stopped growing.
- [many-writers](many-writers.md): a hundred tables and thousands of workers on one shard, and which shard has a row.
- [shard-hot-path](shard-hot-path.md): what a row costs a server, and why prefetching it made the processor wait.
- [flat-shard](flat-shard.md): one pass over all tables, each stage beside its limit, and the fixed cost that is left.
- [rounds-on-the-server](rounds-on-the-server.md): where parts wait, when hosts may be blamed, what a checkpoint needs for the same bits, and what a round costs.

## Rules in place of guesses

- [watermarks](watermarks.md): rows age against a watermark.
- [a-lookup-dates-its-gradient](a-lookup-dates-its-gradient.md): expiry waits from a lookup to its step, and follows no tensor's life.
- [only-what-has-happened-ages-a-row](only-what-has-happened-ages-a-row.md): void and refused steps, rows from before a restore, and waits that outlast a failover.
- [eviction-counts-training](eviction-counts-training.md): rows are ranked by training and not by seconds, and every eviction is announced.
- [generations](generations.md): one generation fences a table's writers.
- [hosts-dates-and-generations](hosts-dates-and-generations.md): how a host dates its updates, and takes a generation.
- [moments-and-repeatable-restores](moments-and-repeatable-restores.md): moments, and a restore that every rank may call.
- [a-location-has-one-namespace](a-location-has-one-namespace.md): manifests record their namespace, and what old ones can prove.
- [listings-that-race](listings-that-race.md): a listing keeps a file that has gone.
- [restore-by-twin](restore-by-twin.md): a restore changes everything or nothing, at the cost of a second copy.
- [roll-back-in-place](roll-back-in-place.md): a restore that needs no second copy, and is one more delta for serving.
- [moving-in-and-out](moving-in-and-out.md): imports and exports with optimizer state, by all ranks at once.
- [imports-read-a-list](imports-read-a-list.md): why an import no longer judges files by their names.
- [one-entry-a-round](one-entry-a-round.md): large steps in several pushes and fragments, in place of equal shares, and how long a large round takes.
- [whole-rows](whole-rows.md): a lone writer pushes its rows as they are.
- [vouching](vouching.md): a shard says when it cannot vouch for a position.
- [only-init-creates-a-cluster](only-init-creates-a-cluster.md): only `embank init` creates a cluster.
- [dialling-servers](dialling-servers.md): a server is ready only once it has been dialled.
- [real-weights](real-weights.md): a table's parameter is its weight, and its `.grad` is its gradient.
- [rows-that-python-keeps](rows-that-python-keeps.md): rows that are fetched ahead obey the read delay, and their age changes no bit.
- [uses-of-a-table](uses-of-a-table.md): saves and versions describe how each table is used, and every loader compares that.
- [layers-of-embank-torch](layers-of-embank-torch.md): the order of the layer's packages, stable names for pickles, one file of patches, the four checks of the call stack that remain, and what a smaller layer would cost.
- [state-dicts-and-moments](state-dicts-and-moments.md): a state dict holds the weight, and a copy names a moment.
- [what-a-resume-may-change](what-a-resume-may-change.md): what a resume may change, and what it must tell.
- [what-a-model-says-about-its-tables](what-a-model-says-about-its-tables.md): following or refusing what a model says about its tables.
- [torchrec](torchrec.md): a sharder inside a TorchRec job, moving in and out, and TorchRec as a rival.

## Using it and running it

- [pytorch](pytorch.md): making a remote table behave like a parameter.
- [what-the-trainer-still-pays](what-the-trainer-still-pays.md): where a lone trainer's time goes, seven small gains, and why the marks are still missed.
- [packed-layer](packed-layer.md): one native call for each stage of a PyTorch step, gradients that stay in the cache's memory, and the GPU's kernels.
- [trainers-thread](trainers-thread.md): cheaper indices and uploads for a GPU, buffers over 256 MiB, and why separate modules still cost Python.
- [stacked-modules](stacked-modules.md): one pack and one gradient for separate modules of a width, the floor under them, and the line `sequences`.
- [pytorch-step](pytorch-step.md): what embank adds to a PyTorch step, why the garbage collector was most of it, and the copies to a GPU.
- [first-run-on-a-gpu](first-run-on-a-gpu.md): what passed there, two tests that were wrong, and what is still untested.
- [silent-errors-pytorch](silent-errors-pytorch.md): loading without rows, gradients that outlived their model, and races on a GPU.
- [converted-weight](converted-weight.md): why penalties, clipping and writes missed the rows in silence, and how a stand-in passes them on or raises.
- [weight-decay](weight-decay.md): decay of the rows in use, who counts a lease's steps, FTRL, why public trainers ended apart from their originals, and stepping all rows.
- [cleared-gradients](cleared-gradients.md): why a loop that clears only its dense gradients is refused, and not interpreted.
- [evaluation-on-several-hosts](evaluation-on-several-hosts.md): three fixes that failed, and why it is a limit of the design.
- [one-gate-for-saves](one-gate-for-saves.md): every save or copy asks the shards whether its job's hosts still hold gradients.
- [state-dicts-amid-rounds](state-dicts-amid-rounds.md): a table whose job has undrained steps is at no moment, so its state dict loads only with a checkpoint of that step.
- [a-load-ends-in-a-new-generation](a-load-ends-in-a-new-generation.md): why a first step amid a load counted on only some shards.
- [read-only-gradients](read-only-gradients.md): why every step clears its gradients, and why a second optimizer says what to do with the rows' state.
- [evaluation-on-several-hosts](evaluation-on-several-hosts.md): three fixes that failed, and the one that is left.
- [refetching-after-a-drain](refetching-after-a-drain.md): a fix that failed, and why the burst stays.
- [probing-with-full-packets](probing-with-full-packets.md): a check for a wrong MTU that blamed full links too, and the small packets that replaced it.
- [trial-for-new-readers](trial-for-new-readers.md): how a new reader shows that it is quick, behind a crowd of slow ones.
- [who-owns-a-folder-of-saves](who-owns-a-folder-of-saves.md): attempts and colleagues, and why no lease. Replaced by the next.
- [order-of-saves](order-of-saves.md): saves are ordered by epoch and step, and nobody owns a folder.
- [intent-before-the-act](intent-before-the-act.md): a successor announces its first step, and a moved job its epoch, before they act.
- [positions](positions.md): pushes carry the position, and a restart shuts out the old run.
- [prefetch-after-an-early-stop](prefetch-after-an-early-stop.md): a fix that was undone, and when not to read ahead.
- [prefetch-is-told](prefetch-is-told.md): `after_stop`, copied batches and the saved position, with their costs.
- [tentative-steps](tentative-steps.md): how `in_backward` keeps its overlap although no row changes before `step()`.
- [skipping-a-batch-under-in-backward](skipping-a-batch-under-in-backward.md): why nothing can raise before the push.
- [a-cut-off-host-under-torchft](a-cut-off-host-under-torchft.md): why it still holds up its only peer.
- [two-bugs-of-jobs-left-open](two-bugs-of-jobs-left-open.md): a decay that counts twice, and a failover that forgets a dead host.
- [best-model](best-model.md): a small table's rows in the state dict, and a push that overwrites them.
- [declared-jobs](declared-jobs.md): counting steps in place of guessing them, why the tests missed four silent errors, and the same bits after a resume.
- [ending-a-job](ending-a-job.md): who decides how long a leaving trainer waits, updates that were never stepped, and what `bytes` counts.
- [convert](convert.md): moving a model's tables in one line, and finding its ids in a batch.
- [defaults](defaults.md): first values and a rate that train, one local cluster for a job, and clients that nobody closes.
- [readers-that-stay-up](readers-that-stay-up.md): how a set of readers agrees on a version.
- [contradictions](contradictions.md): how sixteen conflicts between documents were settled.
- [names-and-age-of-versions](names-and-age-of-versions.md): numbers that begin again, and writers that fall silent.
- [daily-training](daily-training.md): the place in the data, a reader for any number of ranks, scoring with the same class, and pins.
- [versions](versions.md): serving a model that no one machine holds, at one step.
- [deltas](deltas.md): changed rows for serving, finding them without a sweep, the follower that a new server killed, and why a delta does not rest.
- [security](security.md): TLS, tokens and strangers.
- [teams](teams.md): namespaces, signed tokens, secrets that change, and forks.
- [protobuf](protobuf.md): a format that can gain a field, and what an older process must not ignore.
- [operations](operations.md): workers' metrics, manifests, the build, and following the runbook.
- [release](release.md): a wheel for old Linuxes, a site with no second list of pages, and the first run of the image and the unit.
- [release-checks](release-checks.md): upgrading a running cluster of 0.4, its programs, the wheel, ARM, the oldest PyTorch and the wait for a GPU.

## The evidence

- [bug-round-after-0-5](bug-round-after-0-5.md): what eight testers found, which checks changed, and what did not run.
- [three-small-defects](three-small-defects.md): drains of unequal length, a timeout that blamed the shards, reads that piled up, and a test that took "busy" for "full".
- [restored-checks](restored-checks.md): the checks that the rewrite for rounds had weakened, and the one defect that they found.
- [benchmark](benchmark.md): how to count, and what fooled us.
- [scoreboard](scoreboard.md): speed beside loss, labels that catch a cheat, and a fair peer.
- [benchmarks-at-the-users-shape](benchmarks-at-the-users-shape.md): many shards, tables and hosts, a GPU's pace, and where the scoreboard's steps go.
- [all-to-all](all-to-all.md): the rival that users would really pick, and what became of each old benchmark command.
- [baseline](baseline.md): the first whole run, which later speed is held against.
- [scale](scale.md): a thousand processes, why frames bound version 0.1 there, why the first rounds were slower than what they replaced, and what a step waits for now.
- [audit](audit.md): refuting the promises from outside, and what that found.
- [simulating-jobs](simulating-jobs.md): whole jobs under a seeded scheduler, compared bit by bit with a calm run, and the bugs that this found.
- [quality-after-the-fixes](quality-after-the-fixes.md): the lines of the quality gate and the digests that were repeated after the bugs below were fixed.
- [speed-after-the-fixes](speed-after-the-fixes.md): what those fixes cost in speed.
- [speed-of-the-flat-step](speed-of-the-flat-step.md): the flat step and the trainer's path against `ab2880d4`, mark by mark.
- [following-the-bottleneck](following-the-bottleneck.md): every byte of a step, what untouched memory costs, small gains and dead ends, and why some digests differ from `ab2880d4`.
- [sockets-left-unwatched](sockets-left-unwatched.md): a server that did not listen while a shard computed, the profile of `many-tables`, a rank's step in microseconds, and a cut that a reply hid.
- [speed-of-the-new-rules](speed-of-the-new-rules.md): what watermarks, generations and the new PyTorch layer cost in speed.
- [young-storm](young-storm.md): why the hot-row storm misses its mark in the first 600 steps.
- [twin-test](twin-test.md): random jobs beside plain PyTorch, what they found, and what they catch.
- [simulating-the-rules](simulating-the-rules.md): checking expiry, loads and outside writes in the simulator.
- [last-seeds-and-fuzzing](last-seeds-and-fuzzing.md): a cheaper simulator, and what it and the fuzzers found in the final code.
- [tests-changed-with-the-new-rules](tests-changed-with-the-new-rules.md): a second reading of the tests that were rewritten or deleted.
- [last-second-reading](last-second-reading.md): two losses in prunes beside partial checkpoints, and three checks that came back.
- [second-reading-of-the-last-fixes](second-reading-of-the-last-fixes.md): a replay under a late stride, a prune without its notice, and which checks became looser.
- [tests-changed-with-the-flat-step](tests-changed-with-the-flat-step.md): the same for the new wire, lanes and PyTorch path.
- [tests-changed-in-the-bug-round](tests-changed-in-the-bug-round.md): the same for the first fixes after 0.3, and what was made strict again.
- [second-reading-of-0.4](second-reading-of-0.4.md): the same for the later fixes, and for older loosenings.
- [scenarios-and-the-sweep](scenarios-and-the-sweep.md): checking the PyTorch layer against PyTorch itself.
- [old-data-fixtures](old-data-fixtures.md): pinning what earlier releases stored.
- [quick-test-run](quick-test-run.md): from 50 minutes to 11, with every check kept.
- [a-red-run-means-a-bug](a-red-run-means-a-bug.md): stages in turn, timed tests, and the evidence of a failure.
- [tidying-the-house](tidying-the-house.md): the server as a driver, circles of imports, shared durations, and how little dead code there was.
- [a-newcomers-walk](a-newcomers-walk.md): the manual followed without the source, what held, and what misled.
- [a-second-newcomer](a-second-newcomer.md): three tasks from the manual alone, their wrong turns, and the cut to 32,000 words.
- [a-third-newcomer](a-third-newcomer.md): the same tasks on separate servers with tokens, and a token that was silently overridden.
- [audit-runs](audit-runs.md): the audit's past runs, and their seeds.
- [final-campaigns](final-campaigns.md): the long runs of every checker on the last code, their cost, and each failure.
- [plain-use-of-0.3](plain-use-of-0.3.md): the twins, old programs, fresh installs and the new features together.
- [measuring-the-last-code](measuring-the-last-code.md): every run behind the page on performance.
- [final-measurements](final-measurements.md): the same for release 0.4, with the spoilt runs.
- [earlier-figures](earlier-figures.md): native workers, leases, saves and lost hosts, on earlier code.
- [performance-of-0.2](performance-of-0.2.md): every measurement of speed up to version 0.2.
- [changes-up-to-0.2](changes-up-to-0.2.md): every change up to version 0.2.
- [changes-in-0.3](changes-in-0.3.md): what 0.3 added, changed and fixed, in more detail than the changelog.
- [last-reading-of-scripts-and-tests](last-reading-of-scripts-and-tests.md): why 17 old scripts failed on 0.4, and whether its changed tests are as strict.

## The first design of a training step, which rounds and leases replaced

- [quality](quality.md): how stale a row may get before the model suffers, and how the rules were found.
- [steering](steering.md): what several caches cost on real data, and how the default of `max_cost` was chosen.
- [hot-rows](hot-rows.md): why shared caches cost 0.7% on the scoreboard's job, and two costs that the meter missed.
- [long-rounds-gate](long-rounds-gate.md): what windows cost in loss and bytes, how the rule for hot rows was tuned, and the traffic on which it fails.
- [feed](feed.md): shards announce the rows that have moved, against asking at every use.
- [client](client.md): one lock, one thread, one frame a step.
- [host-cache](host-cache.md): one cache for a host's trainers, joint steps, and partitions on threads.
- [cache-speed](cache-speed.md): making that cache faster, the aims that it still misses, and why.
- [worker-speed](worker-speed.md): what a step costs the worker.
- [joint-steps](joint-steps.md): who is waited for in a joint step, so that no rank can stall the others in silence.
- [changing-members](changing-members.md): a job that goes on when it loses a trainer host, under torchft or torchrun.
- [quick-drain](quick-drain.md): why drains took seconds, and one that waits for a single commit with the same bits.
- [background-saves](background-saves.md): the cut, saves without a lock in a folder or on S3, and what they cost a job.
- [loose-ends-of-saves](loose-ends-of-saves.md): calling off a late save, restoring from several checkpoints, and refusing a restore that cannot fit.
- [full-links](full-links.md): why capped links stood a third idle, and how late reads got ahead of cold rows.
- [pytorch-job](pytorch-job.md): the example under DDP on capped links, and the chain that bounds its step.
- [short-steps-at-scale](short-steps-at-scale.md): 500 workers with a step of 50 ms on real machines, the PyTorch job on 256 ranks, and lost machines.
- [where-the-time-goes](where-the-time-goes.md): 496 workers in windows on real machines, phase by phase, beside free rows and the hardware's limit.
- [whose-rows](whose-rows.md): what proves that a table or a checkpoint is a job's own to destroy.
- [placement-by-memory](placement-by-memory.md): spreading rebuilds, copies in proportion to memory, and dead servers that leave the map.
- [long-rounds-on-the-shard](long-rounds-on-the-shard.md): the election of hot rows, when a move counts, leases in windows, and what nominees cost.
- [long-rounds](long-rounds.md): how windows were fitted into the cache's entries and calendar, and what their design had missed.
- [hot-rows](hot-rows.md): the trainer's state machine for windows, what happens when a call fails in it, and what hot rows cost a step.
- [windows-in-pytorch](windows-in-pytorch.md): what the PyTorch layer supplies to windows, its all-reduce, a missed mark, and the gate with DeepFM.
- [long-rounds-under-faults](long-rounds-under-faults.md): the model, simulator and audit of windows, the faults that they found, and the planted bugs.
- [long-rounds-measured](long-rounds-measured.md): windows, cheaper rows and the scoreboard timed against 0.4.0, with each mark met or missed.
- [news-in-windows](news-in-windows.md): why lookups in windows waited for the open round, and the timer that renews their news.
- [attack-on-the-suspension](attack-on-the-suspension.md): what broke and what held when the suspension of the slack was tried on real processes, and where it fires for nothing.
- [lanes-in-windows](lanes-in-windows.md): where a host's CPU goes in windows, the changes that gained a little, and those that gained nothing.
- [earned-stride](earned-stride.md): how few hot rows suffice, two measures of the lag that sends a job out of windows, and the traffic that the chosen one misses.
- [tagged-visits](tagged-visits.md): why leases and late rows harm visits with long bags, the changes that did not cure it, and how a shard now suspends the slack.
- [last-runs-at-scale](last-runs-at-scale.md): the main job after step 2,048, 200 ids, 256 PyTorch ranks, and recorded calls while servers are destroyed.
- [windows-at-scale](windows-at-scale.md): the second run of 496 workers in windows, destroyed servers under a third holder, and 256 PyTorch ranks.
- [windows-by-default](windows-by-default.md): which jobs would enter windows unasked, and why none does yet.
