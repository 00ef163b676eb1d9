"""Compares a table with a fingerprint, which saves of formats 4 and 5 have in place of a moment.

A fingerprint is JSON with the table's ids, its counts, and a hash of some rows.
"""

from __future__ import annotations

import hashlib
import json

from embank import Client

UNNAMED = ""
"""Stands for rows of which an old file says nothing. They are taken to be those of a restored old save."""


def is_old(moment: str) -> bool:
    return moment == UNNAMED or moment.startswith("{")


def aliases(moment: str) -> list[str]:
    """What a save may know a moment as. An old one lists short hashes of its fingerprints."""
    if not moment.startswith("{"):
        return [moment]
    it = json.loads(moment)
    short = hashlib.sha256(str([it["origin"], it["counts"] and it["counts"][1]]).encode()).hexdigest()[:12]
    return [short, *it.get("save", ())]


def has_same_rows(client: Client, name: str, fingerprint: str) -> bool:
    if fingerprint == UNNAMED or not (saved := json.loads(fingerprint))["origin"]:
        return False
    values, versions = client.table(name).read(saved["sample"])
    versions[versions % 2**36 == 0] = 0  # The version of an id that has no row does not survive a restore.
    counts = list(client.table_stats(name))
    digest = hashlib.sha256(values.tobytes() + versions.tobytes()).hexdigest()[:32]
    if digest != saved["sample_hash"] or counts != (saved["counts"] or counts):
        return False
    # Unwritten rows look alike in any table, and a load can give rows the values and versions of a step.
    is_telling = saved["sample_updates"] > 0 and not _overwrites(client, name)
    return is_telling or saved["origin"] == _origin(client, name) or saved["counts"] == [0, 0]


def is_trained_on(client: Client, name: str, fingerprint: str, restored_as: object = None) -> bool:
    """``restored_as`` is the origin that the table got when an earlier release rolled it back."""
    if fingerprint == UNNAMED or "overwrites" not in (saved := json.loads(fingerprint)):
        return False
    origin, overwrites = _origin(client, name), _overwrites(client, name)
    if (origin, overwrites) in ((saved["origin"], saved["overwrites"]), (restored_as, 0)):
        return bool(client.table_stats(name)[1] >= saved["counts"][1])
    return has_same_rows(client, name, fingerprint)


def _origin(client: Client, name: str) -> list[int]:
    status = client.status()
    return next(
        [status["cluster"], it["id"], status["history"]] for it in status["tables"] if it["name"] == name
    )


def _overwrites(client: Client, name: str) -> int:
    return int(json.loads(client._connect().table_stats(name))["overwrites"])
