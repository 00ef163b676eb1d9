# Where the time goes

## The question

Native jobs now train [in windows](../../docs/internals/windows.md). On one machine that takes the servers out of a step. **How fast is the main job, over free rows, on real machines?**

It has 496 native workers on 62 hosts, batch 512, a model of 43 ms, 200 million keys, two copies of each shard and stride 4 with the real ramp. The mark, after step 2,048, is 0.85 of the speed with free rows,
and at most half of `6778d184`'s time beyond them.

We expect that the hot rows sit at their cap of 16,384, and that their all-reduce is the next bottleneck. 32 cores cannot show that: 496 workers would queue for them, and loopback has neither a link's delay nor its rate.
A short run with a large `--slack`, which leaves few hot rows, should separate the all-reduce from the rest.

The smallest cluster that answers this has the job's own 62 hosts of 8 cores, 30 servers of 4 and one coordinator, as in [the last such runs](short-steps-at-scale.md). It may cost 200 core-hours, which is 19 minutes.
