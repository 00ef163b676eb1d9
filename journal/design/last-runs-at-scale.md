# The last runs at scale

## The questions

[The earlier runs](windows-at-scale.md) left parts of each question open. 32 cores cannot answer them: 496 workers would queue for the cores, and loopback has neither a link's delay nor its rate.

1. **How fast is the job with 200 ids a sample and a model of 170 ms?** It has never run. The mark is 0.83 of the speed with free rows. By [a server's capacity](a-servers-cpu.md) it needs some 60 servers of 4 cores, beside the 62 hosts of 8.
   Short runs alternate three times with `6778d184` and free rows, in about twelve minutes.
2. **Is DeepFM on 256 PyTorch ranks twice as quick as all-to-all?** Only single runs ended. Three alternations need 32 hosts of 8 cores for about a quarter of an hour.
3. **How fast is `6778d184` after step 2,048 of the main job?** Our mark is stated against that, and it never ran past step 80. One long run of each build, between runs with free rows, needs 62 hosts and 30 servers for about twenty minutes.
4. **Do the promises hold on separate machines,** while a server is destroyed every two minutes under that job with `--tolerate 2`? Two more jobs record their calls beside it. That takes the same machines for ten more minutes, on the final code.
