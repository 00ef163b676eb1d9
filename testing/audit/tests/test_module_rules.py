"""The rules for a module's calls convict a row that is served too long, or goes too soon."""

import numpy as np
import pytest

from testing.audit.history import History
from testing.audit.modules import rules
from testing.audit.record import Call
from testing.audit.verdict import Verdict


@pytest.mark.parametrize(
    ("at", "is_served", "broken"),
    [(0, True, set()), (0, False, {"6"}), (1.2, True, set()), (2, False, set()), (2, True, {"4"})],
)
def test_a_row_is_served_until_its_deletion_and_for_at_most_the_delay_after(
    at: float, is_served: bool, broken: set[str]
) -> None:
    served = np.packbits((np.arange(rules.ROWS) != 7) | is_served)
    history = History(
        [
            Call("operator", "deletion under a module", 1, 1, 1, 1.1, None, {"watched": "t", "row": 7}),
            Call(
                "model", "module's call", at, at, at, at, None, {"watched": "t", "name": "", "served": served}
            ),
        ]
    )
    rules.check(history, verdict := Verdict(history))
    assert verdict.broken == broken
