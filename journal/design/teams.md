# Teams on one cluster

An experiment needed the operator's token to convert a model or roll it back, and any worker could spoil any table. So each team needed a cluster.
The [guide](../../docs/guide/teams.md) and [security](../../docs/operate/security.md) say what there is now. This page says why.

## Namespaces

**A connection is in one namespace, and the nodes translate.** The map stores `exp/1234/ads`, and the caller hears `ads`. Saves, versions and checkpoints hold the short names, so they move between namespaces as they do between clusters.
A prefix that the client adds was rejected: every file format and message would have shown it, and a caller could leave it off.
A row's shard follows from the last part of the name, so a fork's rows lie on the same shards as production's.

Jobs and writers have numbers that callers choose. Two namespaces may both have a job `train`, and a team that guesses another's number must not be able to end its round.
So a node passes these numbers through a keyed permutation, Speck, whose key follows from a secret in the map and the namespace. It keeps no table, and all nodes agree. The root's numbers stay as they are.

## Tokens

| Option | Why not |
|---|---|
| A list of tokens in the map | The map would hold secrets, and a token could not be made without a cluster |
| Signatures with a key pair | One more secret to hand out and to change. Every node holds the operator's token anyway |
| **A JWT with HMAC under the operator's token** | Chosen. A holder can try to guess a short operator's token, so `token create` warns of one |

`embank serve` holds no operator's token, so it asks a coordinator about each team's token, and again every three seconds.

`Permit::check` in `crates/wire/src/access.rs` judges every message. A kind that it does not name needs the operator's token. Its patterns for the data path name every field, so a new one does not compile until somebody has looked at it.
`crates/wire/tests/every_message.rs` takes the kinds from serde, and fails for one that it does not list.

A connection is judged anew every three seconds by a task of its own, so a request pays nothing for expiry or revocation. For a plain token in the root, a request pays one comparison.

## Secrets

Files are read again when they are needed, at most once a second. A signal was rejected, since Kubernetes sends none when a secret changes, and trainers need the same mechanism.
A client whose token has ended keeps dialling until its timeout, so that a late replacement of its file still saves the job.

## Limits of bytes

Each shard enforces an equal share by itself. A count across shards would be exact, but needs traffic on the path of a write or lags behind it. Ids are hashed, so shares differ little unless the limit is tiny.
A table that an import or a roll-back is still filling counts too, or a team could take any amount that way.

## Forks

`warm_start` is a restore that keeps the live table's settings. Without the optimizer's state, the servers cut each row down to its values as they load it, so no row passes through a trainer.
The table takes the saved table's initialiser, since ids without a row must give what they gave production. Sharing rows between the two tables was not tried.

Production may delete the save during the copy. So the fork takes a reader's hold if it may write in that folder, and otherwise starts again from the latest save, up to 20 times.
A fork that may only read, and copies for longer than production keeps a save, still raises `FileMissing`. Production must then keep more.

Another `num_embeddings` was accepted at first, since rows go by their ids. But a model that hashes its ids modulo that number then gets other ids' rows, with no error, and plain PyTorch refuses such a load.
A vocabulary that has grown looks the same, so the caller names those tables in `resized`. A table that was made without that number is not compared.

## What the metrics call a job

A coordinator's page needs no token, and showed every namespace's jobs, in `embank_job_*` and in the name of the host that expiry waits for.

| Option | Why not |
|---|---|
| A token for the page | It is plain HTTP, so the token would travel in the clear |
| Leave the jobs out | The operator's dashboards need a line for each |
| A plain hash of the name | It confirms a guess |
| **A hash under the map's secret, once the cluster has had namespaces** | Chosen. A coordinator logs each job's code, and `top` and `status` have the names. Other clusters' pages stay as they were |

## A folder of saves belongs to one namespace

A trainer deletes old saves itself, so the servers' check of a team's folders never saw that. The resume before it did harm too, without any save, since it took the team for production's successor on the same cluster.
A roll-back removed production's count of steps without a gradient, so "skip ahead" skipped 0 steps where 5 had been taken. One to an earlier save ended production's epoch, and the team's first step made production's restart raise `Conflict`.

A save now names its namespace, and one that names none is the root's. `save` refuses a folder that holds another namespace's, even with `overwrite`.
For the notes that a resume leaves, each namespace counts as a cluster of its own, since a resume on another cluster already leaves the job alone. The root keeps the cluster's id, so earlier saves mean what they did.

| Option | Why not |
|---|---|
| Only the guide warns | It was tried first. A mistake in one path still cost production its save |
| `resume` refuses too | A run could not move with its dense optimizer and its place in the data, and no earlier save would open in a namespace |
| `overwrite=True` takes the folder over | A new experiment is just the program that passes it |

A run moves by resuming from the old folder and saving to a new one. This guards against mistakes: a program that deletes files by other means is stopped only by the store's rights.
A refused save may still create the folder's empty lock files. Two namespaces that begin their first saves in an empty folder at the same moment may both succeed, and both are then refused.

## What a step costs

Two hosts, two servers, 16 shards, 26 tables and 832 ids a host, in a development build on four cores of a busy machine. CPU in ms a step: the median and range of eight runs in turn.

| | Servers | Hosts |
|---|---|---|
| Before, with the workers' token | 10.1 (9.5 to 11.3) | 5.8 (5.4 to 6.5) |
| After, with the same | 10.3 (9.6 to 11.2) | 5.9 (5.4 to 6.3) |
| After, with a team's token in a namespace | 10.4 (9.8 to 10.9) | 5.8 (5.4 to 6.1) |

That noise would hide 2%. In a profile of the last case, the checks, the translation and the limits had 0.2% of all samples, apart from what was inlined into their callers.

## The tests of jobs, inside a namespace

256 tests of jobs, windows and restores ran once with every client in a namespace and with a team's token, and 249 passed. Two save outside the team's folder.
Five expect `HistoryChanged` after a restore of all tables. In a namespace that starts no new history, since the history is the whole cluster's, and the old handles raise `TableDropped`.

## Attempts to break it

Somebody who had not written it used real clusters as a team would, mistakes included. No update was lost or repeated.

| What broke | What was done |
|---|---|
| A fork took production's padding and `num_embeddings`, which other programs' exports then applied to its rows | It keeps its own |
| A fork whose script named another `init` started, and could then not be opened again | `warm_start` refuses it. Keeping the fork's own would change what an id without a row gives |
| Under activation checkpointing, a module's path is not its key in the save, so no table was paired | Tables go by the state dict's keys |
| A token that owns `/` loaded a whole checkpoint, and was then denied the new history | A team's restore starts none |
| A team that resumed from production's folder and saved there, with `tables_url` in its own, deleted production's save | [A folder belongs to one namespace](#a-folder-of-saves-belongs-to-one-namespace) |
| A coordinator's metrics name every namespace's jobs | [They have codes](#what-the-metrics-call-a-job) |
| `warm_start` raised `FileMissing` in 3 of 25 calls beside a production that saved without pause | [It holds the rows, or takes the next save](#forks) |

These held:

- Old hosts and agents' trainers after a restore in their namespace, one from above, and a drop. Each got an error from its next step, drain or close, and no row changed, also with a server paused during the restore.
- Exact counts in one namespace while others restored, imported, filled up and were dropped, and servers and the coordinator were killed.
- Exact counts of a job whose token was revoked, expired or lost its signer in mid-step, and got a new one. Rotation followed by a restart of each node, a key without its certificate, and a lost map.
- A limit of 8 MiB, which cached writes passed by 6% at most. One flush can pass a limit of 96 KiB several times over.
- Forks against a converted twin under five optimizers, with retention, on other shards, under FSDP2 and from a mock of S3. Saves and versions across repeated forks.
- Clusters that 6778d184 and eb63613d had made.

Not tried: hand-made messages, a server that stays cut off from the coordinators during a revocation, etcd, a kill in the middle of `warm_start`, and windows at a limit.
