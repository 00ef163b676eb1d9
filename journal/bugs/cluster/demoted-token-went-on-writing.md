# A token that was moved to the readers' file went on writing

**Found by** a review of 0.5.

**How it showed.** A trainer that was connected wrote rows 30 s after its token had left the workers' file.

**Cause.** The check of open connections asked only whether the token would be admitted, and a trainer's connection needs only a reader's rights.

**Fix.** A connection ends once its token is good for less than when it was opened.

The same review doubted that a token expires on servers that hear no coordinator. It does, and a test now pins that.

**Test.** `test_a_token_that_goes_to_the_readers_stops_writing` and `test_a_token_expires_on_servers_that_hear_no_coordinator` in `tests/cluster/test_ended_tokens.py`.

**What later testers found.** An emptied file, a deleted one and one that clashed each held up another in turn, and the first two got a guard each. `Secrets::settle_clashes` replaces those guards with one rule for all three files. No tester has tried that rule.
