# A solo `Adagrad` on `compact` or `int8` threw weights to thousands

**How it showed.** With a ReLU or dropout on the embeddings, thousands of rows got weights of 50,000 at a rate of 0.05. Log loss went from 0.56 to 0.83, with no error.

**The cause.** A solo cache sent its held steps as the one gradient that makes the same move, beside each column's true squares. The wire rounded that
gradient by an error that the whole row set. The shard then divided each column's error by its own root, which could be 0 + `eps`.

**The fix.** On a lossy wire, element-wise Adagrad's held steps travel as how far the values moved, as Adam's do, at the finest precision. The error is then under
1% of the move, and nothing divides it. The push says so in a new field, so older logs replay to the same bits. `f32` and row-wise Adagrad are unchanged.
Switching local steps off would have been shorter, but costs such a cache its hits.

**What it cost.** On `compact` such a row's move takes about 8 bits a float, where its gradient could take as few as 3. Its squares take 16 as before.

**The test.** `test_held_steps_on_a_lossy_wire_end_near_exact_ones_though_some_columns_get_little_or_nothing` in `tests/cache/test_local_steps.py`.
