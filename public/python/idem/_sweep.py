"""Runs one program with many settings."""

import hashlib
import itertools
from collections import Counter
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote

from ._client import Client, InputRuns, Run, Setting, StrPath, as_text
from ._errors import BadInputError, IdemError, RefusedError, RunFailedError
from ._records import Outcome

_LONGEST_LABEL = 100

# If so many are turned away before one is accepted, the fault is most likely in what all share, such as the jar's path.
_MOST_REFUSED_AT_FIRST = 3

# Any other error, such as a cluster that is down, would only be met again by each later variant.
_OF_ONE_VARIANT = (BadInputError, RefusedError, RunFailedError)


@dataclass(frozen=True)
class Variant:
    """One run of a sweep, which succeeded."""

    settings: dict[str, Setting]
    run: Run
    outcome: Outcome


class SweepError(IdemError):
    """Some of a sweep's variants failed. The others have run to their ends."""

    def __init__(self, report: str, finished: Iterable[Variant] = (), failed: Iterable[tuple[dict[str, Setting], IdemError]] = ()) -> None:
        super().__init__(report)
        self.finished = list(finished)
        self.failed = list(failed)
        """The settings and the error of each that failed."""


def grid(**values: Iterable[Setting]) -> list[dict[str, Setting]]:
    """Returns every combination of the settings' values. The last setting changes fastest."""
    for row, choices in values.items():
        if isinstance(choices, str):
            raise BadInputError(f"grid takes a list of values for {row}, such as [{choices!r}]")
    return [dict(zip(values, combination)) for combination in itertools.product(*values.values())]


def sweep(
    client: Client,
    program: StrPath,
    variants: Iterable[Mapping[str, Setting]],
    *,
    out: StrPath,
    input: StrPath | None = None,
    input_from: "InputRuns | None" = None,
    entry: str | None = None,
    name: str | None = None,
    key: str | None = None,
    priority: int = 0,
    confirm: bool | None = None,
    reuse: Run | bool = False,
) -> list[Variant]:
    """Submits a run for each variant's settings, waits for all, and returns them in the order given.

    Each has a label, such as `seed=1,rate=0.5`. Its results go to `out/LABEL`, its name is `name LABEL`, and its key
    `key/LABEL`. So with a key, a sweep that is repeated or extended starts only the runs that the cluster lacks.

    Each variant takes what tasks it can from the run `reuse`. If that is True, the first variant runs alone, and the others reuse it.
    """
    if reuse is not None and not isinstance(reuse, Run | bool):
        raise BadInputError(f"reuse is {reuse!r}; give it True, or a run, as from client.run({reuse!r})")
    # An iterator would be spent on the first variant.
    sources = input_from if input_from is None or isinstance(input_from, Run | Mapping) else list(input_from)
    listed = [dict(settings) for settings in variants]
    if repeated := [label for label, count in Counter(map(_sorted_label, listed)).items() if count > 1]:
        raise BadInputError(f"the sweep has the variant {repeated[0]} more than once; list each once")
    if key is not None and not key.strip():
        raise BadInputError("the sweep's key is empty; give it one, or None")
    earlier = [] if key is None else [run.key.removeprefix(f"{key}/") for run in client.runs() if run.key.startswith(f"{key}/")]
    labels = _labels(listed, earlier)
    by_label = dict(zip(labels, listed))
    runs: dict[str, Run] = {}
    errors: dict[str, IdemError] = {}
    base = reuse if isinstance(reuse, Run) else None
    for label, settings in by_label.items():
        try:
            runs[label] = client.submit(
                program,
                input=input,
                input_from=sources,
                settings=settings,
                entry=entry,
                name=f"{name or Path(program).name} {label}",
                key=key and f"{key}/{label}",
                priority=priority,
                confirm=confirm,
                reuse=base,
            )
            if reuse is True and base is None:
                runs[label].wait()
                base = runs[label]
        except _OF_ONE_VARIANT as error:
            errors[label] = error
            if not runs and len(errors) == _MOST_REFUSED_AT_FIRST:
                raise
    finished = []
    for label, run in runs.items():
        try:
            finished.append(Variant(by_label[label], run, run.wait(out=Path(out, label))))
        except _OF_ONE_VARIANT as error:
            errors[label] = error
    if failed := [label for label in labels if label in errors]:
        report = f"{len(failed)} of {len(labels)} variants failed, and the first was {failed[0]}:\n{errors[failed[0]].report}"
        raise SweepError(report, finished, [(by_label[label], errors[label]) for label in failed])
    return finished


def _labels(variants: Iterable[Mapping[str, Setting]], earlier: Iterable[str]) -> list[str]:
    """Returns names that are safe for folders. Settings that have one of the `earlier` labels keep it, in whatever order they come."""
    known = {frozenset(label.split(",")): label for label in earlier}
    labels = []
    for settings in variants:
        in_full = ",".join(_pairs(settings))
        fresh = in_full if len(in_full) <= _LONGEST_LABEL else _sorted_label(settings)
        labels.append(known.get(frozenset(_shortened(in_full).split(",")), fresh))
    return labels


def _sorted_label(settings: Mapping[str, Setting]) -> str:
    return _shortened(",".join(sorted(_pairs(settings))))


def _pairs(settings: Mapping[str, Setting]) -> list[str]:
    return [f"{quote(row, safe='')}={quote(text, safe='')}" for row, text in as_text(settings).items()] or ["default"]


def _shortened(label: str) -> str:
    if len(label) <= _LONGEST_LABEL:
        return label
    return f"{label[: _LONGEST_LABEL - 33]}+{hashlib.sha256(label.encode()).hexdigest()[:32]}"
