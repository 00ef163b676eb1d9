# A job of one host that rolls back has the same rows only to rounding

Open. Seen by an independent tester of [another fix of a roll-back's bits](../torch/two-lookups-changed-a-resumed-jobs-bits.md).

**How it shows.** On one host, a job that rolled back ended up to 2.4e-7 from the one that had saved and gone on, in six of six variants. The PyTorch guide promises the same bits for any layout.

**The cause.** A solo cache takes the optimizer's steps itself, and pushes [one update that stands for many](../../design/local-steps.md). Timers decide which steps share a push, and the shard rounds each such update once. Two resumes of one save differ too, if their pace does.

**What was tried.** `slack=0` changes nothing, since a solo job has no leases. With `CacheConfig(bytes=0)` every step is pushed by itself, and six runs at two paces had the same bits. That is no fix, as it gives up the cache.
A fix would push by count of steps alone, which breaks `flush_interval`, or push whole rows with their optimizer's state, which is another protocol. Neither was built.

**The test.** `test_so_has_a_job_of_one_host` in `tests/pytorch/test_rolling_back.py` is expected to fail.
