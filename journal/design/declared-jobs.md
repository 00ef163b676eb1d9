# Jobs are declared, and steps are counted

**The problem.** At `9f143e4` a cache had to work out who trains together and which step a gradient belongs to. `embank.torch` numbered steps by counting
collective operations, a thread watched that count every 25 ms, and hooks on every optimizer looked for steps that had been left out. [Each guess had been patched
once](joint-steps.md). A search still found four ways to lose exactness with no warning:

| What a user did | What happened | The wrong guess | Its test now |
|---|---|---|---|
| Gave DDP a process group of its own, and made the optimizer first | Rows ended 0.055 from PyTorch's, against 1e-7 | That all of DDP's groups can be found in the model | `ddp_in_a_new_group_made_last` in `tests/pytorch/uneven_job.py` |
| Registered a DDP hook that uses only subgroups | A host's steps were not joined. One run of seven lost 1.5% of log loss | That ranks which step together share a collective of all of them | `all_reduce_in_subgroups`, there too |
| Left `lr` out on one trainer, and gave the same value on another | Each joint step became two | That a rate and no rate are different steps | `tests/jobs/test_steps.py` |
| Started a lone Adam trainer after one was killed | It ended 0.4 from PyTorch's weights | That a writer which has not said goodbye still trains | `tests/jobs/test_failures.py` |

On the code of `9f143e4` the first two tests fail, with errors of 0.017 and 0.019.

## Why the tests missed them

- **We tested the guess on the cases that it was written for.** One case gave DDP a new group, and another made the optimizer before DDP. Both passed, and the
  defect needs both at once. No test had a communication hook, and the uneven ranks all used `find_unused_parameters`, which is itself a collective of all ranks.
- **The alarm shared the guess's blind spot.** The promise was "exact, or else counted", but `inexact_steps` counted only steps that had been numbered and then split.
  A step that got no number looked like free running, which was allowed. So the tests that asked for zero would have passed.
- **The tests of sharing and of dying trainers used SGD at a rate of 1,** so that a row's value counts its updates. Under SGD two steps equal one step on their sum.
  [The twin test](twin-test.md) had taught us that, but it had one process. The PyTorch tests that did use Adagrad always send a rate.

The cases of uneven ranks now run on one host and on two, and must all be exact: there is no "or else" left. The twin test has 1 to 8 hosts, all four optimizers and a failover.

## The choice

| Option | Outcome |
|---|---|
| Find more groups, as by hooking `new_group` | Reasoned about only. A hook that talks through anything but `torch.distributed` would still be missed in silence |
| Run a collective of our own in each step | Reasoned about only. It costs a round trip, and still needs every rank to call `step()` |
| **Declare the job once, and count calls of `step()`** | Chosen. A rank may no longer leave `step()` out. If it does, the others raise and name it |

The ranks gather where their caches are when the optimizer is made, so sharing needs nothing from the launcher. The watcher, its hooks and `loss=` are gone.

**Ranks that run out of data.** PyTorch's `Join` calls a hook once for each batch of the other ranks, and our first idea was one empty step in each call. That is
wrong whenever a batch does not end in a step. Tried in a scratch copy, it failed both with accumulation and with a `GradScaler` that skipped a step. The rank that has run out cannot know
which batches those are, but the job does: it accepts a step only when the previous one is complete. So a thread takes empty steps as fast as they are accepted, and all
ranks even out at the end, at a cost of two empty steps.

**`GradScaler`** calls an optimizer after an overflow only if that says that it unscales for itself. Ours says so, and takes an empty step. With `dense` it does not:
Lightning would then stop unscaling before it clips. The scaler then skips the step on all ranks, since DDP spreads an overflow through the anchors, and the counts stay equal.
We did not try to infer a skipped step from the next `zero_grad()`, because a rank that made no lookup would not see it.

**Ranks with tables of their own** were at first hosts of one job, and so got its lossy wire, though they share no row. A test showed an error of 1%. Each is now a job alone, and exact.

## The same bits after a resume

`tests/pytorch/test_repeatable.py` trains three ranks on two hosts with default settings, and compares all weights bit for bit. We broke it on purpose in three ways, and each was caught:

| Variant | What differed |
|---|---|
| Evaluation flushes, as it does on one host | All 8,008 weights, between a calm run and one whose ranks evaluate at random |
| `prefetch` announces batches in a job's first step too | 8,007 weights, between the job that saved and the one that resumed |
| `save` drains, but keeps its job | The same 8,007, with the same first values |

A batch that is read early is a step staler than one that is not, so *when* a batch is announced is part of the result. A job that resumes has yet to learn where a batch keeps its
ids, and the job that saved knows that. So `save` ends its job and declares the next, and `prefetch` announces nothing in a job's first step. We had also feared that a drain
would leave something in the cache that a new one lacks. The third variant shows no sign of that.

**DDP itself is not repeatable across a restart.** `examples/train.py` resumed to the same held-out loss on two ranks, but on three it gave 0.617312 against 0.617564. DDP reorders its
buckets after its first step, which changes the order of a sum over three or more ranks. With `find_unused_parameters=True` it does not, and both runs gave 0.6174698442581016.
