# Leads on the PyTorch layer and torchft

| Lead | Outcome |
|---|---|
| A signal replaces `UpdatesLost` on its way up | [Reproduced and fixed](../bugs/torch/signal-replaced-a-loss-on-its-way-up.md) |
| Leaving a loop over a stream's `prefetch` loses batches | [A second loop raises](../bugs/torch/prefetch-guessed-at-rewinds.md). The stream itself stays ahead, which is a stated limit |
| `zero_grad()` skips nothing under `in_backward` | [Reproduced, and raises](../bugs/torch/in-backward-ignored-a-skip.md), though after the push, [as it must](../design/skipping-a-batch-under-in-backward.md) |
| A rate mismatch is a `ValueError` on one rank | [Reproduced and fixed](../bugs/torch/rate-mismatch-passed-for-a-nan.md) |
| A vote outlives a failed push under FSDP2 | [Reproduced with an injected failure, and fixed](../bugs/torch/vote-outlived-its-batch.md) |
| A `GradScaler` parts a new torchft host from the others | [Reproduced and fixed](../bugs/torch/scaler-parts-a-new-replica.md) |
| A lighthouse restarts under a job | [Reproduced and fixed](../bugs/torch/restarted-lighthouse-repeats-a-term.md) |
| Accumulation under torchft | Not reproduced: with `no_sync`, a replica that joined ended with the other's bias, in one run |
| Momentum on a table's group | [Raises](../bugs/torch/momentum-was-ignored.md) for SGD and Adam |
| Four operations raise late | [`orthogonal_` is refused in time](../bugs/torch/orthogonal-init-raised-late.md). The other three are stated limits |
| `convert` only warns of a table with other rows | [Reproduced and fixed](../bugs/torch/new-model-trained-an-earlier-runs-rows.md) |
| A repeated `forward` under `Join`; a pickled copy that names embank; FSDP2, groups of several hosts or over 64 shards under torchft; a killed agent alone; loss of the first `torchrun` host; a failover that restarts the two minutes | Not tried |
| A joining torchft replica's first save gets `Conflict` | [Reproduced and fixed](../bugs/torch/joining-replica-was-refused.md) |
| `Conflict` after a colleague's save in the next epoch's job | [Reproduced, and open](../bugs/torch/colleague-in-the-next-job.md) |
| Saves under terms that do not rise | [Reproduced, and fixed in part](../bugs/torch/successor-with-a-lower-term.md) |
