# Tidying the house

A review of `ab2880d4` asked for three things that were still open: `node` should be only a driver, no circle of imports should have over three files,
and durations that depend on each other should say so in code. None of this was to change behaviour.

## The server as a driver

Its 21 files lay in one folder. They are now grouped as `startup`, `control`, `connections`, `replica` and `data_dir`. Two decisions moved down to `placement`:
when former rows go, and which marks a witness may fetch.

The simulator had never kept former rows. It does now, if a plan asks for that. Turning it on everywhere would have changed what existing seeds do after an accepted loss,
so only four new scenarios do. One of them fails under either of two deliberate changes to the rule. With the flag forced on, 25 seeds in each of six modes passed too, but none of those went back to former rows.

One scenario failed at first: a copy at 300 bytes a second did not end in a minute. A copy begins with the log's checksums, which by then covered thousands of entries.
With 256 checksums it passes under the same limit.

Still tested only on real processes: a witness that asks for its marks, the order of renames in a data folder, the checks on operators' calls, and `admin`'s order of steps.
Each part of the server still gets the whole `Server`. The replica's part uses most of its fields, so narrower arguments would only have added lines.

## Circles

These count imports between files, and leave out those between a module and its own parts.

| Where | Files before | After | |
|---|--:|--:|---|
| `node/src/server` | 7 | 2 | Two functions were in the wrong file |
| `placement` | 13 | 2 | The map imported the decisions that change it, for the sake of their stored records |
| The simulator's tier | 4 | 2 | Its attacks lay beside its replicas |
| `shard` | 22 | **22** | `impl Shard` is in 24 files, and many of them define one of its fields. Moving those types out would add files, and leave the calls as they are |
| `cache/src/lane` | 21 | **21** | Its loops take the shard and the lane whole. That is the step's hot path, so a change needs timing |
| The simulator's `Env` | 11 | **11** | It owns the actors that use it |
| Python | 19, 7 and 4 | The same | Each is closed by imports for type annotations. Without those the largest has two files |

## Durations

`wire/src/timings.rs` has the eight that two kinds of process rely on. Two more are derived from them, and six assertions fail the build if a relation breaks. No value changed.
We did not make them settings: fault tests must keep the real ones.

## Little to delete

We expected repeated and dead code to explain some of the 102,000 lines in `crates/`. They do not. Of 73 pairs of places that share six lines, nearly all are lists of fields, signatures or tests.

A search by name found no unused function. So we marked all 2,860 public functions and constants as `#[deprecated]` in a copy, and had the compiler list their uses. Eight functions had none outside their own tests,
and took about 60 lines. A smaller product would have to drop features.

## The internals

They went from 15,500 words to 5,200. Much of what was cut already stood in the modules' opening comments, and the rest moved there.
