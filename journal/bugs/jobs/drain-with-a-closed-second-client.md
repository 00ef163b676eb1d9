# `drain()` raised if a frozen table's client was closed

**How it showed.** Found by an independent tester of the stand-in gradients. `Optimizer.drain()` raised "the client is closed", and left the trained table alone if that came later in the model.

**The cause.** It flushed every client, in the model's order.

**The fix.** `drain()` and `flush()` take the open clients first. A closed one raises only if the optimizer has trained through it, or is about to. It costs nothing.

**The test.** `test_a_closed_client_of_a_frozen_table_does_not_hold_up_the_others` in `tests/pytorch/test_one_optimizer.py`.
