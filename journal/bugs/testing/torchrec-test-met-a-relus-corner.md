# TorchRec's test failed by rounding, about one run in fifty

**Who found it.** A run of CI, in `test_through_a_save_a_resume_on_more_ranks_and_a_servers_death`.

**How it showed.** One unit's bias was 6.5e-5 from plain TorchRec's, where the test allows 2e-5 and other runs give under 1e-7.

**The cause.** The example's first weights had no seed. The test compares a job on three ranks with one on two, whose sums round differently. If that moves one
sample across zero at a ReLU, its whole gradient for that unit comes or goes. A like model in plain PyTorch, with each batch in two parts or three, differed by
3e-5 to 1.4e-4 for 3 of 150 seeds, and by under 2e-7 for the rest. The failed run's own weights were not kept.

**The fix.** The example seeds its weights with the rank. No other seed was tried, and the limit is unchanged. Four runs gave the same sums of weights.
