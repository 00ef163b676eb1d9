"""How a client ends, is copied and is interrupted, and what it says when the cluster is gone."""

import gc
import os
import pickle
import select
import signal
import socket
import socketserver
import subprocess
import sys
import textwrap
import threading
import time
from contextlib import suppress

import numpy as np
import pytest
import torch

import embank
from harness import NO_CACHE, Cluster, free_port, wait_until
from harness.process import PATIENCE_S, is_running, pause

EVERY_SHARD = np.arange(100)
ONES = np.ones((100, 2), np.float32)
BOUNDS_ONLY = embank.Staleness(adaptive=False)


def start_python(code, **options):
    command = [sys.executable, "-c", "import embank, os, sys\n" + textwrap.dedent(code)]
    pipe = subprocess.PIPE
    return subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, text=True, **options)


def run_python(code, **options):
    process = start_python(code, **options)
    output, errors = process.communicate(timeout=PATIENCE_S)
    assert (process.returncode, errors) == (0, "")
    return output


def hold_updates(table):
    """Make five updates to row 1, of which the cache holds some back."""
    for _ in range(5):
        table.lookup([1])
        table.update([1], [[1, 1]])
    assert table.stats().dirty_rows == 1


def test_leaving_the_with_block_flushes_even_on_an_exception(client, new_table):
    with pytest.raises(ZeroDivisionError), embank.connect(client.address) as worker:
        table = new_table(worker, staleness=BOUNDS_ONLY)
        hold_updates(table)
        raise ZeroDivisionError
    assert new_table().read([1])[1] == [5]
    assert table.stats().updates_acknowledged == 5
    worker.close()
    for call in lambda: table.lookup([1]), table.flush, worker.tables:
        with pytest.raises(embank.Error, match="closed"):
            call()


def test_a_program_that_just_ends_flushes_and_never_imports_torch(client, new_table, name):
    table = new_table(staleness=BOUNDS_ONLY)
    run_python(f"""
        def train():
            table = embank.connect({client.address!r}).table({name!r})
            for _ in range(5):
                table.lookup([1])
                table.update([1], [[1, 1]])
            assert table.stats().dirty_rows == 1
        train()
        assert "torch" not in sys.modules
    """)
    assert table.read([1])[1] == [5]


def test_a_forked_child_gets_a_clear_error_and_can_connect_afresh(client, new_table, name):
    table = new_table(staleness=BOUNDS_ONLY)
    output = run_python(f"""
        import warnings; warnings.simplefilter("ignore", DeprecationWarning)
        with embank.connect({client.address!r}) as client:
            table = client.table({name!r})
            table.update([1], [[1, 1]])
            if os.fork() == 0:
                try:
                    table.lookup([1])
                except embank.Error as error:
                    print(error)
                embank.connect(client.address).table({name!r}).update([1], [[1, 1]])
                sys.exit()
            assert os.wait()[1] == 0
            table.update([1], [[1, 1]])
    """)
    assert "before a fork" in output
    assert table.read([1])[1] == [3]


def test_a_forked_child_that_exits_leaves_a_local_clusters_files_alone():
    run_python("""
        import warnings; warnings.simplefilter("ignore", DeprecationWarning)
        with embank.local() as client:
            data = client.status()["servers"][0]["data"]
            if os.fork() == 0:
                sys.exit()
            assert os.wait()[1] == 0 and os.path.isdir(data)
        assert not os.path.exists(data)
    """)


def test_a_signal_during_the_first_call_with_an_array_raises_what_its_handler_does():
    run_python("""
        import numpy, signal

        def raise_own_error(*_):
            raise ZeroDivisionError

        def signal_at_the_first_chance(frame, event, _):
            # That is when native code first runs Python's, or else when the call returns.
            caller = frame if event == "return" else frame.f_back
            if caller and caller.f_code is call.__code__:
                signal.raise_signal(signal.SIGUSR1)

        def call(ids):
            embank._native.Batch(ids)

        ids = numpy.arange(3, dtype="uint64")
        signal.signal(signal.SIGUSR1, raise_own_error)
        try:
            sys.setprofile(signal_at_the_first_chance)
            call(ids)
        except ZeroDivisionError:
            pass
        else:
            sys.exit("no signal came")
    """)


def test_a_pickle_holds_an_address_and_no_token(client, new_table):
    with embank.connect(client.address, token="hunter2") as worker:
        pickled = pickle.dumps((new_table(worker), embank.Batch([[1, 1]])))
        assert b"hunter2" not in pickled and "hunter2" not in repr(worker)
    run_python(f"import pickle; table, batch = pickle.loads({pickled!r}); table.update(batch, [[1, 2]])")
    assert new_table().read([1])[0].tolist() == [[-1, -2]]


def test_a_pickled_client_keeps_its_cache_config(connect):
    assert pickle.loads(pickle.dumps(connect(bytes="1MiB"))).cache == embank.CacheConfig(bytes="1MiB")


def test_errors_survive_pickling():
    error = pickle.loads(pickle.dumps(embank.UpdatesLost("why", refused=1, unknown=2)))
    assert (str(error), error.refused, error.unknown) == ("why", 1, 2)


def test_a_local_cluster_keeps_its_folder_to_itself_and_its_tables_for_next_time(tmp_path, new_table):
    with embank.local(tmp_path) as first:
        hold_updates(new_table(first, staleness=BOUNDS_ONLY))
        _, errors = start_python(f"embank.local({str(tmp_path)!r})").communicate(timeout=PATIENCE_S)
        assert "embank.Error" in errors and "in use" in errors
    with embank.local(tmp_path) as second:
        assert new_table(second).lookup([1]).tolist() == [[-5, -5]]


def test_a_local_cluster_and_its_temporary_folder_do_not_outlive_a_killed_program():
    program = start_python("""
        client = embank.local()
        print(*map(client.status()["servers"][0].get, ["pid", "data"]), flush=True)
        input()
    """)
    server, data = program.stdout.readline().split()
    assert is_running(int(server))
    program.kill()
    program.communicate()
    wait_until(lambda: not is_running(int(server)) and not os.path.exists(data), "the server ends")


@pytest.mark.parametrize("has_path", [False, True])
def test_running_a_notebooks_cell_again_leaves_no_clusters_behind(tmp_path, has_path):
    cell = f"""if True:
        client = embank.local({str(tmp_path) if has_path else None!r})
        bag = embank.torch.EmbeddingBag(client.table("ads", dim=2))
        sparse = embank.torch.Optimizer(bag)
        bag.cycle = [bag]
        bag(torch.tensor([[7]])).sum().backward()
        sparse.step()
    """
    notebook, servers = {"embank": embank, "torch": torch}, []
    gc.disable()  # A notebook that is mostly idle seldom collects its oldest objects.
    try:
        for _ in range(5):
            exec(cell, notebook)
            servers.append(notebook["client"].status()["servers"][0]["pid"])
    finally:
        gc.enable()
    assert sum(map(is_running, set(servers))) <= 2, "the latest, and the one whose names it took"
    notebook.clear()
    gc.collect()
    assert not any(map(is_running, servers))
    if has_path:
        with embank.local(tmp_path) as client:
            assert client.table_stats("ads") == (1, 5)


@pytest.mark.parametrize("ending", ["exit", "dropped", "fork", "spawn"])
def test_a_flush_that_fails_with_nobody_to_tell_sets_the_exit_status(tmp_path, ending):
    with Cluster(tmp_path, servers=1, shards=1) as cluster:
        train = f"""if True:
            import embank, os, signal
            table = embank.connect({cluster.address!r}, timeout=3).table("t", dim=1)
            table.read([0])
            os.kill({cluster.servers[0].pid}, signal.SIGKILL)
            table.update([1], [[1]])
        """
        code = {"exit": f"exec({train!r})", "dropped": f"exec({train!r}); del table"}.get(
            ending,
            f"child = multiprocessing.get_context({ending!r}).Process(target=exec, args=({train!r}, {{}})); "
            "child.start(); child.join(); sys.exit(child.exitcode)",
        )
        program = start_python(f"""
            import atexit, multiprocessing
            log = open({str(tmp_path / "log")!r}, "w")
            atexit.register(log.write, "still written")
            {code}
        """)
        _, errors = program.communicate(timeout=PATIENCE_S)
    assert "UpdatesLost" in errors and program.returncode == 120
    assert (tmp_path / "log").read_text() == "still written"


def test_updates_that_a_restore_has_shut_out_set_the_exit_status_too(tmp_path):
    program = start_python(f"""
        client = embank.local()
        table = client.table("t", dim=1, staleness=embank.Staleness(adaptive=False))
        client.checkpoint({str(tmp_path)!r})
        for _ in range(5):
            table.lookup([1])
            table.update([1], [[1]])
        client.restore({str(tmp_path)!r}, overwrite=True)
        client.table("t")
    """)
    _, errors = program.communicate(timeout=PATIENCE_S)
    assert "UpdatesLost" in errors and program.returncode == 120


def test_connecting_skips_dead_coordinators_and_times_out_with_the_reason(client):
    nobody = f"127.0.0.1:{free_port()}"
    for _ in range(4):
        embank.connect([nobody, client.address]).close()
    with pytest.raises(embank.Unavailable, match=f"{nobody}: Connection refused"):
        embank.connect(nobody, timeout=0.5)


def test_calls_time_out_while_the_server_is_silent_and_nothing_accepted_is_lost(tmp_path, new_table):
    with (
        Cluster(tmp_path, servers=1, shards=2) as cluster,
        embank.connect(cluster.address, timeout=3, cache=NO_CACHE) as client,
    ):
        table = new_table(client, staleness=embank.Staleness(write_bound=1))
        table.read([0])  # A first update waits until the client has heard the table's generation.
        cluster.servers[0].pause()
        table.update(EVERY_SHARD, ONES)
        for call in lambda: table.update(EVERY_SHARD, ONES), lambda: table.lookup([1000]), table.flush:
            began = time.monotonic()
            with pytest.raises(embank.Unavailable, match=r"shard \d"):
                call()
            assert time.monotonic() - began >= 3
        cluster.servers[0].resume()
        wait_until(lambda: table.stats().updates_pending == 0, "the retries get through")
        assert client.table_stats(table.name) == (100, 100)


def test_a_client_that_has_heard_from_no_shard_accepts_no_update(tmp_path, new_table):
    with (
        Cluster(tmp_path, servers=1, shards=2) as cluster,
        embank.connect(cluster.address, timeout=3) as client,
    ):
        table = new_table(client)
        cluster.servers[0].kill()
        with pytest.raises(embank.Unavailable, match=r"shard \d"):
            table.update(EVERY_SHARD, ONES)
        assert table.stats().updates_accepted == 0


def test_closing_without_a_cluster_counts_what_is_lost(tmp_path, new_table):
    with Cluster(tmp_path, servers=1, shards=2) as cluster:
        client = embank.connect(cluster.address, timeout=3, cache=NO_CACHE)
        table = new_table(client)
        table.update(EVERY_SHARD, ONES)
        table.flush()
        cluster.servers[0].pause()
        table.update(EVERY_SHARD, ONES)
        with pytest.raises(embank.UpdatesLost) as lost:
            client.close()
        assert lost.value.refused + lost.value.unknown == 100 and lost.value.unknown > 0


@pytest.mark.parametrize("call", ["table.lookup([1])", "table.flush()", "client.table_stats('t')"])
def test_ctrl_c_ends_a_blocked_call_which_did_not_hold_the_gil(tmp_path, call):
    with Cluster(tmp_path, servers=1, shards=1) as cluster:
        code = f"""
            import threading
            with embank.connect({cluster.address!r}, timeout=1e9) as client:
                table = client.table("t", dim=1)
                table.read([0])
                print("open", flush=True)
                input()
                table.update([2], [[1]])
                threading.Timer(0.5, print, ["blocked"], {{"flush": True}}).start()
                {call}
        """
        # A shell starts background jobs with Ctrl-C ignored, and children inherit that.
        program = start_python(code, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
        assert program.stdout.readline() == "open\n"
        cluster.servers[0].pause()
        print(file=program.stdin, flush=True)
        assert program.stdout.readline() == "blocked\n"
        os.kill(program.pid, signal.SIGINT)
        _, errors = program.communicate(timeout=PATIENCE_S)
        assert "\nKeyboardInterrupt\n" in errors and "UpdatesLost" in errors


class Relay(socketserver.ThreadingTCPServer):
    """Passes connections on to `port`. Those made before `fall_silent` then carry nothing, but stay open."""

    daemon_threads = True

    def __init__(self, port):
        super().__init__(("127.0.0.1", 0), None)
        self.port, self.generation = port, 0
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def fall_silent(self):
        self.generation += 1

    def finish_request(self, caller, _address):
        generation = self.generation
        with socket.create_connection(("127.0.0.1", self.port)) as server, suppress(OSError):
            while True:
                source = select.select([caller, server], [], [])[0][0]
                if not (data := source.recv(1 << 16)):
                    return
                if generation == self.generation:
                    (server if source is caller else caller).sendall(data)


def test_a_connection_that_falls_silent_is_replaced_though_the_routes_do_not_change(tmp_path, new_table):
    with Relay(free_port()) as relay:
        flags = ["--listen", f"127.0.0.1:{relay.port}", "--advertise", f"127.0.0.1:{relay.server_address[1]}"]
        with (
            Cluster(tmp_path, 1, 2, server_flags=flags) as cluster,
            embank.connect(cluster.address, cache=NO_CACHE) as client,
        ):
            table = new_table(client)
            for _ in range(2):
                table.update(EVERY_SHARD, ONES)
                table.flush()
                relay.fall_silent()
            assert client.table_stats(table.name) == (100, 200)
        relay.shutdown()


@pytest.mark.parametrize("method", ["fork", "forkserver", "spawn"])
def test_a_multiprocessing_child_that_just_returns_flushes(client, new_table, name, method):
    table = new_table(staleness=BOUNDS_ONLY)
    child = f"""if True:
        import embank
        table = embank.connect({client.address!r}).table({name!r})
        for _ in range(5):
            table.lookup([1])
            table.update([1], [[1, 1]])
    """
    run_python(f"""
        import multiprocessing
        multiprocessing.get_context({method!r}).Process(target=exec, args=({child!r}, {{}})).start()
    """)
    assert table.read([1])[1] == [5]


def test_a_local_cluster_ignores_settings_that_are_meant_for_a_real_one(monkeypatch):
    monkeypatch.setenv("EMBANK_ETCD", f"http://127.0.0.1:{free_port()}")
    monkeypatch.setenv("EMBANK_TOLERATE", "2")
    monkeypatch.setenv("EMBANK_FULL_COPIES", "3")
    monkeypatch.setenv("EMBANK_TLS_CA", "/no/such/file")
    monkeypatch.setenv("EMBANK_TOKEN", "hunter2")
    with embank.local() as client:
        assert client.tables() == []
        monkeypatch.delenv("EMBANK_TLS_CA")
        with pytest.raises(embank.Denied):
            embank.connect(client.address, token="another")


@pytest.mark.parametrize("loses", [False, True])
@pytest.mark.parametrize("finalizers", ["run", "have ended"])
@pytest.mark.parametrize("imported", ["before", "after", "within"])
def test_a_client_that_an_exit_handler_makes_is_flushed(client, new_table, name, imported, finalizers, loses):
    table = new_table(staleness=BOUNDS_ONLY)
    code = f"""if True:
        import atexit, numpy, weakref
        def train():
            global table
            import embank
            table = embank.connect({client.address!r}).table({name!r})
            for _ in range(5):
                table.update([1], table.lookup([1]))
            assert table.stats().dirty_rows == 1
            if {loses}:
                table.client.job("never steps", [table])
                table.update([1], [[1, 1]])
        if {imported == "before"}:
            import embank
        atexit.register(train)
        if {finalizers == "have ended"}:
            weakref.finalize(numpy, int)  # The first one registers the handler that ends them all.
        if {imported == "after"}:
            import embank
    """
    command = [sys.executable, "-c", code]
    done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S, check=False)
    assert table.read([1])[1] == [5]
    assert (done.returncode, "UpdatesLost" in done.stderr) == (120 * loses, loses), done.stderr


@pytest.mark.parametrize("priority", [5, -5])
def test_a_client_that_a_childs_finalizer_makes_is_flushed(client, new_table, name, priority):
    table = new_table(staleness=BOUNDS_ONLY)
    run_python(f"""
        import multiprocessing.util
        def train():
            global table
            table = embank.connect({client.address!r}).table({name!r})
            for _ in range(5):
                table.update([1], table.lookup([1]))
        def work():
            multiprocessing.util.Finalize(None, train, exitpriority={priority})
        child = multiprocessing.get_context("fork").Process(target=work)
        child.start()
        child.join()
        sys.exit(child.exitcode)
    """)
    assert table.read([1])[1] == [5]


@pytest.mark.parametrize("loses", [False, True])
@pytest.mark.parametrize(
    "program",
    [
        "atexit._run_exitfuncs(); train()",
        "train(); atexit._clear()",
        "atexit.register(train); atexit._run_exitfuncs()",
        "atexit._run_exitfuncs(); in_child(train)",
        "in_child(lambda: [atexit._run_exitfuncs(), train()])",
        "after_main_thread(train, atexit._clear)",
        "after_main_thread(atexit._run_exitfuncs, train)",
    ],
)
def test_a_program_that_runs_or_clears_its_exit_handlers_early_still_flushes(
    client, new_table, name, program, loses
):
    table = new_table(staleness=BOUNDS_ONLY)
    done = start_python(f"""
        import atexit, multiprocessing, threading
        def after_main_thread(*calls):
            threading.Thread(target=lambda: [it() for it in (threading.main_thread().join, *calls)]).start()
        def train():
            global table
            table = embank.connect({client.address!r}).table({name!r})
            for _ in range(5):
                table.update([1], table.lookup([1]))
            if {loses}:
                table.client.job("never steps", [table])
                table.update([1], [[1, 1]])
        def in_child(work):
            child = multiprocessing.get_context("fork").Process(target=work)
            child.start()
            child.join()
            sys.exit(child.exitcode)
        {program}
    """)
    _, errors = done.communicate(timeout=PATIENCE_S)
    assert table.read([1])[1] == [5]
    assert (done.returncode, "UpdatesLost" in errors) == (120 * loses, loses), errors


def test_a_local_cluster_waits_for_the_agent_of_trainers_that_have_died(tmp_path):
    program = start_python(f"""
        import numpy as np, signal
        clients = [embank.local({str(tmp_path)!r}) for _ in range(2)]
        bounds = embank.Staleness(adaptive=False)
        settings = dict(optimizer=embank.Sgd(1), init=embank.Zeros(), staleness=bounds)
        tables = [it.table("counts", 1, **settings) for it in clients]
        jobs = [it.client.job("job", [it], trainer=at, trainers=2) for at, it in enumerate(tables)]
        for step in range(5):
            for table, job in zip(tables, jobs):
                table.lookup(range(100))
                job.step([(table, range(100), -np.ones((100, 1), np.float32))])
        print(tables[0].stats().agent.pid, tables[0].stats().dirty_rows, flush=True)
        sys.stdin.read()
    """)
    agent, dirty_rows = map(int, program.stdout.readline().split())
    assert dirty_rows
    pause(agent)
    try:
        program.kill(), program.wait()
        time.sleep(2)  # The cluster would have stopped by now.
    finally:
        os.kill(agent, signal.SIGCONT)

    def reopen():
        with suppress(embank.Error):  # It is still in use.
            return embank.local(tmp_path)

    with wait_until(reopen, "the folder is free") as client:
        assert (client.table("counts").read(EVERY_SHARD)[0] == 10).all()
