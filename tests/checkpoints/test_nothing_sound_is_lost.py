"""Neither damage nor a writer that stalls leaves a URL with broken checkpoints in place of sound ones."""

import os
import signal
import subprocess
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
from trained import IDS, contents, files, train

import embank
from harness import NO_CACHE, Cluster, embank_command, wait_until


@pytest.fixture
def client() -> Iterator[embank.Client]:
    with embank.local(shards=2, cache=NO_CACHE) as client:
        train(client, 1)
        yield client


def flip_a_bit(path: Path) -> None:
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


@pytest.mark.parametrize("keep", [1, 2, 3])
def test_a_sound_checkpoint_is_not_pruned_for_damaged_ones(
    client: embank.Client, tmp_path: Path, keep: int
) -> None:
    url = tmp_path / "saved"
    client.checkpoint(url)
    earlier = set(url.glob("rows/*"))
    client.checkpoint(url, full=True)
    shared = set(url.glob("rows/*")) - earlier
    for _ in range(keep):
        client.checkpoint(url)
    for path in shared:
        flip_a_bit(path)
    before = files(url)
    with pytest.raises(embank.FileDamaged, match="nothing was pruned"):
        embank.prune_checkpoints(url, keep=keep)
    assert before.items() <= files(url).items()

    # Later ones leave the damage behind by themselves.
    for seed in range(keep):
        train(client, seed, IDS[:9])
        latest = client.checkpoint(url)
    assert len(embank.prune_checkpoints(url, keep=keep)) == 2 + keep
    assert sum(map(len, files(url / "rows").values())) == latest.bytes and not list(
        url.glob("rows/*.damaged")
    )
    expected = contents(client)
    client.restore(url, overwrite=True)
    assert contents(client) == expected


@pytest.mark.parametrize("finder", ["verify", "restore", "restore by the servers"])
def test_no_checkpoint_builds_on_a_file_that_was_found_damaged(tmp_path: Path, finder: str) -> None:
    url = tmp_path / "saved"
    flags = ["--checkpoint-root", str(url)] * (finder == "restore by the servers")
    with (
        Cluster(tmp_path / "cluster", 1, 2, server_flags=flags) as cluster,
        embank.connect(cluster.address, cache=NO_CACHE) as client,
    ):
        train(client, 1)
        client.checkpoint(url)
        # The first of them to be found ends the reading.
        for path in url.glob("rows/*"):
            path.write_bytes(b"?" + path.read_bytes()[1:])
        with pytest.raises(embank.FileDamaged):
            embank.verify_checkpoint(url) if finder == "verify" else client.restore(url, overwrite=True)
        assert client.checkpoint(url) == embank.verify_checkpoint(url)


@pytest.mark.parametrize("direct", [False, True], ids=["relayed", "direct"])
@pytest.mark.parametrize("age", [0, 1], ids=["its first file", "a file of changes"])
def test_no_checkpoint_builds_on_damage_that_nobody_has_found(tmp_path: Path, direct: bool, age: int) -> None:
    url = tmp_path / "saved"
    with (
        Cluster(tmp_path / "cluster", 1, 2, server_flags=["--checkpoint-root", str(url)] * direct) as cluster,
        embank.connect(cluster.address, cache=NO_CACHE) as client,
    ):
        train(client, 1)
        client.checkpoint(url)
        train(client, 2, IDS[:99])
        client.checkpoint(url)
        assert embank.prune_checkpoints(url, keep=1) == [1]
        flip_a_bit(sorted(url.glob("rows/*shard-00001*"), key=lambda it: -it.stat().st_size)[age])
        saved = client.checkpoint(url)
        assert embank.prune_checkpoints(url, keep=1) == [2]
        assert embank.verify_checkpoint(url) == saved
        assert 0.4 < saved.bytes_written / saved.bytes < 0.6, "only the damaged shard starts afresh"


def test_a_manifest_that_cannot_be_listed_does_not_lose_its_files(
    client: embank.Client, tmp_path: Path
) -> None:
    url = tmp_path / "saved"
    client.checkpoint(url)
    client.checkpoint(url, full=True)
    for path in url.glob("rows/*"):
        os.utime(path, (0, 0))
    before, manifest = files(url / "rows"), url / "checkpoint-000002.json"
    manifest.unlink()
    manifest.symlink_to(manifest)  # It fails as under an I/O error, and needs no privilege.
    with pytest.raises(embank.FileError):
        embank.prune_checkpoints(url, keep=2)
    assert files(url / "rows") == before


STALL = r"""
#define _GNU_SOURCE
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int linkat(int from_folder, const char *from, int to_folder, const char *to, int flags) {
    static int manifests;
    int stalls = strstr(to, "/checkpoint-0") && !manifests++;
    if (stalls && !AFTER) raise(SIGSTOP);
    int outcome = syscall(SYS_linkat, from_folder, from, to_folder, to, flags);
    if (stalls && AFTER) raise(SIGSTOP);
    if (stalls && DIES) raise(SIGKILL);
    return outcome;
}
"""


@contextmanager
def stalled_checkpoint(
    client: embank.Client, url: Path, *, after: bool, dies: bool = False
) -> Iterator["subprocess.Popen[bytes]"]:
    """Stops a command just before or after its manifest appears, expires its lock, and lets it finish."""
    library = url.with_suffix(f".{after:d}{dies:d}.so")
    switches = [f"-DAFTER={after:d}", f"-DDIES={dies:d}"]
    compiler = ["cc", *switches, "-shared", "-fPIC", "-x", "c", "-", "-o", str(library)]
    subprocess.run(compiler, input=STALL, text=True, check=True)
    command = [*embank_command(), "checkpoint", client.address, str(url)]
    stalled = subprocess.Popen(command, env=os.environ | {"LD_PRELOAD": str(library)})
    try:
        os.waitid(os.P_PID, stalled.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        assert stalled.poll() is None
        for lock in url.glob("lock-*"):
            os.utime(lock, (0, 0))
        yield stalled
        stalled.send_signal(signal.SIGCONT)
        wait_until(lambda: stalled.poll() is not None, "the stalled command ends")
    finally:
        stalled.kill()
        stalled.wait()


@pytest.mark.parametrize("others", [1, 2], ids=["its number is taken", "its number is free again"])
def test_a_writer_that_stalls_before_its_manifest_fails_and_leaves_none(
    client: embank.Client, tmp_path: Path, others: int
) -> None:
    url = tmp_path / "saved"
    client.checkpoint(url)
    with stalled_checkpoint(client, url, after=False) as stalled:
        for _ in range(others):
            latest = client.checkpoint(url, full=True)
            embank.prune_checkpoints(url, keep=1)
    assert stalled.returncode == 1
    assert embank.list_checkpoints(url) == [latest] == [embank.verify_checkpoint(url)]


def test_a_late_manifest_whose_writer_is_killed_at_once_is_no_checkpoint(
    client: embank.Client, tmp_path: Path
) -> None:
    url = tmp_path / "saved"
    client.checkpoint(url)
    with stalled_checkpoint(client, url, after=False, dies=True):
        for _ in range(2):
            latest = client.checkpoint(url, full=True)
            embank.prune_checkpoints(url, keep=1)
    assert (url / "checkpoint-000002.json").exists()
    assert embank.list_checkpoints(url) == [latest]
    with pytest.raises(embank.CheckpointNotFound):
        embank.verify_checkpoint(url, 2)
    for lock in url.glob("lock-*"):
        os.utime(lock, (0, 0))
    assert embank.prune_checkpoints(url, keep=2) == []
    assert [it.name for it in url.iterdir() if it.suffix != ".draft" and it.is_file()] == [
        "checkpoint-000003.json"
    ]


def test_a_late_manifest_without_its_files_does_not_hide_the_latest_checkpoint(
    client: embank.Client, tmp_path: Path
) -> None:
    url = tmp_path / "saved"
    sound = client.checkpoint(url)
    with stalled_checkpoint(client, url, after=False, dies=True):
        for path in url.glob("rows/*"):
            os.utime(path, (0, 0))  # After a day, a prune takes the new ones for abandoned.
        embank.prune_checkpoints(url, keep=1)
    assert (url / "checkpoint-000002.json").exists()
    assert client.restore(url, overwrite=True) == sound
    assert client.checkpoint(url).id == 3
    assert embank.prune_checkpoints(url, keep=1) == [1]


def test_a_whole_manifest_counts_although_its_writer_was_killed(
    client: embank.Client, tmp_path: Path
) -> None:
    url = tmp_path / "saved"
    client.checkpoint(url)
    with stalled_checkpoint(client, url, after=True, dies=True):
        assert embank.prune_checkpoints(url, keep=1) == [1]
    assert embank.verify_checkpoint(url).id == 2


def test_a_writer_that_stalls_after_its_manifest_does_not_take_back_the_last_one(
    client: embank.Client, tmp_path: Path
) -> None:
    url = tmp_path / "saved"
    client.checkpoint(url)
    with stalled_checkpoint(client, url, after=True) as stalled:
        assert embank.prune_checkpoints(url, keep=1) == [1]
    assert stalled.returncode == 0 and embank.verify_checkpoint(url).id == 2


def test_a_writer_that_stalls_after_its_manifest_does_not_give_way_to_one_without_files(
    client: embank.Client, tmp_path: Path
) -> None:
    url = tmp_path / "saved"
    client.checkpoint(url)
    with stalled_checkpoint(client, url, after=True) as stalled:
        assert embank.prune_checkpoints(url, keep=1) == [1]
        with stalled_checkpoint(client, url, after=False, dies=True):
            for path in url.glob("rows/*"):
                os.utime(path, (0, 0))
            embank.prune_checkpoints(url, keep=1)
        assert (url / "checkpoint-000003.json").exists()
    assert embank.verify_checkpoint(url).id == 2 and stalled.returncode == 0


STALL_REMOVAL = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int unlink(const char *path) {
    static int files;
    if (strstr(path, ".rows") && !files++) raise(SIGSTOP);
    return syscall(SYS_unlinkat, AT_FDCWD, path, 0);
}
"""


def test_a_writer_that_wakes_while_a_prune_takes_its_files_does_not_report_success(
    client: embank.Client, tmp_path: Path
) -> None:
    url, library = tmp_path / "saved", tmp_path / "removal.so"
    compiler = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", str(library)]
    subprocess.run(compiler, input=STALL_REMOVAL, text=True, check=True)
    sound = client.checkpoint(url)
    with ExitStack() as stack:
        with stalled_checkpoint(client, url, after=False) as stalled:
            for path in url.glob("rows/*"):
                os.utime(path, (0, 0))
            command = [sys.executable, "-c", f"import embank; embank.prune_checkpoints({str(url)!r}, keep=1)"]
            prune = subprocess.Popen(command, env=os.environ | {"LD_PRELOAD": str(library)})
            stack.enter_context(prune)
            stack.callback(prune.kill)
            os.waitid(os.P_PID, prune.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            assert prune.poll() is None
        prune.send_signal(signal.SIGCONT)
        assert prune.wait() == 0
    assert client.restore(url, overwrite=True) == sound and stalled.returncode == 1
    assert client.checkpoint(url).id == 3


@pytest.mark.parametrize("meanwhile", ["a checkpoint", "a prune"])
def test_nothing_rests_on_a_late_manifest_whose_files_a_stalled_prune_will_take(
    client: embank.Client, tmp_path: Path, meanwhile: str
) -> None:
    url, library = tmp_path / "saved", tmp_path / "removal.so"
    compiler = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", str(library)]
    subprocess.run(compiler, input=STALL_REMOVAL, text=True, check=True)
    sound = client.checkpoint(url)
    with ExitStack() as stack:
        with stalled_checkpoint(client, url, after=False):
            for path in url.glob("rows/*"):
                os.utime(path, (0, 0))
            command = [sys.executable, "-c", f"import embank; embank.prune_checkpoints({str(url)!r}, keep=1)"]
            prune = subprocess.Popen(command, env=os.environ | {"LD_PRELOAD": str(library)})
            stack.enter_context(prune)
            stack.callback(prune.kill)
            os.waitid(os.P_PID, prune.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            assert prune.poll() is None
        for lock in url.glob("lock-*"):
            os.utime(lock, (0, 0))
        if meanwhile == "a checkpoint":
            sound = client.checkpoint(url)
        else:
            embank.prune_checkpoints(url, keep=1)
        prune.send_signal(signal.SIGCONT)
        prune.wait()
    assert client.restore(url, overwrite=True) == sound


def test_the_number_of_a_late_manifest_is_not_used_again(client: embank.Client, tmp_path: Path) -> None:
    """S3 may act on a removal of that name much later, or twice."""
    url = tmp_path / "saved"
    sound = client.checkpoint(url)
    with stalled_checkpoint(client, url, after=False) as stalled:
        for path in url.glob("rows/*"):
            os.utime(path, (0, 0))
        embank.prune_checkpoints(url, keep=1)
    assert stalled.returncode == 1 and embank.list_checkpoints(url) == [sound]
    latest = client.checkpoint(url)
    assert latest.id == 3 and embank.prune_checkpoints(url, keep=1) == [1]
    assert not list(url.glob("*-000002*"))
    assert embank.verify_checkpoint(url) == latest


def test_a_checkpoint_that_was_returned_is_never_passed_over(client: embank.Client, tmp_path: Path) -> None:
    """Its writer's note comes back, as when S3 takes a request late, and then it loses a file."""
    url = tmp_path / "saved"
    client.checkpoint(url)
    earlier = set(url.glob("rows/*"))
    with stalled_checkpoint(client, url, after=True) as stalled:
        (note,) = (it for it in url.glob("unconfirmed-*") if not it.suffix)
    assert stalled.returncode == 0 and not note.exists()
    note.touch()
    assert embank.prune_checkpoints(url, keep=2) == []
    (set(url.glob("rows/*")) - earlier).pop().unlink()
    with pytest.raises(embank.FileError):
        client.restore(url, overwrite=True)
    assert [it.id for it in embank.list_checkpoints(url)] == [1, 2]


def test_a_checkpoint_whose_name_something_else_has_taken_fails_and_says_so(
    client: embank.Client, tmp_path: Path
) -> None:
    url = tmp_path / "saved"
    client.checkpoint(url)
    before, taken = set(url.glob("rows/*")), url / "checkpoint-000002.json"
    taken.mkdir()
    with ThreadPoolExecutor(1) as pool:
        try:
            with pytest.raises(embank.Error, match=r"checkpoint-000002\.json is in the way"):
                pool.submit(client.checkpoint, url).result(timeout=60)
        finally:
            taken.rmdir()
    assert set(url.glob("rows/*")) == before
    assert client.checkpoint(url).id == 2


@pytest.mark.parametrize("harm", [flip_a_bit, Path.unlink])
def test_python_is_told_that_the_checkpoint_before_is_damaged(
    client: embank.Client, tmp_path: Path, caplog: pytest.LogCaptureFixture, harm: Callable[[Path], None]
) -> None:
    for _ in range(2):
        client.checkpoint(tmp_path)
    assert not caplog.records
    harm(shared := max(tmp_path.glob("rows/*"), key=lambda it: it.stat().st_size))
    assert client.checkpoint(tmp_path) == embank.verify_checkpoint(tmp_path)
    (said,) = caplog.records
    assert (said.name, said.levelname) == ("embank", "WARNING")
    assert said.message.startswith("checkpoint 2 may be lost") and shared.name in said.message
