# A second reading of changed tests

A model that had written none of them read the tests that changed from `0b440a62` to `1937eabe`, and some earlier changes to fault tests.
It built no mutants. Another model then mended what it had found looser.

## As strict as before

| Test | Change |
|---|---|
| `test_silent_agent.py` | It wants `AgentLost` and then `UpdatesLost`, within the same 4 s |
| `faulty_s3.py` | Two new hooks are off by default, and `CommonPrefixes` is closer to S3 |
| `old_routes.rs` | One test was added |
| The agent's fuzz target | `Close(Orderly)` is the old `Close`. No seed has `AtOnce`, `Deliver` or `History` |
| `28da1ef8` | Either answer is right for longer, but only while just a backup has the entry |

## Looser

| Test | What was looser | What was done |
|---|---|---|
| `roots.rs` | A missing invitation refused a file before `Folder::create` could have followed a link | It also calls that directly |
| The audit's trials (`21ea371a`) | `copy-outlives-term` had been taken out | It is back, and was caught in 6 of 6 finished trials, while promise 11 held in 3 of 3 runs without it. It shows as a member that fails or sticks, not as a stale lookup |
| The audit's saves (`b8b8631a`) | Kinds in turn never gave one kind twice running | Each later pass doubles another kind |
| The same (`a0441c9c`) | Starting no longer counts, and each of three waits has its own minute | Left. Each had its own before, and loading PyTorch, which took 37 s, is no promise of ours |
| Two PyTorch tests (`9548ab7c`) | They ignored every `StalenessWarning` | They ignore only that about a second writer, which they do have |

## Left open by this reading

- `01ff4048` is stricter on counts, but an answer of `Busy` for ever would hang its test.
- `64379cb5` only sets the number of seeds. Its thresholds were not judged, nor was `40ae0018`.
- A full tiered server, which is the default, is not audited.
- The audit stops comparing reads one call before `UpdatesLost`. That was not judged.
