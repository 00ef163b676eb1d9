# Local steps, and copies that follow their row's budget

## The problem

Version 0.1 gave three wrong answers in its cache, and none of them raised an error.

| | How we knew |
|---|---|
| A cache added up its gradients, and the shard took one step on the sum. That is a different optimizer | After 200 equal gradients, one worker's row had moved 0.47 where row-wise Adagrad moves it 1.34. On MovieLens-1M one worker lost 0.14% of log loss with a factorisation machine, and about 1% with DeepFM |
| Buffered gradients went at the newest learning rate, apart from those that fitted in flight at the moment of a large change | From a rate of 0.05 to 0, 83% of 100,000 earlier updates had no effect |
| A copy of a row that turned hot was never refreshed again | A copy lacked 1,204 updates against a budget of 7. DeepFM on an imported table ended at a log loss of 8 to 17 in place of 0.31 |

**Why the first tests missed them.** Every exact test used SGD, the one optimizer for which a sum of gradients *is* the steps. The others were
judged only by the final loss, on one easy generator. The test of a change of rate buffered one row, and the bug needs 16,384. And all
three checkers watched the read bound, 32,000, which held throughout: nothing checked the budget, and no test made a budget fall. Now a
randomised test compares every lookup of one cache with plain training under all four optimizers, and both simulators check the budget.

## What a cache keeps

The cache runs the real optimizer on its copy. The question was what to keep beside the copy, so that the shard can get to the same place.

| Option | Verdict |
|---|---|
| Every gradient | Exact, and saves no bytes |
| The row as it was read, and push the difference | Exact for one cache. But differences cannot join a window, and adding up several caches' moves is what windows exist to prevent. It also breaks when the copy is refreshed under a half-full buffer |
| The move and the added squares, turned into a gradient at the push | What our simulation did. It needs the copy's state at the time of the push, which a dropped copy no longer has |
| **The push itself:** the one gradient that makes the same move, and the added squares, kept up to date at each step | Chosen |

With the last, one function, `Optimizer::apply`, is what the shard does with a push, what a fresh copy does with the pushes in flight, and what it does
with the buffer. The first step in a buffer stays a plain gradient, so a row that is pushed after one step costs what it did before.

Each buffer has its own learning rate, the largest of its steps, and weights each step by its own. That made the second bug impossible rather than rare: the flush
on a change of rate, and its constant, are gone. A row pays four bytes for its rate only when that differs from its push's.

For Adam we first meant to push differences of the moments too. Their rounding errors never decay on the shard, while the moments themselves do, so a
row whose gradients had shrunk would have come back with garbage in them. The moments went as values, until [that brought a removed row's back](../bugs/retention/deleted-row-kept-adam-moments.md).
Now the shard decays its own, with their errors, and adds what the held steps bring.

One worker, MovieLens-1M, a factorisation machine with 16 floats, batch 1,024, prefetch on, through real servers, one run each:

| | Synchronous | One cache | Fewer rows | Bytes a sample |
|---|--:|--:|--:|--:|
| Row-wise Adagrad, no cache | 0.538006348 | 0.538006348 | 1 | 1,169 |
| Row-wise Adagrad, version 0.1 | 0.538006348 | 0.538766 | 10.8 | 108 |
| Row-wise Adagrad | 0.538006348 | 0.538006350 | 27 | 90 |
| Adagrad | 0.539743171 | 0.539743173 | 26 | 114 |
| Adam | 0.548099591 | 0.548099591 | 26 | 153 |
| SGD | 0.554074276 | 0.554074278 | 26 | 99 |

The first measurement said 6.2 times fewer rows. A row whose updates were all still in its buffer was at version 0 on the shard, and each answer "never written" was counted as
a pull, and rebuilt the copy. It now counts as a check, like any other answer that carries no row. That moved no bytes, so the last column is the one to trust: 13 times fewer.

    embank bench --trace DIR --workers 1 --dim 16 --batch 1024 --optimizer adagrad --lr 0.05 [--peer synchronous]

## A wrong guess: pulling the whole state

We began by pulling every kept row with its optimizer state. With 8 caches on MovieLens the count of rows looked fine, and the bytes did not (three seeds):

| Bytes a sample | No cache | Whole state | One mean square |
|---|--:|--:|--:|
| Adagrad | 1,565 to 1,567 | 1,616 to 1,695 | 1,411 to 1,457 |
| Adam | not run | 1,641 to 1,771 | 1,368 to 1,439 |

The cache cost more than it saved. Only a lone cache can be exact, so only it pulls the whole state now. The others spread one mean square over the row. That makes their copies move
a little differently from the shard's row, but a push depends on the state only through the ratio of two sums of squares, which is near 1 for any row old enough to hold steps back. These runs were too noisy to
compare the losses: with no cache at all they ranged from -0.06% to +0.14%.

## Marks that follow the present budget

In 0.1 a row's marks were a pure function of its counts. When the budget fell below the threshold for announcing, the marks simply stopped, and the caches that had been told "watched" waited for ever.

| Option | Verdict |
|---|---|
| Keep marks stateless, and announce when a push changes a row's spacing | Covers a row that turns hot. It misses a change in the number of workers, since "before" and "after" are then computed under different rules |
| Give each copy an expiry time | A hit would need a round trip now and then, for every row |
| **Store in the row whether it is watched, and its updates since the last mark** | Chosen. Only a push changes that, so both replicas agree, and a read can never promise more than the row has recorded |

It cost no memory. The row's 8-byte count of samples became a 4-byte running mean, which also notices sooner that an old row has turned hot. The other four bytes hold the
count since the mark, a hash of the last writer, and how often that has changed. A fall in the table's scale changes no row, so it makes the feed lapse; the steering therefore moves the scale in jumps of a tenth.

We first let a copy that was older than the row's last mark, but within its budget, live on as unwatched. It drifts out of step with the marks and is then checked at about half of its uses: a test of
hits that send nothing sent 360 ids in 1,000 uses. Such a copy is now replaced.

## What a second reader found

Both were in the first version of all this, and both need a writer to end at a bad moment.

- A late read waits for the cache's own pushes, so it counted them as applied. If their writer had expired, the shard answered without them and took another cache's
  update for ours. That renewed a stale copy, and broke the read bound in the simulator's seed 4359. The 200 seeds of `make test` had passed.
- The request that closes an idle writer was sent only once. If it was lost, the shard counted a lone cache as two, which was then no longer exact.

## Other choices

- **The version that a lookup reports** stays the one that was read. Counting the cache's own acknowledged updates in it would have saved a byte in each conditional read, but a version
  would then no longer name a state that the row has really had, which the audit relies on.
- **The warm-up** is applied by the cache, and only when asked for. The shard's automatic one scaled the user's rate in silence, and a cache could not have known it in its first step.
- **SGD's own rule for budgets,** by the hottest row, depended on a figure that replicas did not share. Stored marks need every input to be replicated, so it is gone. SGD and Adam now use Adagrad's rule, with a cap on a row's age.
- **One limit for all tables** is divided a few times a second, by weighted max-min fairness. Shares that only grow would have been simpler, but a table that is opened late would then get nothing. So a cache can shrink, by moving its rows into its lowest slots.

## What a review found afterwards

Someone who had not written the cache read it, looking for a wrong answer, and found four. Each has a test in `crates/cache/tests`.

| What went wrong | Why the tests missed it | The cure |
|---|---|---|
| A late read counts the cache's updates in flight as applied. If their writer has expired, the shard answers without them, takes another cache's update for ours, and renews a copy beyond the read bound | It needs a lost push, an expiry and a late read together. The simulator hit it once in 6,000 seeds | The cache drops a copy whose claim the answer does not bear out |
| The request that closes an idle writer was sent once. If it was lost, the shard counted a lone cache as two, and Adagrad and Adam were no longer exact | The test of exactness reset connections, but lost no message | The request is repeated until it is answered |
| A copy that lacks another cache's updates made each push look early enough to join the window of the push before. A row moved 0.48 in place of 0.98 | Exactness was tested only with one cache | With up to `few_caches`, a push that follows its own writer's opens a new window |
| Caches that joined a table which one had trained alone each took it for their own. Each held back 28 steps or more, against a budget of 17 for all together | Every test started its caches together | A new cache pushes its first steps at once |

The last two changed no loss that we could measure. With 8 workers on MovieLens, three seeds gave 0.5396, 0.5391 and 0.5395 before, and 0.5394, 0.5390
and 0.5396 after. On Frappe and `shop`, repeats of one seed differed by as much as the two builds did, on a busy machine.

The third cure is partial. A row remembers only its last writer, so a push can still join a window that holds an earlier push of its own cache, if another
cache's came in between.
