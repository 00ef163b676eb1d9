"""After an undrained close, a save lacks the gradients of a peer that has yet to close the job.

Cause: the shards do not say which term a holder is in, nor whether it is frozen. So a save waits only for
the job that its host has just closed, and for a limited time. Here the host has begun another job.
Right: the save has the peer's row as it is after its close. With `--control` the peer closes first.
"""

import sys
import tempfile

import embank
import embank.torch

if __name__ == "__main__":
    with embank.local() as own, embank.connect(own.address) as other, tempfile.TemporaryDirectory() as folder:
        table, theirs = (it.table("t", 4, staleness=embank.Staleness(adaptive=False)) for it in (own, other))
        state = {"model": embank.torch.Embedding(table)}
        with other.job("run", [theirs], host=1, hosts=2) as peer:
            with own.job("run", [table], host=0, hosts=2) as job:
                for _ in range(2):
                    theirs.lookup([1])
                    peer.step([(theirs, [1], [[1.0] * 4])])
                    job.step()
            if "--control" in sys.argv:
                peer.close()
            with own.job("next", [table]):
                embank.torch.save(folder, state)
        trained = table.read([1])[0].tolist()
        embank.torch.resume(folder, state, tables="roll back")
        print("trained", trained, "saved", saved := table.read([1])[0].tolist())
    sys.exit(int(trained != saved))
