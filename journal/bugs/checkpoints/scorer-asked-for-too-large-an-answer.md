# A scorer asked `embank serve` for more than an answer holds

**Found by** a review of 0.5.

**How it showed.** Dense weights of over 1 GiB, or many ids of a very wide table, made `load_version` or a call raise.

**Cause.** It split its calls only by the number of ids.

**Fix.** It splits them by bytes too. One dense tensor of over 1 GiB is still refused.

**Cost.** One more call for each version.

**Test.** `test_a_scorer_asks_for_no_larger_answer_than_a_reader_gives` in `tests/pytorch/test_scoring.py`.
