"""What the `idem` command's exit codes become."""

from typing import Any


class IdemError(Exception):
    """A command failed. One of just this class is no verdict on a run: the cluster may be down, or a local disk full."""

    def __init__(self, report: str, details: dict[str, Any] | None = None) -> None:
        super().__init__(report)
        self.report = report
        """What the command wrote to standard error."""
        self.details = details or {}
        """The command's JSON, with such members as `run`, `identity`, `traces` and `refusals`."""


class BadInputError(IdemError):
    """An argument or the input is wrong, or the key belongs to another program or input."""


class RefusedError(IdemError):
    """The check refused the program."""


class RunFailedError(IdemError):
    """The run is over, and did not succeed. The results that it saved stay."""


class RunCancelledError(RunFailedError):
    """The run was cancelled."""


class NotOverError(IdemError, TimeoutError):
    """The wait's timeout has passed. The run goes on."""


class ProcessError(IdemError):
    """The `idem` process did not start, or ended before it answered. A submission may have been accepted all the same."""


def error_for(exit_code: int, report: str, details: dict[str, Any]) -> IdemError:
    by_exit_code: dict[int, type[IdemError]] = {2: BadInputError, 3: RefusedError, 4: NotOverError}
    by_phase: dict[str, type[IdemError]] = {"failed": RunFailedError, "cancelled": RunCancelledError}
    kind = by_exit_code.get(exit_code) or by_phase.get(details.get("phase", ""), IdemError)
    return kind(report, details)
