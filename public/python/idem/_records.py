"""What the commands answer."""

from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

Phase = Literal["queued", "running", "finished", "failed", "cancelled"]


@dataclass(frozen=True)
class RunStatus:
    """Where a run stood when the cluster was asked."""

    number: int
    identity: str
    name: str
    key: str
    """Empty if it has none."""
    phase: Phase
    results: int
    """How many it has saved."""
    error: str
    """Why it failed, or empty."""
    details: dict[str, Any] = field(repr=False)
    """Its whole entry in `idem runs --json`."""


@dataclass(frozen=True)
class Outcome:
    """How a run ended that succeeded."""

    receipt: str
    files: dict[str, Path]
    """Each result's absolute path by its name, in the order saved. It is empty unless the wait was given `out`."""
    warnings: list[str]
    """Says so if requests or tasks threw into their futures."""
    details: dict[str, Any] = field(repr=False)
    """All of `idem wait --json`."""


@dataclass(frozen=True)
class LogLine:
    """A line that an object, or one of its tasks, has printed or logged."""

    time_ms: int
    object: str
    label: str
    """The level and logger, or the stream. It is empty for `System.out`, and `idem` where lines were dropped."""
    text: str
    request: int | None = None
    task: int | None = None
