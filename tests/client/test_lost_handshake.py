"""A caller whose peer forgets the connection in the middle of the handshake: violation B of the audit."""

import subprocess
import sys

# The caller only listens at that point, so only a probe, sent after a second, can tell it.
# Every timeout that would otherwise end the wait is two seconds or longer.
FORGETFUL_PEER = """
import fcntl, socket, struct, threading, time
import embank

SIOCSIFFLAGS, IFF_UP, TCP_REPAIR = 0x8914, 1, 19
fcntl.ioctl(socket.socket(), SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
listener, calls = socket.create_server(("127.0.0.1", 0)), []

def forget():
    while True:
        connection, _ = listener.accept()
        calls.append(time.monotonic())
        connection.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)  # It now closes without a packet.
        connection.close()

threading.Thread(target=forget, daemon=True).start()
try:
    embank.connect("127.0.0.1:%d" % listener.getsockname()[1], timeout=6.0)
except embank.Unavailable:
    print(min(later - earlier for earlier, later in zip(calls, calls[1:])))
"""


def test_a_caller_finds_that_its_handshake_was_lost_and_dials_again():
    command = ["unshare", "--map-root-user", "--net", sys.executable, "-c", FORGETFUL_PEER]
    assert float(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout) < 1.9
