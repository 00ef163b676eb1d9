"""After seek(0) and next() to skip a CSV's header, prefetch first yields the last loop's read-ahead, or ends early.

Promise: prefetch yields what its loader would. 0b440a62 does here.
Cause: a text file's tell() raises after next(), and `_Stream.was_moved` (b406f379) takes no position for no move.
Right: each loop gets the file's first rows. `--control` reads without prefetch.
"""

import csv
import sys
import tempfile
import torch
import embank
import embank.torch

bad = False
with embank.local() as client, tempfile.TemporaryDirectory() as folder:
    module = embank.torch.Embedding(client.table("t", 4, optimizer=embank.Sgd(lr=0.1)))
    with open(f"{folder}/a.csv", "w") as file:
        file.write("id\n" + "".join(f"{it}\n" for it in range(10)))
    for counts in (3, 3, 3), (10, 10, 10):
        with open(f"{folder}/a.csv", newline="") as file:
            loader = reader = csv.reader(file)
            if "--control" not in sys.argv:
                loader = embank.torch.prefetch(reader, {module: lambda row: torch.tensor([int(row[0])])})
            seen = []
            for count in counts:
                file.seek(0)
                next(reader)
                seen.append([int(row[0]) for _, row in zip(range(count), loader)])
        print(seen)
        bad |= seen != [list(range(it)) for it in counts]
sys.exit(int(bad))
