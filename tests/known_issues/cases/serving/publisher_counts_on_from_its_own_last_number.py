"""A running publisher uses a number again if its folder was also published to by another path, and emptied.

Cause: its process remembers its last number by the path as spelled. That lies in the reserved block, so the
folder does not pass for emptied, and the numbers that came after it are used again.
Right: no number twice. With `--control` all versions go by one path.
"""

import shutil
import sys
import tempfile
from pathlib import Path

import numpy as np

import embank
import embank.serving

with tempfile.TemporaryDirectory() as scratch, embank.local() as client:
    table = client.table("ads", 1, optimizer=embank.Sgd(1.0), init=embank.Zeros())
    (folder := Path(scratch, "served")).mkdir()
    (link := Path(scratch, "current")).symlink_to(folder)

    def publish(url):
        table.update([1], -np.ones((1, 1), np.float32))
        table.flush()
        return embank.serving.publish(url, [table])

    numbers = [publish(folder), publish(folder if "--control" in sys.argv else link)]
    shutil.rmtree(folder)
    numbers.append(publish(folder))
print("the versions are", numbers)
sys.exit(len(set(numbers)) < len(numbers))
