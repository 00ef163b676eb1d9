# Hot rows in the trainer

[Windows](../../docs/internals/windows.md) take the servers out of a step, but the youngest and busiest rows cannot bear their lag. So each trainer steps those itself, on the sum from
an all-reduce, and all trainers must enter and leave windows in the same step. This entry is about that side. [long-rounds](long-rounds.md) has the cache's.

## One state machine, driven from outside

Entering is a drain, a wait, and 2m empty steps with announcements between them. Leaving is m empty steps and a drain. Any of those calls can time out, and the simulator has to make the very same ones.
So `embank_cache::Windows` only names the next task, and changes its state when it is told that the task has succeeded. A driver that fails simply stops. `crates/cache/tests/cache/hot_rows.rs` fails every task once, and gets the same calls.

The client drives it in a wrapper around the job's `Session`. A job with no all-reduce or no stride gets no wrapper, so it runs the code that it ran before.

| Question | Choice | What was wrong with the other |
|---|---|---|
| When does a job change its path? | In `step()`, after the hand-over | In the next call, a rank that evaluates alone would wait for ranks that sit at a barrier |
| What if that fails? | The step succeeds, and the next call goes on. A loss is kept for the next call that reports losses | An error would make the caller hand the same gradients over again |
| When is the vote? | Before the hand-over, in the buffer that a step in windows sums anyway | After it, a lookup that resumes a failed vote would have to call the all-reduce |
| What counts as announced? | The rows that have gradients | By lookups, one rank's evaluation would take the whole job out of windows |
| What does the checksum cover? | Rates, ids and sums | The plan had the moves. But two hosts can read a hot row on either side of a flush, through nobody's fault |
| Does the buffer count each row's uses? | No. A row whose sum is zero takes no step | Only Adam would need that, and it stays out |
| Who owns the array that Python sums? | An object that the array keeps alive | A borrowed slice would dangle if a collective that has timed out still wrote to it, and two copies cost as much as the step |

Two mistakes of users are caught. The buffer has a 1 from each trainer, so an all-reduce that averages, or returns a new array, raises. And once a buffer has been given out, other trainers may
have stepped on it, so a repeated step must bring the same gradients.

The plan left a job unless every trainer had gradients for every trained table. That matters only if one of the table's hot rows has a sum, so only then does the job leave.

## What a step costs

`cargo bench -p embank-cache --bench hot_rows` has 64 floats, row-wise Adagrad, stride 4, and a batch of 16,384 distinct rows, of which 4,096 are hot. Every hot row has a sum in every step.
The variants ran side by side on a machine with twice as many threads as cores. Cells are microseconds a step, the middle one of three runs. The worst run of each took up to 2.2 times as long in all.

| At 16,384 hot rows | Patch the lookup | Fill the buffer | Step | Anchor | Moves | All | All, at 4,096 |
|---|--:|--:|--:|--:|--:|--:|--:|
| A hash table for each shard | 941 | 914 | 1,592 | 376 | 65 | 3,888 | 1,910 |
| With a filter of bits before it, and rows read ahead | 650 | 660 | 1,555 | 388 | 59 | 3,312 | 1,507 |
| That, and reading ahead in the step | 656 | 653 | 1,790 | 395 | 58 | 3,552 | 1,545 |
| The second, with the lookup's matches kept for the step, and a sum checked in one pass | 582 | 227 | 1,699 | 401 | 59 | 2,968 | 1,098 |

The tree has the last line without its one pass, which made the step slower. Both losers are in the parent of "Remove two changes to the hot rows' step that gained nothing".

**The mark was 1 ms at 16,384 rows, and this misses it by a factor of almost three.** I took the step to be bound by memory, and was wrong: a row costs about as much when there are only 1,024 of them.
The likely bound is the chain within `Optimizer::step`, from the mean square through a root and a division to the update, of which only a little overlaps between rows. Stepping 16 rows together, or dividing the rows among a host's trainers, might reach the mark. Neither was tried.

Hot rows and moves pass to the agent in shared memory. No profile decided that: one shard's moves can take 4 MiB, and a message to the agent only 2.
The table leaves out those copies, the rows' versions that a lookup now fetches, and the all-reduce.

## Left open

- Whether the cache has room is judged from one trainer's rows, as if a host's trainers had none in common.
