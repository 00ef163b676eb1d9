# Hot copies counted a flush twice

## How it showed

Two of 1,200 new seeds of the simulator's `windows` mode, 7301098 and 7301164, served a trainer more of its own updates than it had made.
We then aimed at it on real processes. One host's replies were cut, another flushed in the middle of a window, and the server was killed so that the first host asked again. Lookups then had too many of the flusher's updates.

## The cause

A hot copy begins each window at the value in the shard's answer, plus its move in the window that has just ended. That assumed that the answer has nothing of that window.
But a shard answers with its rows as they are. If the answer is late or asked for again, a flush may have brought some of that window's gradients by then, and the move has those too.
The copy was too far ahead until the next answer. The shard's own row was right, since it takes the sums after a flush, but the gradients of that window came from wrong lookups.

## The fix

The shard notes with a job's lists that one of its hosts has pushed updates since the round, and the answer says so. The copies then begin without the move. For one window they lack what a cold row lacks.

Holding a flush back until its host has its answers would not help the other hosts. Keeping the rows as they were after the round would put them in every copy of the shard's state.

## The test

`the_seeds_in_which_a_flush_overtook_an_answer_of_hot_rows_pass` in `testing/sim/tests/sim/windows.rs`, and `an_answer_says_whether_the_job_has_flushed_since_its_round` in `crates/shard/tests/shard/windows.rs`.
