# A diverging weight decay got pushes refused as malformed

**Found by** a model that tested the cache, as a lead.

**How it showed.** A solo host under SGD with `lr * weight_decay` far above 2 raised `UpdatesLost`.

**Cause.** Each decayed gradient could be as large as the wire allows, and their plain sum was not clamped.

**Fix.** It is clamped, as the other optimizers' held steps are.

**Cost.** A clamp for each held value. It was not measured.

**Test.** `test_a_decay_that_diverges_gets_no_push_refused` in `tests/client/test_decay_and_ftrl.py`.
