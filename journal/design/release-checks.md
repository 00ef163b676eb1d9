# The checks of release 0.5

## The problem

`make test` sees the code from inside one checkout, with the newest PyTorch on one kind of processor. A user meets it otherwise: with a running cluster and scripts of the last release, from a wheel, or on a GPU.
Those checks had last been made by hand, and two of their commands had not run since the layer was rebuilt.

## The upgrade

| Option | Outcome |
|---|---|
| [Pinned folders](old-data-fixtures.md) alone | They stay, since they run in `make test`. But they have no etcd, no tokens, no write in flight and no old process |
| The audit's throwaway rig | It needs private namespaces, and has no PyTorch job, export or version |
| **`make test-upgrade`, which builds the old release and runs it** | Chosen. It shares its workload with the pinned folders. The old build makes it too slow for `make test` |

The old release's own processes train every optimizer, `int16` rows, rows on disk and tables with each retention, go through a failover, and write checkpoints, exports, saves and versions.
Then one cluster is stopped by the changelog's steps, with etcd, tokens and TLS. Another is killed amid writes. After the new release has started on the same folders:

- All rows, versions and counts have the old bits, and every acknowledged write is there.
- That is still so after `embank tolerate 2` and the loss of two holders of one shard at once.
- One more step gives the bits that the old release gives, which shows the optimizers' state.
- Exports, versions, saves and checkpoints give what they gave. New deltas, versions and checkpoints go into the old folders.
- The quick start under `torchrun` resumes to the very bits of a run that was not upgraded. `examples/train.py` resumes its old run, with the old script and the new, and the TorchRec example prints the same losses.
- Old and new clients and nodes refuse each other, and an old server changes no file of an upgraded folder.

All 27 checks passed on the final code, `c1a914ea`, in eight minutes on crowded cores. The data is small: three servers, and about 16 MB of rows.

We raised three false alarms, each by expecting the wrong thing. Versions are `int8` by default. The quick start does not seed its dense layer. And a restore gives an id without a row version 0, in both releases.

**An old coordinator does start on an upgraded map,** as long as that uses no new feature. We feared that it would drop a third holder or a revoked token when it next wrote the map. Tried on a map with third holders, it refused to start.

Format 10, of `fa3f4db3`, was never released, but it is now pinned like the others, with a job in windows in its logs. The same check upgrades a running cluster of that commit, with archives.

## The old release's programs

| Program | On the new code |
|---|---|
| The Python of the README and of the pages | All run unchanged but two. The second optimizer in `saving.md` needs `rows_state="reset"`, and `serving.md` counted versions from 1. The changelog has both steps |
| `demo.py`, `serve.py`, `train_to_score.py`, `train.py`, `with_torchrec.py` | Run unchanged |
| Public names, parameters, flags and variables | The changelog names each that is gone |
| The pages' commands for checkpoints, exports and imports, and most of their fragments, once by hand, with folders for S3 | Run, except the import of a folder without an index, which has its step |
| `with_torchft.py`, `ray_train.py`, `movielens.py`, and the fragments for torchft and gRPC with TLS | **Not run here.** The three files are unchanged, and `make test` runs the first |

## Other machines

| Check | Result |
|---|---|
| `make demo` in a fresh clone of `6c2ca13e` | Passed: 52,085,388 updates acknowledged and applied, through a server's death. With its build it took 36 minutes of CPU |
| `make test-wheel` there | Passed. The wheel has 17.6 MB, and runs the README and the guides where there is no Rust |
| `make test-arm` | All 123 tests of the rows and the wire passed on the final code, under emulation. Only Rust 1.94 could be had for ARM, so `cold_path` was enabled as an unstable feature |
| PyTorch 2.6 | Over 3,500 tests of `tests/pytorch` ran in parts, at `fa3f4db3` or `6c2ca13e`. Those of windows, stacked modules and teams passed, and the failures are below. The twins and the documents did not run |

**`make test-old-torch` could not have installed anything,** since torchft 0.2.0 refuses PyTorch 2.6. And that version's ONNX exporter fails on a plain `BatchNorm1d` with the newest `onnxscript`, and on others with protobuf 7.
The target now leaves out the first and pins the others. We checked that pip resolves its list, and ran the tests on conda-forge's build for CPUs. The target itself did not run, for lack of disk.

| Failure on 2.6 | Outcome |
|---|---|
| A strict export of a converted model raised PyTorch's error about tensor subclasses, as in 0.4 | It now raises ours, which names the remedy |
| `set_optimizer_state_dict` raises for embank's optimizer around an Adam that holds the tables | That version drops the settings of a group without parameters. The guide says so, and the case is skipped there |
| The test of signals in collectives miscounted, since `gather_object` there uses the function that it counts | The test allows for that on 2.6 alone |
| Once, a rank of `examples/train.py` hung after its last step, and did not heed SIGTERM | **Not traced.** It resembles [Gloo's hang at exit](../bugs/testing/test-ranks-aborted-at-exit.md). A rerun passed, as did 14 short runs on 2.6 and 2 on the newest, some with Gloo's threads starved |

## A GPU

**This version has not run on a GPU.** We asked for a machine eight times in 90 minutes, and none could be started. So there is no timing, and NCCL has still never summed the hot rows. The tests for a GPU pass as `cpu-as-gpu`.

No test had more than one rank on NCCL. Under `make test-cuda`, the loops of `test_loops_in_windows.py` and a resumed job now use NCCL for DDP, FSDP2 and the hot rows' sum. Ranks that must share a GPU pass for separate machines there.
That set-up has itself run only on Gloo, so its first failure may be its own.

Reading that path found one fault. The sum's groups are meant never to time out, since only the caller may give up. NCCL's kept PyTorch's default of ten minutes, after which its watchdog ends the process,
although the guide gives clients of archives a timeout of fifteen. Both kinds now get the same limit. The test of that has a stand-in for the group.

## Two strays

**The RPC peer's servers outlived a killed test** because they began to watch their standard input only after all workers had joined. A new test closes it before that, and waited in vain for two minutes without the fix.

**A server died of SIGHUP.** The audit's nodes were in the session of the shell that began the run. We started three, paused one, and let the shell end: the paused one died of SIGHUP in three of four ways of starting the run, and in none once each node had a session of its own.
That fits the earlier [seeds 517 and 519](audit.md), and the paused benchmark worker that died as its shell ended. The stray's own log is gone, so we do not know that it was paused.
