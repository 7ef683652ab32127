"""Submits runs to an Idem cluster, waits for them, and sweeps their settings.

    with idem.Client("idem-cluster") as client:
        outcome = client.submit("hello").wait(out="greeting")
        print(outcome.files["hello.txt"].read_text())

The work is done by the `idem` command, in a subprocess. See docs/clients.md.
"""

from ._client import Client, Run
from ._errors import BadInputError, IdemError, NotOverError, ProcessError, RefusedError, RunCancelledError, RunFailedError
from ._records import LogLine, Outcome, RunStatus
from ._sweep import SweepError, Variant, grid, sweep

__all__ = [
    "BadInputError",
    "Client",
    "IdemError",
    "LogLine",
    "NotOverError",
    "Outcome",
    "ProcessError",
    "RefusedError",
    "Run",
    "RunCancelledError",
    "RunFailedError",
    "RunStatus",
    "SweepError",
    "Variant",
    "grid",
    "sweep",
]
