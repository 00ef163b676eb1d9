"""Children of a process that has connected draw random numbers of their own, and close their clients."""

import subprocess
import sys
import textwrap

import numpy as np
import pytest

import embank.serving
from harness.process import PATIENCE_S

BOUNDS_ONLY = embank.Staleness(adaptive=False)


def run_script(folder, code, *arguments):
    """From a file, since the children of `multiprocessing` import it."""
    script = folder / "script.py"
    script.write_text("import embank, multiprocessing, os, sys\n" + textwrap.dedent(code))
    command = [sys.executable, "-W", "ignore::DeprecationWarning", script, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S, check=False)


def in_forked_children(folder, client, work, children=2):
    """Have each child run one line, with its own `client` and `number`. Return the values or errors."""
    done = run_script(
        folder,
        f"""
        import numpy as np

        def child(number):
            with embank.connect({client.address!r}) as client:
                barrier.wait()
                try:
                    outcome = {work}
                except (embank.Error, ValueError) as error:
                    outcome = type(error).__name__
                os.write(1, f"{{outcome}}\\n".encode())
                barrier.wait()

        parent, context = embank.connect({client.address!r}), multiprocessing.get_context("fork")
        barrier = context.Barrier({children})
        for number in range({children}):
            context.Process(target=child, args=(number,)).start()
        """,
    )
    assert (done.returncode, done.stderr) == (0, "")
    return sorted(done.stdout.split())


def test_forked_children_import_their_own_tables(tmp_path, client, name):
    weights = "np.full((50_000, 4), number, np.float32)"
    work = f"client.import_table({name!r} + str(number), {weights}, optimizer=embank.Sgd(1), progress=False)"
    assert in_forked_children(tmp_path, client, work, 3) == ["50000"] * 3
    for number in range(3):
        assert (client.table(f"{name}{number}").read(np.arange(50_000))[0] == number).all()


def test_forked_children_give_the_parts_of_their_exports_different_names(tmp_path, client, new_table, name):
    """If they export to one folder, the one that fails deletes the parts that have its prefix."""
    new_table().overwrite([1], [[1, 1]])
    work = f"client.export({name!r}, {str(tmp_path)!r} + f'/{{number}}', progress=False)"
    assert in_forked_children(tmp_path, client, work) == ["1", "1"]
    first, second = ({part.name for part in (tmp_path / it).rglob("part-*")} for it in "01")
    assert first and second and not first & second
    assert embank.serving.Reader(tmp_path / "0").rows == 1


def test_the_later_of_two_forked_trainers_with_one_number_is_refused(tmp_path, client, new_table, name):
    new_table()
    work = f"client.job({name!r}, [client.table({name!r})], trainer=0, trainers=2).trainer"
    assert in_forked_children(tmp_path, client, work) == ["0", "ValueError"]


@pytest.mark.parametrize("method", ["forkserver", "spawn"])
def test_a_child_flushes_a_client_that_it_made_while_it_imported_its_modules(
    tmp_path, client, new_table, name, method
):
    table = new_table(staleness=BOUNDS_ONLY)
    code = f"""
        table = embank.connect({client.address!r}).table({name!r})

        def train():
            for _ in range(5):
                table.update([1], table.lookup([1]))
            assert table.stats().dirty_rows == 1

        if __name__ == "__main__":
            multiprocessing.set_forkserver_preload([])
            multiprocessing.get_context({method!r}).Process(target=train).start()
    """
    done = run_script(tmp_path, code)
    assert (done.returncode, done.stderr, table.read([1])[1]) == (0, "", [5])


@pytest.mark.parametrize("loses", [False, True])
def test_a_child_flushes_a_client_that_a_thread_made_after_its_target_had_returned(
    tmp_path, client, new_table, name, loses
):
    table = new_table(staleness=BOUNDS_ONLY)
    code = f"""
        import threading

        def train():
            global table
            threading.main_thread().join()
            table = embank.connect({client.address!r}).table({name!r})
            for _ in range(5):
                table.update([1], table.lookup([1]))
            if {loses}:
                table.client.job("never steps", [table])
                table.update([1], [[1, 1]])

        context = multiprocessing.get_context("fork")
        child = context.Process(target=lambda: threading.Thread(target=train).start())
        child.start()
        child.join()
        sys.exit(child.exitcode)
    """
    done = run_script(tmp_path, code)
    assert (done.returncode, "UpdatesLost" in done.stderr) == (120 * loses, loses)
    assert table.read([1])[1] == [5]


def test_a_child_frees_the_clients_that_it_has_closed(tmp_path, client, new_table, name):
    new_table()
    code = f"""
        def work():
            for _ in range(30):
                with embank.connect({client.address!r}) as client:
                    client.table({name!r}).lookup([1])
                print(len(os.listdir("/proc/self/fd")))

        multiprocessing.get_context("fork").Process(target=work).start()
    """
    open_files = [int(line) for line in run_script(tmp_path, code).stdout.split()]
    assert len(open_files) == 30 and open_files[-1] < open_files[0] + 10


def test_a_forked_child_that_leaves_its_parents_job_reports_nothing(tmp_path, client, new_table, name):
    table = new_table()
    code = f"""
        with embank.connect({client.address!r}) as client:
            table = client.table({name!r})
            with client.job({name!r}, [table]) as job:
                table.update([1], [[1, 1]])
                if os.fork() == 0:
                    sys.exit()
                assert os.wait()[1] == 0
                job.step()
    """
    done = run_script(tmp_path, code)
    assert (done.returncode, done.stderr, table.read([1])[1]) == (0, "", [1])


def test_a_child_keeps_none_of_its_parents_connections_open_but_all_other_sockets(tmp_path, client):
    code = """
        import socket, stat
        def count_connections():
            found = 0
            for descriptor in range(3, 500):
                if os.path.exists(f"/dev/fd/{descriptor}") and stat.S_ISSOCK(os.fstat(descriptor).st_mode):
                    with socket.socket(fileno=os.dup(descriptor)) as it:
                        found += it.family == socket.AF_INET
            return found
        with embank.connect(sys.argv[1]) as earlier:
            earlier.tables()
        own = [socket.socket() for _ in range(30)]
        with embank.connect(sys.argv[1]) as client:
            table = client.table(sys.argv[2], 2)
            table.read(range(100))
            if os.fork() == 0:
                os._exit(count_connections())
            assert os.waitstatus_to_exitcode(os.wait()[1]) == len(own) < count_connections()
            table.read(range(100))
        """
    done = run_script(tmp_path, code, client.address, "inherited-connections")
    assert done.returncode == 0, done.stderr
