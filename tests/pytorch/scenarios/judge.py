"""Runs a script on plain PyTorch and on a converted twin, and says how the two compare."""

import traceback
import warnings
from contextlib import suppress
from typing import NamedTuple

import torch
from torch.distributed.checkpoint import CheckpointException

import embank
from scenarios.run import Run


class Verdict(NamedTuple):
    outcome: str
    """"matches", or one of those in `outcomes.py`."""
    details: str = ""


def judge(script, place) -> Verdict:
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")
        torch.compiler.reset()  # Or the scripts would share one limit on recompiling the model.
        plain = Run(place, is_converted=False)
        expected = script(plain), plain.weights()
        run = Run(place, is_converted=True)
        try:
            return _compare(script, run, expected)
        finally:
            with suppress(embank.Error):  # The script may have ended its job.
                run.client.close()


def _compare(script, run, expected) -> Verdict:
    try:
        with warnings.catch_warnings(record=True) as caught:
            warnings.simplefilter("always", RuntimeWarning)
            result = script(run)
            with torch.no_grad():
                run.loss()  # A load of rows that the table does not have is reported by the next lookup.
            found = result, run.weights()
    except (Exception, CheckpointException) as error:
        details = traceback.format_exc()
        is_unharmed = torch.equal(run.weights(after_error=True), run.sound_weights)
        return Verdict(f"raises {type(error).__name__}{'' if is_unharmed else ' late'}", details)
    try:
        torch.testing.assert_close(found, expected, atol=run.tolerance, rtol=run.tolerance, equal_nan=True)
    except AssertionError as error:
        said = [str(it.message) for it in caught if it.category is RuntimeWarning]
        return Verdict("differs and warns" if said else "differs", "\n".join([str(error), *said]))
    return Verdict("matches")
