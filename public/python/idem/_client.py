"""Each method here is one or two `idem` commands."""

import math
import os
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from decimal import Decimal
from pathlib import Path
from typing import Any, Self, TypeAlias

from ._errors import BadInputError
from ._pool import Pool
from ._records import LogLine, Outcome, Phase, RunStatus

StrPath = str | os.PathLike[str]
Setting = str | int | float | bool | Decimal
InputRuns: TypeAlias = "Run | Sequence[Run] | Mapping[str, Run]"


class Client:
    """Runs commands on one cluster. Threads may share it. Closing it ends its subprocesses, and no run.

    `cluster` is the cluster's folder, by default `$IDEM_CLUSTER` or `idem-cluster`. `command` is the path of `idem`, by
    default the one on `PATH`.
    """

    def __init__(self, cluster: StrPath | None = None, *, command: StrPath = "idem") -> None:
        self._cluster = Path(os.environ.get("IDEM_CLUSTER", "idem-cluster") if cluster is None else cluster)
        self._home = None if self._cluster.is_absolute() else (Path.cwd(), os.stat(os.curdir))
        self._pool = Pool(os.path.abspath(command) if isinstance(command, os.PathLike) or os.sep in command else command)

    def submit(
        self,
        program: StrPath,
        *,
        input: StrPath | None = None,
        input_from: "InputRuns | None" = None,
        settings: Mapping[str, Setting] | None = None,
        entry: str | None = None,
        name: str | None = None,
        key: str | None = None,
        priority: int = 0,
        confirm: bool | None = None,
        audit: bool = False,
        reuse: "Run | None" = None,
    ) -> "Run":
        """Checks a jar or a bundled example, and returns its run once the cluster has accepted it.

        The results of `input_from` are added to the input. It is a run that is done, a list of those, or a mapping from folders to them.
        `settings` replace or add rows of the input's `settings.csv`. `entry` chooses among a jar's programs. If a run has
        `key` already, this returns that run, so a retry is safe.
        `confirm` says whether a twin must compute each result too; the default is the cluster's. `audit` keeps every object's requests.
        `reuse` takes from a finished run the work that no edit has touched.
        """
        given = settings or {}
        flags = ["--detach", *(f"--set={row}={text}" for row, text in as_text(given).items())]
        flags.extend(f"--number={row}" for row, value in given.items() if not isinstance(value, str | int))
        if confirm is not None:
            flags.append("--confirm" if confirm else "--no-confirm")
        if audit:
            flags.append("--audit")
        if reuse is not None:
            flags.append(f"--reuse={reuse.identity}")
        if isinstance(input_from, Mapping):
            flags.extend(f"--input-from={folder}={run.identity}" for folder, run in input_from.items())
        elif input_from is not None:
            flags.extend(f"--input-from={run.identity}" for run in ([input_from] if isinstance(input_from, Run) else input_from))
        answer = self._call("submit", program, flags=flags, input=input, program=entry, name=name, key=key, priority=priority)[-1]
        return Run(self, answer["run"], answer["identity"])

    def run(self, run: int | str) -> "Run":
        """Finds an earlier run by its number or identity."""
        answer = self._call("runs", run=run)[-1]["runs"][0]
        return Run(self, answer["run"], answer["identity"])

    def runs(self, *, phase: Phase | None = None, name: str | None = None, key: str | None = None) -> list[RunStatus]:
        """Lists the runs, the latest last: those in `phase`, whose names contain `name`, and that have `key`."""
        return [_status(run) for run in self._call("runs", phase=phase, name=name or None, key=key)[-1]["runs"]]

    def close(self) -> None:
        """Ends the subprocesses. A call that another thread is in raises `ProcessError`."""
        self._pool.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _call(self, command: str, /, *operands: object, flags: Sequence[str] = (), **options: object) -> list[dict[str, Any]]:
        named = [f"--{option}={_word(value)}" for option, value in options.items() if value is not None]
        return self._pool.call([command, "--json", f"--cluster={self._cluster_now()}", *named, *flags, "--", *map(_word, operands)])

    def _cluster_now(self) -> Path:
        """A relative path is from the folder in which the client was made, whether the caller has left that or it has been renamed."""
        if self._home is None:
            return self._cluster
        path, folder = self._home
        return (Path.cwd() if os.path.samestat(folder, os.stat(os.curdir)) else path) / self._cluster


@dataclass(frozen=True)
class Run:
    """A run that the cluster has accepted. Keep its `identity`, since a recovery of the cluster may change its number."""

    _client: Client = field(repr=False, compare=False)
    number: int = field(compare=False)
    identity: str

    def wait(self, *, out: StrPath | None = None, timeout: float | None = None) -> Outcome:
        """Waits through any outage for the run's end, and raises `RunFailedError` unless it succeeded.

        With `out`, it fetches the results into that folder, and writes the manifest beside it. After `timeout` seconds,
        rounded up, it raises `NotOverError`. A later call tops up the same folder.
        """
        folder = None if out is None else _place(out)
        seconds = None if timeout is None else math.ceil(timeout)
        answer = self._client._call("wait", self.identity, out=folder, timeout=seconds)[-1]
        files = {} if folder is None else {name: folder / name for name in answer["files"]}
        return Outcome(answer["receipt"], files, answer["warnings"], answer)

    def fetch(self, out: StrPath) -> dict[str, Path]:
        """Fetches the results that are saved so far, and returns their paths by name.

        If the run failed or was cancelled, it fetches them and then raises, since they may not be all.
        """
        folder = _place(out)
        return _files(folder, self._client._call("results", self.identity, out=folder)[-1])

    def status(self) -> RunStatus:
        """Says where the run stands now."""
        return _status(self._client._call("runs", run=self.identity)[-1]["runs"][0])

    def logs(self, object: str | None = None) -> list[LogLine]:
        """Returns what the run has logged so far, or only one object with its children and tasks."""
        lines = self._client._call("logs", self.identity, *([object] if object else []))[:-1]
        return [LogLine(at["time_ms"], at["object"], at["label"], at["text"], at.get("request"), at.get("task")) for at in lines]

    def cancel(self) -> RunStatus:
        """Stops the run, unless it is over, and says where it then stands. The results that it has saved stay."""
        return _status(self._client._call("cancel", self.identity)[-1])

    def delete(self) -> None:
        """Deletes the run and its results from the cluster, for good. It raises if the run is held, or is not over."""
        self._client._call("delete", self.identity)

    def hold(self, reason: str) -> None:
        """Keeps the run from being deleted, on request or by the retention rule."""
        self._client._call("hold", self.identity, reason=reason)

    def release(self) -> None:
        """Lifts a hold."""
        self._client._call("hold", self.identity, flags=["--release"])


def as_text(settings: Mapping[str, Setting]) -> dict[str, str]:
    """Spells settings as a program reads them."""
    for row, value in settings.items():
        if "=" in row:
            raise BadInputError(f"the setting {row!r} has '=' in its name, so it can only be set in settings.csv")
        if value is None:
            raise BadInputError(f"the setting {row!r} is None; give it a value, or leave it out")
    return {row: str(value).lower() if isinstance(value, bool) else str(value) for row, value in settings.items()}


def _place(out: StrPath) -> Path:
    """A place in S3 is no folder on this machine. The command takes it with one slash too, which is all that a path keeps."""
    return Path(out) if os.fsdecode(out).startswith("s3:/") else Path(out).absolute()


def _word(value: object) -> str:
    return os.fsdecode(value) if isinstance(value, os.PathLike) else str(value)


def _files(folder: Path, listing: dict[str, Any]) -> dict[str, Path]:
    return {result["name"]: folder / result["name"] for result in listing["results"]}


def _status(run: dict[str, Any]) -> RunStatus:
    return RunStatus(run["run"], run["identity"], run["name"], run["key"], run["phase"], run["results"], run["error"], run)
