"""Hosts that never meet."""

from trainers import IDS, step

import embank


def test_a_prefetched_urgent_row_has_the_hosts_own_last_gradient(join):
    """A host must push before it peeks. The other way round, hot rows lack a step, and overshoot."""
    # With so little slack every row is urgent, and is due in every step.
    settings = {"staleness": embank.Staleness(slack=1e-6)}
    tables = [join(host=host, hosts=2, synchronous=False, settings=settings) for host in range(2)]
    # The first rounds are special: their reads wait for them to close.
    for _ in range(20):
        step(*tables)
    for table in tables:
        table.flush()
    table = tables[0]
    table.prefetch(IDS, steps_ahead=1)
    for taken in range(40, 80):
        table.prefetch(IDS, steps_ahead=2)
        assert (table.lookup(IDS) == taken).all()
        step(table)
    assert table.stats().rows_peeked > 0
