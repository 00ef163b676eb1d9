"""Declarations that are cut short and made again, and trainers that see different processes."""

import itertools
import os
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from trainers import EXACT_WIRE, IDS, agent_of, open_table, shared_memory, step

import embank
from harness import Cluster
from harness.process import pause
from harness.signals import Alarm, handler_at, raise_alarm
from known_issues import expect, known_issue


def test_a_declaration_that_a_signal_cuts_short_anywhere_can_be_made_again(join, connect, name):
    first, second = join(trainer=0, trainers=2), open_table(connect(), name)
    errors = []  # A traceback keeps all that the call had made.
    for place in itertools.count():
        try:
            with handler_at(place, raise_alarm):
                second.client.job(name, [second], trainer=1, trainers=2)
            break
        except Alarm as error:
            errors.append(error)
            assert second.job is None
    assert place > 5
    step(first, second)
    first.flush()
    assert (first.read(IDS)[0] == 2).all()


def test_a_declaration_whose_agent_pauses_in_the_middle_can_be_made_again(tmp_path, name):
    with (
        Cluster(tmp_path, servers=1, shards=1) as cluster,
        embank.connect(cluster.address) as patient,
        embank.connect(cluster.address, timeout=3) as hasty,
        ThreadPoolExecutor() as pool,
    ):
        # Opening so many in the agent takes long enough to be caught at it.
        firsts, seconds = (
            list(pool.map(lambda it, client=client: open_table(client, f"t{it}"), range(200)))
            for client in (patient, hasty)
        )
        for job in map(str, itertools.count()):
            patient.job(job, firsts, trainer=0, trainers=2)
            agent, mapped = agent_of(firsts[0]), len(shared_memory())
            declared = pool.submit(hasty.job, job, seconds, trainer=1, trainers=2)
            while len(shared_memory()) == mapped and not declared.done():
                pass
            pause(agent)
            error = declared.exception()
            os.kill(agent, signal.SIGCONT)
            if error:
                break
            declared.result().close()
            firsts[0].job.close()
        assert isinstance(error, embank.Unavailable)
        hasty.job(job, seconds, trainer=1, trainers=2)
        step(firsts[0], seconds[0])
        firsts[0].flush()
        assert (firsts[0].read(IDS)[0] == 2).all()


def test_a_trainer_of_a_copied_cluster_does_not_join_the_originals_agent(tmp_path, name):
    with embank.local(tmp_path / "original") as client:
        open_table(client, name)
    shutil.copytree(tmp_path / "original", tmp_path / "copy", ignore=shutil.ignore_patterns("room"))
    with (
        embank.local(tmp_path / "original") as original,
        embank.local(tmp_path / "copy") as copy,
        embank.connect(original.address.replace("127.0.0.1", "localhost")) as respelt,
    ):
        assert respelt.address != original.address
        first, stranger, second = (open_table(it, name) for it in (original, copy, respelt))
        original.job(name, [first], trainer=0, trainers=2)
        with pytest.raises(ValueError, match="a copy"):
            copy.job(name, [stranger], trainer=1, trainers=2)
        respelt.job(name, [second], trainer=1, trainers=2)
        step(first, second)
        first.flush()
        assert (first.read(IDS)[0] == 2).all()
        assert (stranger.read(IDS)[0] == 0).all()


def test_a_trainer_that_dies_right_after_declaring_ends_the_job(join, start):
    table = join(trainer=0, trainers=2)
    start(trainer=1, trainers=2).kill()
    with pytest.raises(embank.JobEnded, match="trainer 1"):
        for _ in range(2):
            table.job.step()


def test_a_trainer_in_another_pid_namespace_joins_its_hosts_agent_and_is_missed(cluster, join, name):
    second = f"""if True:
        import embank, os, sys
        client = embank.connect({cluster.address!r}, cache=embank.CacheConfig(wire="f32"))
        table = client.table({name!r})
        client.job({name!r}, [table], trainer=1, trainers=2).step([(table, [1], [[-1, -1]])])
        if os.fork() == 0:  # As a data loader does. It keeps the trainer's sockets open.
            sys.stdin.read()
        os._exit(0)
    """
    # The namespace lasts as long as its first process.
    script = '"$0" -c "$1"; echo $?; cat'
    command = ["unshare", "--map-current-user", "--pid", "--fork", "sh", "-c", script, sys.executable, second]
    table = join(trainer=0, trainers=2)
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as namespace:
        assert namespace.stdout.readline() == "0\n"
        step(table, ids=[1])
        with pytest.raises(embank.JobEnded, match="trainer 1"):
            for _ in range(2):
                table.job.step()
    table.flush()
    assert (table.read([1])[0] == 2).all()


def outlive_the_starters_container(cluster, connect, name, is_killed=False):
    first = f"""if True:
        import embank, os, sys
        with embank.connect({cluster.address!r}, cache=embank.CacheConfig(**{EXACT_WIRE!r})) as client:
            table = client.table({name!r})
            client.job({name!r}, [table], trainer=0, trainers=2).step([(table, [1], [[-1, -1]])])
            print(flush=True)
            sys.stdin.read()
            if {is_killed}:
                os._exit(0)
    """
    table = open_table(connect(), name)
    command = ["unshare", "--map-current-user", "--pid", "--fork", sys.executable, "-c", first]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as container:
        assert container.stdout.readline() == "\n"
        table.client.job(name, [table], trainer=1, trainers=2)
        step(table, ids=[1])
    assert container.returncode == 0
    assert is_killed or (open_table(connect(), name).read([1])[0] == 2).all()
    return table


def test_nothing_is_lost_with_the_container_of_the_trainer_that_started_the_agent(cluster, connect, name):
    table = outlive_the_starters_container(cluster, connect, name)
    table.flush()
    table.job.close()
    assert (table.lookup([1]) == 2).all()


@pytest.mark.parametrize("first_call", ["lookup", "read", "prefetch"])
def test_lookups_outlive_the_container_of_the_trainer_that_started_the_agent(
    cluster, connect, name, first_call
):
    table = outlive_the_starters_container(cluster, connect, name)
    getattr(table, first_call)([1])
    assert (table.lookup([1]) == 2).all() and (table.read([1])[0] == 2).all()
    table.job.close()
    table.update([1], [[-1, -1]])
    assert (table.lookup([1]) == 3).all()


@known_issue("A host's agent ends with the container of a killed trainer that started it")
def test_an_agent_outlives_the_container_of_a_killed_trainer_that_started_it(cluster, connect, name):
    table = outlive_the_starters_container(cluster, connect, name, is_killed=True)
    errors = []
    for call in lambda: table.lookup([1]), table.job.close:
        try:
            call()
        except (embank.UpdatesLost, embank.AgentLost) as error:
            errors.append(error)
    expect(not errors, errors)
