"""Errors, sorted by what the caller should do next.

Bad arguments are not among them: those raise `ValueError` or `TypeError` and change nothing.
"""


class Error(Exception):
    """The base of embank's errors. Raised as it is for a client that was closed or forked."""

    __module__ = "embank"


class Unavailable(Error):
    """The cluster did not answer within the timeout. Try again.

    An `update` that raised this accepted none of its rows. Updates accepted earlier are kept, and
    the client goes on retrying them.
    """

    __module__ = "embank"


class Refused(Error):
    """The cluster answered, and said no. Trying again is useless until the cause is mended."""

    __module__ = "embank"


class Denied(Error):
    """The token, certificate or protocol version is wrong, or the call is not for this token."""

    __module__ = "embank"


class HistoryChanged(Error):
    """The cluster was restored, or a loss was accepted. Connect again and reload the dense model."""

    __module__ = "embank"


class UpdatesLost(Error):
    """Updates that `update` had accepted will never be acknowledged. Each is reported once.

    Attributes:
        refused: Updates that certainly were not applied.
        unknown: Updates that were applied either once or not at all.
    """

    __module__ = "embank"

    def __init__(self, message: str, refused: int, unknown: int) -> None:
        super().__init__(message, refused, unknown)
        self.refused = refused
        self.unknown = unknown

    def __str__(self) -> str:
        return str(self.args[0])


class StalenessWarning(RuntimeWarning):
    """The hottest rows are swinging because workers act on stale values, which hurts the model."""

    __module__ = "embank"
