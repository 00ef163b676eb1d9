"""Plays a short drill. `make drills` plays every mishap for many seeds, and `make drills DRILLS=7` for one.

A seed fixes the mishaps and the users' choices, but not how they interleave.
"""

import multiprocessing
import os
import random
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import pytest

from drills import mishaps, users
from harness import wait_until
from harness.process import PATIENCE_S

PLANTED = Path(__file__).parents[2] / "target" / "planted"


def seeds() -> range:
    first, _, last = os.environ.get("DRILL_SEEDS", "1").partition("-")
    return range(int(first), int(last or first) + 1)


def play(folder: Path, seed: int, names: Sequence[str]) -> None:
    drill, context = mishaps.Mishaps(folder, seed), multiprocessing.get_context("spawn")
    pipe, theirs = context.Pipe()
    process = context.Process(target=users.run, args=(drill.site, theirs))

    def ask(word: str = "turns") -> Counter[str]:
        pipe.send(word)
        assert pipe.poll(3 * PATIENCE_S), "the users are stuck"
        answer = pipe.recv()
        assert isinstance(answer, Counter), answer
        return answer

    def let_all_take_a_turn() -> None:
        before = ask()
        wait_until(lambda: len(ask() - before) == len(users.NAMES), "every user has taken a turn")

    with drill.cluster:
        process.start()
        theirs.close()
        try:
            ask()
            drill.restart_follower()
            let_all_take_a_turn()
            for name in names:
                print(time.strftime("%T"), name, flush=True)
                drill.play(name)
                let_all_take_a_turn()
            print(dict(ask("finish")))
        finally:
            process.kill()
            process.join()
            drill.end()
    for log in folder.glob("*.log"):
        harm = [line for line in log.read_text().splitlines() if "panicked" in line or "-secret" in line]
        assert not harm, log


@pytest.mark.parametrize("seed", seeds())
def test_users_get_what_they_were_promised_through_power_cuts(tmp_path: Path, seed: int) -> None:
    everything = random.Random(seed).sample(mishaps.NAMES, len(mishaps.NAMES))
    play(tmp_path, seed, everything if users.IS_LONG else ["blackout_in_a_rebuild"])


def test_a_planted_bug_is_noticed(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    assert PLANTED.exists(), "run `make planted` first"
    monkeypatch.setenv("PYTHONPATH", str(PLANTED))
    monkeypatch.setenv("EMBANK_PLANTED", "acknowledged-but-dropped")
    with pytest.raises(AssertionError, match="lacks"):
        play(tmp_path, 0, ["blackout"] * 3)
