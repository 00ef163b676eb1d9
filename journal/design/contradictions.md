# Where the documents of 0.3 contradicted each other

A model that listed the promises of 0.3 found sixteen such places. Each was settled by reading the code and the documents.

| | The contradiction | Outcome |
|--:|---|---|
| 1 | `trainers.yaml` says that a lost host is replaced, but lacked the variable that lets it join | **Stronger.** It now sets it. Not run on Kubernetes |
| 2 | The manifests had no readers' token | **Stronger,** by an earlier fix |
| 3 | The guarantees left out that a failed restore destroys rows, and that a checkpoint may lack a closed table | **Stronger,** by earlier fixes. A restore changes all or nothing, and such a checkpoint fails |
| 4 | A failed restore ends all jobs, or leaves the cluster as it was | **Stronger,** by the same fix |
| 5 | No job waits for another, but a load does | **Stronger for all training,** which never waits for another job. Not for a load: it cannot tell a dead attempt's agent, which is about to deliver, from a living job. Without the wait it would end restarts, or destroy that job's gradients against promise 2. See `test_a_load_waits_for_the_gradients_of_an_earlier_attempt` |
| 6 | No call waits beyond `timeout`, but drains and saves do | Narrowed, and it cannot be otherwise: no fixed time saves a table of any size. The bound holds for every wait without progress, as in `test_the_ranks_time_out_if_a_save_gets_no_further`. `connect` had still claimed more |
| 7 | No update is dropped silently, but `reopen` dropped some | **Stronger,** by an earlier fix. It reports them |
| 8 | Two lists of unrepeatable events, and neither had a change of hosts | The code counts that too. Both now name it, and `Stats` points to the full list |
| 9 | One trial cost over 0.05%, or two | Two. The tuning guide is corrected |
| 10 | `UpdatesLost` means never acknowledged, but expiry raises it for applied updates | The report stays, and its description now has both cases |
| 11 | Tight bounds imply `slack=0`, but kept a lossy wire | **Stronger,** by an earlier fix. Promise 5 now says so |
| 12 | One exception to the return to two copies, or more | Narrowed. No copy fits where there is no room, and taking the last room would stop all writes. A map that cannot be stored is a fault that is not over |
| 13 | No known outage loses an update, but one ends in an accepted loss | Narrowed to the damaged block. The restart destroys nothing, and `salvage` gives every row that the damage has spared. The block itself is lost by a second fault, which promise 1 never covered |
| 14 | Disk of 3.5, up to 4.1, or 3.2 times the rows | The table's 3.2 is against memory, and is 3.5 against the rows on disk. The sizing rule now gives the range for rows on disk too |
| 15 | The API reference lacked `embank.serving.publish` | It is listed now |
| 16 | The brief's marks of scale against the measured figures | Partly no conflict. 880 workers and 120 servers are the brief's 1,000 processes, and did 5.3 million samples a second on its 200 million rows. On a grown-up table, leases and removing duplicates keep three quarters of the lookups off the network, and on a new one about half. **496 workers at batch 512 miss the rate.** That is work on speed |
