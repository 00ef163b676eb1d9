# Trainers got 30 s of their pod's 120 to deliver what they held

**Found by** a review of 0.5.

**How it showed.** The servers were away for 40 s when the notice came. `torchrun` killed the trainer after 30 s, with its accepted updates.

**Cause.** `torchrun` has a limit of its own, which the manifest did not know of.

**Fix.** The manifest sets `TORCH_ELASTIC_SHUTDOWN_TIMEOUT`, and the guide says so for other schedulers. The flag of the same meaning would stop older versions of PyTorch, which ignore the variable and keep their 30 s.

**Test.** `test_torchrun_leaves_the_trainers_their_pods_grace_period` asks PyTorch what it makes of the manifest's environment.
