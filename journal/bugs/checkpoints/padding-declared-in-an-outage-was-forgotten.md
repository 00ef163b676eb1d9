# A padding id that was declared in an outage was forgotten

**Found by** a review of 0.5.

**How it showed.** A job ran and ended while etcd was down. Later exports gave its padding id random values, and nobody was told.

**Cause.** The declaration reported success after 3 s, and went on in a thread that ended with the client.

**Fix.** The connection keeps what is due, and one thread sends the latest of it. Closing flushes, then waits up to the timeout for a coordinator, and raises `Unavailable` if none has stored it.

**Cost.** Such a job's close may take the whole timeout. A job that is killed, or ends with an exception, still leaves no trace until its restart.

**Test.** `test_a_padding_that_was_declared_in_an_outage_is_stored_or_closing_raises` in `tests/pytorch/test_publish.py`.
