"""If a restarted rank adds its ids to an import again with other values, the first attempt's values stay, in silence.

Cause: a shard keeps the first copy of a row (`load` in crates/shard), and `finish` compares only counts. The dead rank
gave no receipt, so the counts agree.
Right: the rows are those of the receipt, or `finish` raises, as it does for other ids that come twice.
Control: there is no first attempt.
"""

from _rig import *


def check(folder):
    with embank.local(shards=2) as client:
        importing = client.begin_import([client.table("ads", 2).info], overwrite=True)
        for value in (2,) if CONTROL else (1, 2):
            rank = client.join_import(importing.ticket)
            rank.add("ads", np.full((3, 2), value, np.float32))
            receipt = rank.flush()
        try:
            importing.finish([receipt])
        except ValueError as error:
            return not CONTROL, f"finish says: {error}"
        rows = client.read_rows("ads", range(3))[0]
    return bool((rows == 2).all()), f"the receipt is for rows of 2, and they are {rows.tolist()}"


run(check)
