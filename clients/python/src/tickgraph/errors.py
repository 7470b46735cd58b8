"""The exceptions of this package."""


class TickgraphError(Exception):
    """An operation failed."""


class InvalidInputError(TickgraphError):
    """A scenario, file, run id or token was refused, or the token does not permit the request."""


class ClusterUnavailableError(TickgraphError):
    """No coordinator answered within the retry timeout. A requested change may still take effect."""


class RunFailedError(TickgraphError):
    """A run failed or was cancelled."""
