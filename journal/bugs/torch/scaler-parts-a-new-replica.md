# Under a `GradScaler`, a new torchft replica kept other dense weights

**How it showed.** A lead of a model that tested changes of members. A bias ended at 0.62 on the new replica and 0.80 on the old, though the scaler was registered for healing.

**The cause.** torchft loads the healed state at the commit. The new replica had by then divided the others' gradients by its own first scale.

**The fix.** The state is loaded before a scaler unscales or steps, and only once.

**What it cost.** Nothing. A scaler must still be registered with the manager.

**The test.** The style `scaler` in `tests/pytorch/test_torchft_newcomers.py`.
