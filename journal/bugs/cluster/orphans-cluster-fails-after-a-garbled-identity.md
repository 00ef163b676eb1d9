# Step 3 of salvage.md's "cluster around an orphan" fails for the orphans of a garbled `identity`. Small harm

## Who found it

A model that tested the operator's recipes.

## How it showed

The second server, on an empty folder, exits with "server 4 is already running ... start it on an empty folder". If it is simply started again it runs, which neither the message nor the recipe says.

## The cause

`DataDir::begin_run` saves the orphan's map from the folder's old map, which does not know the server's new id. `rewrite-map` does not raise the last id past those of the servers that report, so that id is given out again.

## The fix

A new server gets no id that one is registered with.

## What it cost

Nothing.

## The test

`tests/cluster/test_lost_map.py`.
