"""A large request may rightly go unanswered for long. That must not hide that its connection is dead."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

SETUP = """
import fcntl, socket, struct, subprocess, sys, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
import numpy as np
import embank
from harness import NO_CACHE, Cluster

SIOCSIFFLAGS, IFF_UP, ESTABLISHED, DIALLING = 0x8914, 1, "01", "02"
fcntl.ioctl(socket.socket(), SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
ids, ones = np.arange(100_000), np.ones((100_000, 64), np.float32)

def connections_to(port, state=ESTABLISHED):
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return {row[1] for row in rows if row[2].endswith(f":{port:04X}") and row[3] == state}

def nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

# The coordinator is patient, so that the worker has only the silence to go by.
cluster = Cluster(Path(sys.argv[1]), servers=1, shards=shards, coordinator_flags=["--failure-timeout", 30])
with cluster, embank.connect(cluster.address, timeout=120, cache=NO_CACHE) as client:
    server, port = cluster.servers[0], int(cluster.servers[0].address.rpartition(":")[2])
    table = client.table("t", dim=64, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())
    table.update(ids, -ones)
    table.flush()
    connection, *of_other_lanes = connections_to(port)
    assert len(of_other_lanes) < shards
"""

# By its size alone, this push of 26 MB may go unanswered for over 100 s.
LARGE_PUSH = """
    if sys.argv[2] == "cut":
        nft(f"table ip cut {{ chain in {{ type filter hook input priority 0; tcp dport {port} drop; }}; }}")
    else:
        server.pause()
    table.update(ids, -ones)
    deadline = time.monotonic() + 15
    while connection in connections_to(port) and time.monotonic() < deadline:
        time.sleep(0.1)
    print("kept" if connection in connections_to(port) else "given up")
    nft("flush ruleset")
    server.resume()
    table.flush()
    assert (table.read(ids)[0] == 2).all()
"""

# The server's kernel acknowledges the whole request, so the worker has nothing left to send. Then the reply
# resets the server's end alone. Every timeout that would otherwise end the wait is four seconds or longer.
LOST_REPLY = """
    server.pause()
    reading = ThreadPoolExecutor().submit(table.read, ids[:10_000])
    time.sleep(0.5)
    rule = f"tcp sport {port} tcp flags & psh == psh reject with tcp reset"
    nft(f"table ip cut {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}")
    server.resume()
    while f":{port:04X} {connection} {ESTABLISHED}" in Path("/proc/net/tcp").read_text():
        time.sleep(0.01)
"""

# The first shards' replies arrive whole, and then the network is cut for 7.5 s. The server tries the rest
# again after about 6.5 s and 13 s.
CUT_AMID_REPLIES = """
    rule = f"tcp sport {port} quota over 20 mbytes drop"
    nft(f"table ip cut {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}")
    reading = ThreadPoolExecutor().submit(table.read, ids)
    time.sleep(7.5)
"""

# Too short for the connection to be given up. Left alone, TCP tries again after 3 s, and next after 6 s.
SHORT_CUT = """
    rule = f"tcp {sys.argv[2]} {port} tcp flags & psh == psh drop"
    nft(f"table ip cut {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}")
    reading = ThreadPoolExecutor().submit(table.read, ids[:1])
    time.sleep(3.5)
"""

# An earlier request's reply comes after the last was lost. That one is too large to be repeated within 12 s.
REPLY_AFTER_A_LOSS = """
    server.pause()
    ThreadPoolExecutor().submit(table.read, ids[:1])
    time.sleep(0.3)
    nft(f"table ip cut {{ chain in {{ type filter hook input priority 0; tcp dport {port} drop; }}; }}")
    calls = {"read": (table.read, ids[:1000]), "push": (table.update, ids, -ones)}
    lost = ThreadPoolExecutor().submit(*calls[sys.argv[2]])
    time.sleep(0.7)
    server.resume()
    deadline, dials = time.monotonic() + 12, set()
    while len(dials) < 2 and time.monotonic() < deadline:  # The first may only test the path.
        dials |= connections_to(port, DIALLING)
        time.sleep(0.1)
    has_dialled = time.monotonic() < deadline
    nft("flush ruleset")
    lost.result()
    table.flush()
    # The old socket stays open, unused, until the new one has spoken.
    print("given up" if has_dialled and connection not in connections_to(port) else "kept")
    assert (table.read(ids)[0] == 1 + (sys.argv[2] == "push")).all()
"""

# The link takes 13 s for this push, which is twice what its size alone excuses.
SLOW_LINK = """
    shape = "ip link set lo mtu 1500 && tc qdisc add dev lo root tbf rate 400kbit burst 8k latency 300ms"
    subprocess.run(shape, shell=True, check=True)
    table.update(ids[:2400], -ones[:2400])
    while connection in connections_to(port) and table.stats().updates_acknowledged < len(ids) + 2400:
        time.sleep(0.1)
    print("kept" if connection in connections_to(port) else "given up")
    subprocess.run("tc qdisc del dev lo root", shell=True, check=True)
    table.flush()
    assert (table.read(ids[:2400])[0] == 2).all()
"""

# Each push is a frame of its own, so replies keep coming. The last waits 8 s, twice its own timer.
SLOW_LINK_TO_MANY_SHARDS = """
    shape = "ip link set lo mtu 1500 && tc qdisc add dev lo root tbf rate 400kbit burst 8k latency 100ms"
    subprocess.run(shape, shell=True, check=True)
    before = table.stats().bytes_sent
    table.update(ids[:1600], -ones[:1600])
    table.flush()
    subprocess.run("tc qdisc del dev lo root", shell=True, check=True)
    assert (table.read(ids[:1600])[0] == 2).all()
    print((table.stats().bytes_sent - before) / ones[:1600].nbytes)
"""

# The push leaves at once and is lost. TCP is still repeating it when the push's own timer ends.
LOST_ON_THE_WAY = """
    nft(f"table ip cut {{ chain in {{ type filter hook input priority 0; tcp dport {port} drop; }}; }}")
    before = table.stats().bytes_sent
    table.update(ids[:20], -ones[:20])
    time.sleep(3.5)
    print((table.stats().bytes_sent - before) / ones[:20].nbytes)
    nft("flush ruleset")
    table.flush()
    assert (table.read(ids[:20])[0] == 2).all()
"""

HEALING = """
    assert not reading.done()
    nft("flush ruleset")
    healed = time.monotonic()
    assert (reading.result()[0] == 1).all()
    print(time.monotonic() - healed)
"""


def run_alone(scene, *arguments, shards=1):
    script = f"shards = {shards}{SETUP}{scene}"
    command = ["unshare", "--map-root-user", "--net", sys.executable, "-c", script, *arguments]
    path = os.pathsep.join([str(Path(__file__).parents[1]), *sys.path])
    environment = os.environ | {"PYTHONPATH": path}
    return subprocess.check_output(command, env=environment, text=True).strip()


def test_a_connection_that_is_cut_under_a_large_push_is_given_up_so_that_no_backed_off_timer_decides(
    tmp_path,
):
    assert run_alone(LARGE_PUSH, tmp_path, "cut") == "given up"


@pytest.mark.parametrize("lost", ["read", "push"])
def test_the_reply_to_an_earlier_request_does_not_hide_that_a_later_one_was_cut_off(tmp_path, lost):
    assert run_alone(REPLY_AFTER_A_LOSS, tmp_path, lost) == "given up"


def test_a_server_that_can_be_reached_is_given_time_to_take_a_large_push(tmp_path):
    assert run_alone(LARGE_PUSH, tmp_path, "busy") == "kept"


def test_a_push_that_is_crossing_a_slow_link_is_not_started_again(tmp_path):
    assert run_alone(SLOW_LINK, tmp_path) == "kept"


def test_pushes_that_wait_behind_other_shards_on_a_slow_link_are_not_sent_again(tmp_path):
    assert float(run_alone(SLOW_LINK_TO_MANY_SHARDS, tmp_path, shards=16)) < 1.4


def test_no_copy_is_queued_behind_a_push_that_has_left_and_not_arrived(tmp_path):
    assert float(run_alone(LOST_ON_THE_WAY, tmp_path)) < 1.4


def test_a_worker_that_only_listens_finds_that_the_servers_end_is_gone(tmp_path):
    assert float(run_alone(LOST_REPLY + HEALING, tmp_path)) < 2.5


def test_a_cut_between_two_replies_is_not_left_to_the_servers_backed_off_timer(tmp_path):
    assert float(run_alone(CUT_AMID_REPLIES + HEALING, tmp_path, shards=8)) < 2.5


@pytest.mark.skipif(not Path("/proc/sys/net/ipv4/tcp_rto_max_ms").exists(), reason="needs Linux 6.15")
@pytest.mark.parametrize("port", ["dport", "sport"], ids=["request", "reply"])
def test_a_connection_that_outlives_a_cut_answers_within_a_second_of_its_end(tmp_path, port):
    assert float(run_alone(SHORT_CUT + HEALING, tmp_path, port)) < 1.8
