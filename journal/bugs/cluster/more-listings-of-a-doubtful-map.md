# Three more listings came from an old or lost map

**Found by** a model that tested [the fix of `tables()`](tables-of-a-doubtful-map.md). Release 0.3 has all three.

**How it showed.** Tables were left out with no error:

1. by `embank tables list`, when a coordinator started with an old map or none before the servers;
2. by `tables()`, when the map was lost and a server that had been away reported first;
3. by `tables()`, when its second call stalled across `rewrite-map`.

**Cause.** The command still printed the status's tables. `tables()` took any trouble for an outage of etcd, and trusted the coordinator's copy. And it returned a list that it had got before the map was confirmed.

**Fix.** The command and Python share `ControlClient::tables`. It trusts the copy of a coordinator in trouble only if some shard serves as that copy says, and the servers that hold all of that shard report: they would have passed on a newer map. Otherwise it has the map confirmed first, and then takes the list. The protocol is unchanged.

**Not chosen.** Waiting whenever the map is lost. Running servers serve on then, and trainers that restart list the tables.

**Cost.** A listing takes three control calls, up from two. It waits, and raises `Unavailable`, if a coordinator has neither its store nor a shard that serves. The command now waits wherever `tables()` does, as before `embank init`. `embank status --json` still shows what a coordinator has.

**Tests.** In `tests/cluster/test_lost_map.py`: `test_the_command_lists_no_tables_of_a_doubtful_map`, `test_a_lost_map_is_not_listed_from_the_copy_of_a_server_that_was_away` and `test_a_listing_that_stalls_while_the_map_is_rewritten_has_the_tables`. `test_a_lost_map_is_listed_from_the_copy_of_servers_that_serve_on` pins what must not wait.
