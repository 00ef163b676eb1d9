# A follower that began at a cursor did not start again

**How it showed.** Found by an independent tester. `embank export --follow --since X` ended with "already has delta-000001.json" when the same command was run again, as a service manager would.

**The cause.** `--since` always chose the cursor, though the follower had moved on from it.

**The fix.** If the folder has deltas, the follower carries on from the latest, unless `X` is of another table, history or dtype. It does so too if `X` has been deleted, as old files may be. The cost is that a misspelt `X` is then not noticed. A single delta is as it was.
A second tester found that it also joined deltas that began after `X`. That is refused again, if the delta after `X` is still there to show it. If it is gone, a lost delta looks just like a pruned one: that stays open, with an expected failure.

**The test.** `test_a_follower_that_began_at_a_cursor_starts_again_with_the_same_command` and `test_a_follower_does_not_add_to_deltas_that_began_after_its_cursor`, in `tests/checkpoints/test_followers.py`.
