# One unusable file kept the other files' removed tokens alive

**Found by** a review of 0.5.

**How it showed.** With the workers' token file empty, a leaked token that was replaced in the readers' file went on reading.

**Cause.** All files were read in one call, which gave up at the first error.

**Fix.** Each token file, the certificate with its key, and the authority are read by themselves. If the tokens clash after that, they are read again with the check after each file, so only the file that brings the clash keeps its earlier contents. Checking after each file from the start would refuse two tokens that change places.

**Test.** `test_an_unusable_file_holds_up_no_other` in `tests/cluster/test_ended_tokens.py`.

**What its tester found.** When the only workers' token was moved to the readers' file, the emptied file kept it, and the clash held up the readers' file too. A token that an unusable workers' file only used to have now yields to the readers' file. The case `the only one` of `test_a_token_that_goes_to_the_readers_stops_writing` shows it. The next tester did the same with a deleted file, and in the other direction, so the rule now covers both files in both states.
