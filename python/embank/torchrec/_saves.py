"""Pairs the saves of rows in a folder with the script's own checkpoint, which is committed apart."""

from __future__ import annotations

import io
import warnings
from collections.abc import Iterable, Sequence
from typing import Any

import embank
from embank import Save, Table
from embank._save_files import OLD_FILE, file_name
from embank.torch._callers import entry_being_loaded
from embank.torch._errors import RowsMismatch
from embank.torch.ranks._ranks import Ranks
from embank.torch.saves._save_folder import SaveFolder, load_dense
from embank.torch.tensors._moments import record_of
from embank.torchrec._moving import Checkpoint

_NOT_OURS_TO_READ = FileNotFoundError, NotADirectoryError, IsADirectoryError, io.UnsupportedOperation


def naming(url: str, moments: set[str]) -> Save | None:
    """The latest save whose notes have all these moments."""
    for save in reversed(embank.saves(url)):
        dense = SaveFolder(save.url).read_dense(file_name(save.id, "pt") if save.id else OLD_FILE)
        details = load_dense(dense)["tables"]["details"]
        if all(it in details for it in moments):
            return save
    return None


def look_into(place: Any, keys: Iterable[str]) -> tuple[Checkpoint, set[str | None]] | None:
    """The script's checkpoint, if it is readable, and the moments that it names. ``None`` is for rows."""
    try:
        checkpoint = Checkpoint(place, Ranks(None), None, None)
        return checkpoint, set(map(checkpoint.moment_of, keys))
    except Exception as error:  # It may be of any kind, or missing. The script's own load reports that.
        if isinstance(error, OSError) and not isinstance(error, _NOT_OURS_TO_READ):
            raise  # That load may well succeed, and must not go unchecked.
        return None


def being_loaded() -> tuple[Checkpoint, set[str | None]] | None:
    """As :func:`look_into`, for the entry whose load ``torch.distributed.checkpoint`` is planning."""
    if (found := entry_being_loaded()) is None:
        return None
    reader, key = found
    return look_into(reader, [key])


def refuse_import() -> None:
    raise RowsMismatch(
        "the loaded checkpoint is plain TorchRec's and has rows of its own, but rows.restore was told "
        "to leave live rows as they are. Have it roll back all tables to take the checkpoint's. To keep the "
        "live ones, load inside `with embank.torch.accept_current_rows():`."
    )


def refuse_recount(save: Save) -> None:
    raise RowsMismatch(
        f"the checkpoint that was loaded belongs with another save in {save.url} than the one from which "
        "steps_ahead was counted. Call rows.restore after the load, and go by that result."
    )


def warn_if_late(url: str, tables: Sequence[Table]) -> None:
    """Nothing can make up for a checkpoint that replaces the earlier one before its rows are saved."""
    if any(record_of(it).named for it in tables) and embank.saves(url):
        warnings.warn(
            f"the model's state dict was saved before its rows, and {url} has an earlier save. If the script "
            "has already replaced that checkpoint, a kill now leaves none that loads. Call rows.save first.",
            RuntimeWarning,
            stacklevel=2,
        )
