"""After a loop stops early, prefetch loses its read-ahead if the loader goes on from a position that is no iterator, file or queue.

Cause: each loop gets a new iterator, and nothing shows whether that starts again or goes on.
Right: the second loop goes on where the first stopped, or raises. `--control` keeps one iter() of the result.
"""

import sys
from itertools import islice

import embank
import embank.torch


class Loader:
    position = 0

    def __iter__(self):
        while self.position < 20:
            self.position += 1
            yield self.position - 1


with embank.local() as client:
    batches = embank.torch.prefetch(Loader(), embank.torch.Embedding(client.table("t", 4)))
    batches = iter(batches) if "--control" in sys.argv else batches
    seen = list(islice(batches, 3))
    try:
        seen += islice(batches, 3)
    except RuntimeError as error:
        print("refused:", error)
print(seen)
sys.exit(int(seen != list(range(len(seen)))))
