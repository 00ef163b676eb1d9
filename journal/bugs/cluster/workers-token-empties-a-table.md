# The workers' token could empty any table

## How it showed

`delete` was denied to a worker, but `client.table(name, retention=Retention(ttl=0.1))` removed every row of a table that the operator had imported.

## The cause

Any worker could change any retention, since the guide has every worker give a converted model's tables theirs after they exist.

## The fix

A change that may remove more rows, by a new or lower `ttl` or `max_rows`, needs the operator's token. The exception is the guide's case: a table that a client or `convert` has made,
and that has taken no gradient yet. Every worker makes that call before it trains, so the first finds the table untrained, and for the others it changes nothing.
The catalog says which tables were imported or restored, and the coordinator asks the shards whether one has been trained. Overwrites do not count as training, so `load_state_dict` may come first.

That question is a commit on every shard, and 200 workers that started together asked it 90 times, until their calls timed out. Those who wait now share one answer.
A roll-back may bring back a looser retention than the script names. So the first rank, which has the operator's token, sets the named ones again, also for tables that only other ranks have.

Allowing only a first retention would have protected no table that has none. Going by who made a table would have protected none that trainers made.

## What it cost

`TableInfo.is_imported`, a count of overwrites in each shard's header, and the call `IsTrained`. A script that tightens the retention of a trained table now needs the operator's token once.
Tables that an earlier build imported count as the trainers' until they are trained. A worker can still overwrite any row, as the security guide says.

## The test

`tests/cluster/test_who_removes_rows.py`.
