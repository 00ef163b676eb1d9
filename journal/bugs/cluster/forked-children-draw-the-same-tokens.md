# Forked children mixed their imports, and deleted each other's exports

**How it showed.** A program connected and then forked workers, each of which connected afresh. Their imports wrote into one table.
If two exported to one folder, the one that failed deleted the other's parts. Two trainers that declared the same number were taken for one.

**The cause.** `rand::random` keeps a generator for each thread, and a fork copies it. All children drew the same staging token,
the same prefix of files, the same secret for the agent and the same seed for their caches.

**The fix.** Every random number of the product now comes from the operating system, through `embank_link::random`. The workspace builds `rand`
without its generator for threads, so a new use of that does not compile. Python's side already used `uuid4`. What a fork still repeats
names nothing: the keys of hash maps, and the pauses between `object_store`'s retries.

**The cost.** A system call for each number. None is drawn in a training step.

**The tests.** The three tests of forked children in `tests/client/test_forks.py`.
