# `top` took the all-reduce for loading under `in_backward`

**How it showed.** Listed by a model that read the documents for known bugs.

**The cause.** A trainer's clock counted all time from its push to its next lookup as loading, but that push comes from the backward pass.

**The fix.** Among several ranks the model's time runs until `step()` asks for the verdict, and that call counts as waiting.

**What it cost.** Nothing. A lone rank has no verdict, so the rest of its backward pass still counts as loading.

**The test.** `the_all_reduce_after_an_early_push_is_not_loading` in `crates/client/src/host/step_clocks.rs`.
