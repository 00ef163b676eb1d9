"""`embank bench` on real processes: that its figures are true, and that its check can fail."""

import json
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from traces.sessions import Sessions
from traces.shows import Shows

import embank
from embank.workloads import Stream
from harness import Cluster, embank_command, free_port, run_embank, wait_until
from harness.process import PATIENCE_S
from known_issues import expect, known_issue

SMALL = "--servers 2 --workers 3 --batch 64 --dim 8 --heldout 1k"
IN_WINDOWS = "--barrier --stride 4 --no-ramp"


def run(flags, **environment):
    return run_embank("bench", *flags.split(), env=environment)


def report(flags):
    result = run(f"{flags} --json")
    assert result.returncode == 0, result.stderr
    figures = json.loads(result.stdout)
    assert figures["verified"]
    return figures


def write_trace(folder, workers, samples):
    for worker in [*range(workers), None]:
        stem = "heldout" if worker is None else f"worker-{worker:05}"
        ids, labels = Stream("clicks", worker=worker).take(samples)
        np.save(folder / f"{stem}.ids.npy", ids)
        np.save(folder / f"{stem}.labels.npy", labels)


def test_an_uncached_run_counts_exactly_what_the_workload_holds():
    figures = report(f"--workload standin {SMALL} --steps 20 --warmup 5 --no-cache --prefetch 0")
    streams = [Stream("standin", worker=worker) for worker in range(3)]
    distinct = np.array([[len(np.unique(stream.take(64)[0])) for _ in range(20)] for stream in streams])
    assert figures["lookups"] == 3 * 15 * 64 * 26
    assert figures["distinct_rows"] == figures["rows_pulled"] == distinct[:, 5:].sum()
    assert figures["check"]["updates_applied"] == distinct.sum()
    assert figures["check"]["rows_read_back"] == figures["check"]["rows_in_table"]


def test_bytes_include_replication():
    flags = "--workload standin --rows 20k --fill --workers 2 --steps 30 --no-cache --no-labels --wire f32"
    figures = report(flags)
    assert figures["check"]["rows_in_table"] == 20_000
    payload = 256 * (figures["rows_pulled"] + 2 * figures["rows_pushed"])
    assert figures["bytes_per_sample"] * figures["samples"] > 0.98 * payload


def test_one_worker_learns_what_the_synchronous_reference_learns():
    flags = "--workload clicks --workers 1 --batch 256 --dim 8 --steps 200 --heldout 20k"
    real, reference = report(f"{flags} --no-cache --prefetch 0"), report(f"{flags} --peer synchronous")
    assert real["heldout_log_loss"] == pytest.approx(reference["heldout_log_loss"], rel=1e-5)
    assert real["training_log_loss"] == pytest.approx(reference["training_log_loss"], rel=1e-5)
    assert real["training_log_loss"] == pytest.approx(real["heldout_log_loss"], rel=0.2)
    assert real["heldout_auc"] > 0.6


@pytest.mark.parametrize("workload", ["standin", "longtail", "shop", "storm"])
def test_every_workload_is_learned_and_scored(workload):
    flags = f"--workload {workload} --workers 2 --batch 128 --dim 4 --heldout 10k --peer synchronous"
    early, late = report(f"{flags} --steps 2"), report(f"{flags} --steps 200")
    assert late["heldout_log_loss"] < early["heldout_log_loss"]
    assert late["heldout_auc"] > early["heldout_auc"] + 0.02


def test_the_loss_exposes_a_worker_that_drops_the_updates_of_cold_rows():
    flags = "--workload shop --workers 1 --dim 8 --steps 600 --heldout 100k --no-cache --prefetch 0"
    assert (
        report(f"{flags} --drop-cold-updates 4")["heldout_log_loss"]
        > 1.001 * report(flags)["heldout_log_loss"]
    )


@pytest.mark.parametrize("schedule", ["", "--lr-warmup 30", "--lr-decay"])
def test_hosts_without_slack_learn_what_the_synchronous_reference_learns(schedule):
    flags = f"--workload shop {SMALL} --hosts 2 --barrier --steps 60"
    real, reference = (report(f"{flags} {schedule} {it}") for it in ("--slack 0", "--peer synchronous"))
    assert real["heldout_log_loss"] == pytest.approx(reference["heldout_log_loss"], rel=1e-5)
    assert real["saving"] == 1
    assert (reference["digest"] == report(f"{flags} --peer synchronous")["digest"]) == (not schedule)


@pytest.mark.parametrize("wire", ["f32", "int8", "compact"])
def test_a_synchronous_job_ends_with_the_same_bits_whatever_its_threads_and_timing(wire):
    flags = f"--workload shop {SMALL} --shards 4 --hosts 2 --barrier --steps 150 --slack 0.3 --wire {wire}"
    first = report(flags)
    assert first["saving"] > 1.1
    assert first["rows_peeked"] > 0
    for timing in [
        "",
        "--cache-threads 1 --threads 1 --step-ms 2",
        "--pause-workers 0.5 --pause-seconds 1.5",
    ]:
        again = report(f"{flags} {timing}")
        assert (again["digest"], again["unrepeatable_events"]) == (first["digest"], 0), timing
    assert report(f"{flags} --slack 0.31")["digest"] != first["digest"]


def test_a_killed_server_does_not_change_a_synchronous_job_s_bits():
    flags = f"--workload shop {SMALL} --servers 3 --shards 6 --hosts 2 --barrier --steps 200 --step-ms 2"
    calm, disturbed = report(flags), report(f"{flags} --kill-server")
    assert disturbed["server_killed_at_s"] > 0
    assert disturbed["digest"] == calm["digest"]


def test_twelve_servers_tolerate_one_loss_unless_told():
    flags = f"--workload standin {SMALL} --servers 12 --shards 2 --barrier --steps 20 --no-cache"
    usual, archived = report(flags), report(f"{flags} --tolerate 2")
    assert (usual["setting"]["tolerate"], archived["setting"]["tolerate"]) == (1, 2)
    assert archived["digest"] == usual["digest"]
    # Each entry of the log crosses the network once more.
    assert archived["bytes_per_sample"] > 1.1 * usual["bytes_per_sample"]


def test_a_job_in_windows_ends_with_the_same_bits_through_a_killed_server():
    flags = f"--workload shop {SMALL} --servers 3 --shards 6 --hosts 2 --steps 200 --step-ms 2 {IN_WINDOWS}"
    calm, disturbed = report(flags), report(f"{flags} --kill-server")
    assert calm["setting"]["no_ramp"] and calm["steps_in_windows"] == 199
    assert calm["hot_rows"] > 10
    # Two hosts together send each float twice, in two bytes.
    assert calm["all_reduce_bytes"] == pytest.approx(199 * calm["hot_rows"] * 8 * 4, rel=0.1)
    assert disturbed["server_killed_at_s"] > 0
    assert disturbed["digest"] == calm["digest"]


@pytest.mark.parametrize("meeting", ["--barrier", IN_WINDOWS])
def test_free_rows_need_no_server_and_keep_the_barrier(meeting):
    pause = "--pause-workers 0.5 --pause-seconds 1"
    figures = report(f"--workload shop {SMALL} --hosts 2 --steps 20 --free-rows {pause} {meeting}")
    assert (figures["samples"], figures["setting"]["servers"], figures["server_cpu_s"]) == (20 * 3 * 64, 0, 0)
    assert figures["wait_ms"]["max"] > 500


def test_frames_and_bytes_leave_out_the_drain():
    flags = f"--workload clicks {SMALL} --hosts 2 --barrier --steps 6 --no-adaptive --link-mbit 10000"
    short, long = (report(f"{flags} --write-bound {it} --read-bound {it}") for it in (34, 514))
    assert long["drain_bytes"] > 2 * short["drain_bytes"]
    assert long["counters"]["frames_sent"] < 1.5 * short["counters"]["frames_sent"]
    assert long["bytes_per_sample"] < 1.5 * short["bytes_per_sample"]


def test_a_table_of_the_same_name_is_left_alone(tmp_path):
    with Cluster(tmp_path, servers=2) as cluster, embank.connect(cluster.address) as client:
        names = [client.table(it, dim=1).name for it in ("embank-bench", "embank-bench-2")]
        report(f"--workload shop --cluster {cluster.address} --workers 2 --steps 3 --heldout 1k")
        assert [it.name for it in client.tables()] == names
        assert [client.table_stats(it) for it in names] == [(0, 0), (0, 0)]


def test_more_slack_moves_fewer_rows():
    flags = f"--workload clicks {SMALL} --barrier --steps 200"
    default, loose = report(flags), report(f"{flags} --slack 1")
    assert default["host_rows"] == loose["host_rows"] == loose["distinct_rows"]
    assert 1 < default["saving"] < 0.9 * loose["saving"]


@pytest.mark.parametrize("meeting", ["", "--barrier", IN_WINDOWS])
def test_workers_that_share_a_cache_agree_on_the_end_of_a_timed_run(meeting):
    figures = report(f"--workload shop {SMALL} --workers 4 --hosts 2 --seconds 1 {meeting}")
    assert figures["samples"] % (4 * 64 if meeting else 2 * 64) == 0
    assert figures["handover_ms"]["p50"] > 0


@pytest.mark.parametrize("meeting", ["", "--barrier", IN_WINDOWS])
def test_a_worker_with_a_short_trace_does_not_hold_up_the_others(tmp_path, meeting):
    write_trace(tmp_path, workers=3, samples=1000)
    for path in tmp_path.glob("worker-00001.*"):
        np.save(path, np.load(path)[:100])
    assert report(f"--trace {tmp_path} {SMALL} --hosts 2 --lr-decay {meeting}")["samples"] == 2100


def test_a_trace_is_replayed_once_and_scored(tmp_path):
    write_trace(tmp_path, workers=3, samples=1000)
    figures = report(f"--trace {tmp_path} {SMALL}")
    assert figures["samples"] == 3000
    assert 0.4 < figures["heldout_log_loss"] < 0.7


def write_clicks(folder, name, stream, samples):
    """Eight fields of 5,000 ids, whose labels come from a factorisation machine."""
    draw = np.random.default_rng([2, stream])
    ids = draw.zipf(1.15, (samples, 8)) % 5000 + np.arange(8) * 5000
    rows = 0.35 * np.random.default_rng(2).normal(size=(8 * 5000, 4))[ids]
    pairs = 0.5 * (rows[..., 1:].sum(1) ** 2 - (rows[..., 1:] ** 2).sum(1)).sum(1)
    labels = draw.random(samples) < 1 / (1 + np.exp(1 - rows[..., 0].sum(1) - pairs))
    np.save(folder / f"{name}.ids.npy", ids.astype(np.uint64))
    np.save(folder / f"{name}.labels.npy", labels.astype(np.float32))


@known_issue("The defaults can cost 0.2% of log loss where the learning rate is far too low")
def test_the_defaults_keep_to_the_aim_on_a_model_that_wants_a_higher_rate(tmp_path):
    """Both runs repeat to the bit."""
    for worker in range(4):
        write_clicks(tmp_path, f"worker-{worker:05}", worker, 600 * 256)
    write_clicks(tmp_path, "heldout", 99, 50_000)
    flags = f"--trace {tmp_path} --servers 1 --shards 2 --durability memory --workers 4 --batch 256 --dim 16"
    reference = json.loads(run(f"{flags} --lr 0.03125 --peer synchronous --json").stdout)
    rise = report(f"{flags} --lr 0.03125 --barrier")["heldout_log_loss"] / reference["heldout_log_loss"] - 1
    expect(rise <= 0.0005, f"log loss rose by {rise:.3%}")


def test_fickle_sessions_keep_to_the_aim_by_leaving_windows(tmp_path):
    """Both runs repeat to the bit."""
    Sessions(steps=20, swing=1.5, taste=0, step_samples=256).write(tmp_path, workers=2, seed=0)
    flags = f"--trace {tmp_path} --servers 1 --durability memory --workers 2 --batch 128 --dim 16 --lr 0.0625"
    real, reference = report(f"{flags} --barrier --stride 4"), report(f"{flags} --peer synchronous")
    assert 0 < real["steps_in_windows"] < 200
    assert real["heldout_log_loss"] / reference["heldout_log_loss"] - 1 <= 0.0005


def test_regulars_keep_to_the_aim_by_leaving_windows(tmp_path):
    """Both runs repeat to the bit."""
    Shows(step_samples=256, listeners=2500, visits=625).write(tmp_path, workers=2, seed=0)
    flags = f"--trace {tmp_path} --servers 1 --durability memory --workers 2 --batch 128 --dim 16 --lr 0.0625"
    real, reference = report(f"{flags} --barrier --stride 4"), report(f"{flags} --peer synchronous")
    assert 0 < real["steps_in_windows"] < 1000
    assert real["heldout_log_loss"] / reference["heldout_log_loss"] - 1 <= 0.0005


def test_the_default_slack_keeps_to_the_aim_on_tagged_visits(tmp_path):
    """Both runs repeat to the bit."""
    shows = Shows(step_samples=64, listeners=5000, visits=150, has_visit_rows=True, bag=60)
    shows.write(tmp_path, workers=2, seed=0)
    flags = f"--trace {tmp_path} --servers 1 --durability memory --workers 2 --batch 32 --dim 16 --lr 0.0177"
    real, reference = report(f"{flags} --barrier"), report(f"{flags} --peer synchronous")
    assert real["counters"]["rows_without_slack"] > 0
    assert real["heldout_log_loss"] / reference["heldout_log_loss"] - 1 <= 0.0005


def test_a_bad_trace_file_is_named(tmp_path):
    write_trace(tmp_path, workers=3, samples=100)
    np.save(tmp_path / "worker-00002.labels.npy", np.full(100, 7, np.float32))
    result = run(f"--trace {tmp_path} {SMALL}")
    assert result.returncode != 0
    assert "worker-00002.labels.npy" in result.stderr


def test_updates_add_up_through_slow_paused_and_killed_workers_and_a_killed_server():
    faults = "--slow-workers 0.2 --pause-workers 0.2 --pause-seconds 1 --kill-workers 0.2 --kill-server"
    flags = "--workload visits --servers 3 --workers 5 --batch 64 --dim 8 --heldout 1k"
    figures = report(f"{flags} --steps 200 --step-ms 5 {faults}")
    assert figures["server_killed_at_s"] > 0
    assert figures["check"]["updates_in_doubt"] > 0


def test_a_barrier_makes_everyone_wait_for_a_paused_worker():
    figures = report(f"--workload standin {SMALL} --steps 20 --barrier --pause-workers 0.3 --pause-seconds 1")
    assert figures["wait_ms"]["max"] > 500


def test_the_check_catches_a_shard_that_drops_updates():
    planted = {"PYTHONPATH": str(Path(__file__).parents[1] / "target/planted")}
    result = run(
        f"--workload standin {SMALL} --steps 100", EMBANK_PLANTED="acknowledged-but-dropped", **planted
    )
    assert result.returncode != 0
    assert "the updates do not add up" in result.stderr


def test_the_torch_rpc_peer_gets_the_same_batches():
    flags = "--workload standin --servers 2 --workers 2 --batch 64 --dim 8 --steps 20 --heldout 1k"
    assert report(f"{flags} --peer torch-rpc")["distinct_rows"] == report(flags)["distinct_rows"]


def test_the_torch_rpc_peer_takes_the_same_step_as_the_synchronous_reference():
    flags = "--workload shop --workers 1 --batch 4096 --dim 8 --steps 1 --lr 0.1 --heldout 10k"
    peer, reference = report(f"{flags} --peer torch-rpc"), report(f"{flags} --peer synchronous")
    assert peer["distinct_rows"] == peer["rows_pushed"] == reference["distinct_rows"]
    assert peer["heldout_log_loss"] == pytest.approx(reference["heldout_log_loss"], rel=1e-6)


@pytest.mark.parametrize(("wire", "row_bytes"), [("f32", 256), ("f16", 128), ("int8", 66)])
def test_the_torch_rpc_peer_learns_in_each_wire_format_and_sends_little_else(wire, row_bytes):
    flags = (
        f"--workload clicks --workers 2 --hosts 2 --link-mbit 10000 --steps 60 --heldout 10k --wire {wire}"
    )
    figures = report(f"{flags} --peer torch-rpc --barrier --prefetch 1")
    assert figures["heldout_auc"] > 0.65
    rows, traffic = figures["distinct_rows"] / figures["samples"], figures["server_bytes_per_sample"]
    # A row's id goes in twice: to ask for it, and with its gradient.
    assert 0.99 < traffic["inward"] / (rows * (row_bytes + 16)) < 1.2
    assert 0.95 < traffic["outward"] / (rows * row_bytes) < 1.2


def test_a_server_of_the_torch_rpc_peer_ends_with_its_parent_before_any_worker_has_come():
    command = [sys.executable, "-m", "embank_bench.torch_rpc", "server", f"127.0.0.1:{free_port()}/1/1", "0"]
    done = subprocess.run(command, input="", capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 0, done.stderr


def test_embank_refuses_the_wire_format_that_only_the_peer_has():
    assert "only --peer torch-rpc" in run("--workload clicks --wire f16").stderr


def test_each_host_is_behind_its_own_capped_link_and_the_second_copy_is_counted():
    links = "--hosts 2 --link-mbit 10000 --host-link-mbit 20 --wire f32"
    figures = report(f"--workload standin --workers 4 --batch 64 --steps 15 --heldout 1k --no-cache {links}")
    pushed = 256 * figures["rows_pushed"]
    assert figures["seconds"] > 0.9 * pushed / 2 / (20e6 / 8)
    assert figures["server_bytes_per_sample"]["inward"] * figures["samples"] > 2 * pushed
    assert figures["bytes_per_sample"] > figures["server_bytes_per_sample"]["inward"]


def test_the_workers_of_a_host_share_a_cache_and_so_move_fewer_rows():
    flags = f"--workload shop {SMALL} --steps 20 --hosts 1 --barrier"
    shared, separate = report(flags), report(f"{flags} --separate-caches")
    assert (shared["setting"]["caches"], separate["setting"]["caches"]) == (1, 3)
    assert shared["verified"]
    assert shared["lookups"] == separate["lookups"]
    assert shared["counters"]["updates_acknowledged"] == shared["distinct_rows"]
    assert shared["host_rows"] < separate["host_rows"] == separate["distinct_rows"]
    assert 0 < shared["rows_pulled"] < 0.8 * separate["rows_pulled"]


def test_a_run_that_cannot_fit_in_memory_is_refused_beforehand():
    result = run("--workload longtail --fill")
    assert result.returncode != 0
    assert "of memory" in result.stderr


def test_workers_join_from_elsewhere_and_the_table_is_dropped(tmp_path):
    def listens():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    with Cluster(tmp_path, servers=2) as cluster, ThreadPoolExecutor() as pool:
        port = free_port()
        flags = f"--workload storm --cluster {cluster.address} --workers 3 --steps 5 --heldout 1k"
        collector = pool.submit(report, f"{flags} --listen 127.0.0.1:{port}")
        wait_until(listens, "the collector listens")
        hosts = pool.map(run, [f"--join 127.0.0.1:{port} --workers {workers}" for workers in (1, 2)])
        assert [host.returncode for host in hosts] == [0, 0]
        assert sum(second["samples"] for second in collector.result()["timeline"]) == 3 * 5 * 512
        with embank.connect(cluster.address) as client:
            assert not client.tables()


def test_a_killed_bench_leaves_no_process_and_no_file(tmp_path):
    def others_in_session():
        stats = (
            read_or_nothing(path).rpartition(")")[2].split() for path in Path("/proc").glob("[0-9]*/stat")
        )
        return sum(stat[3] == str(bench.pid) and stat[0] != "Z" for stat in stats if stat)

    flags = f"--workload standin {SMALL} --seconds 600 --step-ms 50 --data {tmp_path} --no-memory-check"
    bench = subprocess.Popen([*embank_command(), "bench", *flags.split()], start_new_session=True)
    wait_until(lambda: others_in_session() >= 8, "servers and workers run")
    bench.kill()
    bench.wait()
    wait_until(lambda: others_in_session() == 0, "all are gone")
    assert not list(tmp_path.iterdir())


def read_or_nothing(path):
    try:
        return path.read_text()
    except OSError:
        return ""
