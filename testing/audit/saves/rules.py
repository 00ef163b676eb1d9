"""Promise 8 for saves and roll-backs, and the promises of versions."""

import numpy as np

from testing.audit.history import Array, History
from testing.audit.liveness import SLACK_S
from testing.audit.record import NEVER, OPEN, Call
from testing.audit.verdict import Verdict

_TRAINERS_CALLS = "roll back", "model's step", "save", "publish", "model's drain", "model's rows"


def check(history: History, verdict: Verdict) -> None:
    for model in sorted({call.data["model"] for call in history.of("roll back")}):
        part = History([call for call in history.calls if call.data.get("model") == model])
        for rules in (_saves, _roll_backs, _roll_backs_cut_short, _errors, _versions, _readers_errors):
            rules(part, verdict)


def _saves(history: History, verdict: Verdict) -> None:
    saves, ends = _by_name(history, "save"), _by_name(history, "end of save")
    for read in history.of("saved rows"):
        save, end = saves[read.data["name"]], ends.get(read.data["name"])
        if read.error != OPEN and read.data["is_listed"]:
            verdict.calls("8", "a listed save can be read", read.error is not None, save, read)
        if end:
            verdict.calls("8", "a save that failed is not listed", end.error not in (None, OPEN), end, read)
        if read.error is None:
            claim = "a save has the rows of its call's step"
            claim += "" if save.data["drain"] else ", or without a drain lacks S steps at most"
            _rows_fit(verdict, "8", claim, save, read)
    for end in _of_living_jobs(history, "end of save"):
        first = ends.get(end.data["name"], end)
        if end is not first and OPEN not in (end.error, first.error):
            differs = (end.error, end.data.get("number")) != (first.error, first.data.get("number"))
            verdict.calls("8", "all ranks learn the same outcome of a save", differs, first, end)


def _roll_backs(history: History, verdict: Verdict) -> None:
    saves = _by_name(history, "save")
    confirmed = [it for it in _returned(history, "end of save") if it.data["drain"]]
    for call in _returned(history, "roll back"):
        save = saves.get(call.data["name"])
        if call.data["asked"]:
            is_wrong = call.data["name"] != call.data["asked"]
        else:
            due = [saves[it.data["name"]].earliest for it in confirmed if it.latest < call.earliest]
            is_wrong = (save.earliest if save else -1) < max(due, default=-1)
        verdict.calls("8", "a job resumes from the save that it names, or the latest", is_wrong, call)
        if save:
            differs = not np.array_equal(call.data["ledger"], save.data["ledger"])
            verdict.calls("8", "a save has the dense state of its call's step", differs, save, call)
    for read in _returned(history, "model's rows"):
        _rows_fit(verdict, "8", "after a roll-back every step counts once", read, read)


def _roll_backs_cut_short(history: History, verdict: Verdict) -> None:
    """A dead job's agent may still deliver, so rows that were left alone may have risen."""
    before = _by_name(history, "rows before")
    for read in history.of("rows after"):
        earlier, is_mixed = before[read.data["name"]], False
        if read.error is None:
            is_restored = any((read.data["found"] == it.data["ledger"]).all() for it in history.of("save"))
            is_mixed = not is_restored and not (read.data["found"] >= earlier.data["found"]).all()
        verdict.calls("8", "nobody is served a table that is half rolled back", is_mixed, earlier, read)


def _errors(history: History, verdict: Verdict) -> None:
    """What is written in the background may fail with a primary. The scenarios wait for the next."""
    for call in _of_living_jobs(history, *_TRAINERS_CALLS):
        verdict.calls("8", f"no fault of the servers fails the {call.kind}", call.error is not None, call)


def _versions(history: History, verdict: Verdict) -> None:
    calls, names = _by_name(history, "publish"), dict[int, str]()
    for call in _returned(history, "end of publish") + _returned(history, "dense answer"):
        name = names.setdefault(call.data.get("version") or call.data["number"], call.data["name"])
        verdict.calls("V", "a number stands for one version", name != call.data["name"], calls[name], call)
    for answer in _returned(history, "dense answer"):
        publish = calls[answer.data["name"]]
        differs = not np.array_equal(answer.data["ledger"], publish.data["ledger"])
        verdict.calls("V", "a version has the dense weights of its call's step", differs, publish, answer)
        differs = answer.data["step"] != publish.data["step"]
        verdict.calls("V", "an answer names its version's step", differs, publish, answer)
    for answer in _returned(history, "rows answer"):
        asked, version = answer.data["asked"], answer.data["version"]
        verdict.calls("V", "an answer is of the version asked for", asked not in (None, version), answer)
        if version in names:  # Or its job was killed before it knew the number.
            _rows_fit(verdict, "V", "all rows of an answer are of its version", calls[names[version]], answer)


def _readers_errors(history: History, verdict: Verdict) -> None:
    first = min((it.latest for it in _returned(history, "rows answer")), default=NEVER)
    absences = history.of("reader's absence")
    for call in history.of("dense answer", "rows answer"):
        if call.earliest > first and call.error != OPEN:
            allowed = ["NOT_FOUND"] if call.data.get("asked") else []
            if any(it.earliest < call.latest and call.earliest < it.latest + SLACK_S for it in absences):
                allowed.append("UNAVAILABLE")
            is_wrong = call.error is not None and call.data.get("status") not in allowed
            verdict.calls("V", "readers answer, whatever befalls the cluster and the job", is_wrong, call)


def _rows_fit(verdict: Verdict, promise: str, claim: str, source: Call, read: Call) -> None:
    groups: Array = read.data.get("groups", np.arange(len(source.data["ledger"])))
    most, found = source.data["ledger"][groups], read.data["found"]
    least = source.data.get("least", source.data["ledger"])[groups]
    wrong, why = np.argwhere(~((least <= found) & (found <= most))), ""
    if len(wrong):
        table, extreme, group, _ = wrong[0]
        why = f"in table {table}, group {groups[group]} has {found[table, extreme, group]}, not {most[group]}"
    verdict.calls(promise, claim, len(wrong) > 0, source, read, why=why)


def _of_living_jobs(history: History, *kinds: str) -> list[Call]:
    """Leaves out the calls whose job may have been killed or replaced before they returned."""
    ends = {it.data["attempt"]: it.earliest for it in history.of("end of attempt")}
    return [it for it in history.of(*kinds) if it.latest <= ends.get(it.data["attempt"], NEVER)]


def _by_name(history: History, kind: str) -> dict[str, Call]:
    """Rank 0's call, unless it was killed before it began."""
    return {it.data["name"]: it for it in sorted(history.of(kind), key=lambda it: -it.data.get("rank", 0))}


def _returned(history: History, kind: str) -> list[Call]:
    return [call for call in history.of(kind) if call.error is None]
