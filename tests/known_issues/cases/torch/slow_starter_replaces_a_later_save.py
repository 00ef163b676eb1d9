"""A slow starter in a stale term replaces a save of the live host that it has never loaded.

Cause: a sound newcomer whose launcher's terms do not rise makes the very same calls. And a program that has
never resumed knows no folder when it joins, so only the logs can date a save, and they may stand still.
Right: step 100 stays the latest. With `--control` the starter does not save.
"""

import sys

from _savers import last_step_after

JOIN, SAVE = ("slow", "join", {"term": 1}), ("live", "save", 100)
CASES = {"it joins after that save": [("slow", "resume"), SAVE, JOIN], "it never resumes": [JOIN, SAVE]}
CASES["a host of its term has resumed that save"] = [
    ("slow", "resume"),
    ("slow", "join", {"term": 1, "host": 0, "hosts": 2}),
    SAVE,
    ("peer", "resume"),
    ("peer", "join", {"term": 1, "host": 1, "hosts": 2}),
    ("peer", "save", 100),
]

if __name__ == "__main__":
    start = [("live", "resume"), ("live", "train", {"term": 2}), ("live", "save", 1)]
    train, end = [("slow", "train")], [("slow", "save", 2)] * ("--control" not in sys.argv)
    stories = {name: turns + train * (turns[-1][0] != "peer") for name, turns in CASES.items()}
    print(latest := {name: last_step_after(start + turns + end) for name, turns in stories.items()})
    sys.exit(int(set(latest.values()) != {100}))
