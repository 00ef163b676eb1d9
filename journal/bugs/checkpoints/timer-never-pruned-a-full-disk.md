# A timer never pruned a disk that its checkpoints had filled

Found by an independent tester of the operator's tools.

**How it showed.** A small table was dropped between every two runs of `checkpoint --keep 2`, so each checkpoint was spared for a day, and the disk filled. Days later every run still failed, though nothing was spared any more.

**The cause.** `--keep` pruned only after a checkpoint that had succeeded.

**The fix.** It also prunes if the checkpoint could not be written (`crates/cli/src/checkpoint.rs`). That run still fails, and the next one has the room. A prune never removes the latest `N`, nor one that is spared.

**What it cost.** Nothing. A drop still spares the checkpoint before it for a day, however many drops there are, since any of them may be for a restore.

**The test.** `test_a_timer_prunes_a_place_that_is_too_full_for_another_checkpoint` in `tests/checkpoints/test_s3_faults.py`.
