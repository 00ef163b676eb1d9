"""A job of one host that is declared with a `term` does not train exactly, even with `wire="f32"`.

Its lookups lack its own earlier steps, and it ends with weights that are off by up to a fifth of their size. It also
takes the lossy `compact` wire by default, and ignores `flush_interval`. The documents say, with no exception, that "a job
of one host is exact in any case" (api: Staleness), that it "trains exactly" (tuning), and that "slack affects only jobs
of several hosts" (guarantee 5). `embank.torch.Optimizer(members=...)` always declares a term.

Cause: `JobSpec::has_rounds` in crates/cache/src/config.rs is true for any job with a term. `Table::new` then gives its
tables leases and the `compact` wire, without a look at `hosts`.

Right: such a job computes what one without a term does. It may still have rounds.
"""

from _rig import CONTROL, cluster, errors_of_one_host, judge

import embank


def check() -> tuple[bool, str]:
    with (
        cluster() as running,
        embank.connect(running.address, cache=embank.CacheConfig(wire="f32")) as client,
    ):
        table = client.table("ads", 16)
        with client.job("run", [table], hosts=1, term=None if CONTROL else 1) as job:
            lookups, final, size = errors_of_one_host(table, job)
    return max(
        lookups, final
    ) < 1e-4, f"lookups erred by {lookups:.2g}, and final weights of about {size:.2g} by {final:.2g}"


judge(check)
