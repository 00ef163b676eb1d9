# Windows at scale, again

## The questions

[The first run](where-the-time-goes.md) found windows slower than a round in every step, because of 16,384 hot rows and of lookups that waited for news. Both have been worked on since, and the default depends on the result.
32 cores cannot answer these, since 496 workers would queue for them, and loopback has neither a link's delay nor its rate.

1. **Do windows now win on the main job?** It has 496 native workers on 62 hosts, batch 512, a model of 43 ms, 200 million keys and two copies. Short runs alternate three times with `6778d184` and free rows.
   If they win, one run with the real ramp goes past step 2,048. The mark is 0.85 of the speed with free rows, and at most half of `6778d184`'s time beyond them.
2. **What does the third holder cost there, and what happens when servers are destroyed under it?** The marks are no loss, a calm run's bits and 95% of the speed.
3. **Is DeepFM on 256 PyTorch ranks twice as quick as all-to-all,** and what does the hot rows' all-reduce cost it?

The first two need 62 hosts of 8 cores, 30 servers of 4 and a coordinator, for about 25 minutes. The third needs 32 hosts and 15 servers, for about ten.
