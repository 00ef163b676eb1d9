# A save did not warn of a dead host once another had taken its place

**Found by** a review of 0.5.

**How it showed.** A host was killed while it held gradients. The next epoch's job had the same name, and the survivor's save then lacked 20 of a row's 80 updates without a word. The same followed after 1,024 newer losses.

**Cause.** A shard dropped a loss when any writer took that seat, since it could not tell a host that had come back from another process.

**Fix.** A host says in its parts whether it is new to the term, and the round logs that. Only a host that was in the rounds before clears its loss. Beyond the bound, old losses lose their seat and then their job, but stay.

**Cost.** A later run of the same name and term, on the same tables, is warned of that loss too if it saves without a drain. The warning is true, and a roll-back ends it. Telling the runs apart would take a position of each shard in every trainer.

**Test.** `one_whose_place_another_process_takes_is_named_as_dead_for_good` in `crates/replica/tests/rounds/holders.rs`, the test in `seats.rs`, and `test_a_save_without_a_dead_hosts_gradients_says_so`.
