# A sum of gradients, or a copy in an ordinary tensor, lost its date

**Found by** models that tested [an earlier fix](gradient-kept-aside-lost-its-date.md).

**How it showed.** A loop computed task B's gradient as (A + B) - A, and stepped on A first. B's row expired unreported. So did that of a gradient which was masked in place by an older one, and that of a small table's gradient which waited in a flat vector for more than one step.

**Cause.** A sum kept only its oldest term's date, so a push of that term ended the wait for all. Any step ended it for ordinary tensors.

**Fix.** A date lasts until its own rows are pushed. A gradient has the dates of all its unpushed terms. A bank notes which rows went into ordinary tensors, and each step inherits the dates of those that it pushes.

**Cost.** Nobody can tell whether an ordinary tensor is still kept. So if a small table's gradient is read as a matrix, and some of its rows are never pushed, expiry waits for one `ttl`. A loop that masks rows in that way in every step keeps rows for twice their `ttl`.

**Limit.** To bound memory, more than 16 dates of one sum are merged with their neighbours. A merged one is waited for during at least four fifths of the `ttl`.

**Tests.** `test_expiry_waits_for_a_kept_gradient_until_its_own_rows_are_pushed` in `tests/pytorch/test_expiry_before_a_step.py`. The three after it check for the opposite harm.
