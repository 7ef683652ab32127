"""One run of the main job, as the records of its client and its machines describe it."""
from __future__ import annotations

import bisect
import math
import re
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from kitlib import FAULT_GAP_S, records, text_of, usage_between
from timeline import TIME, time_of, times_of

# The main job's stages in their order, by the ends of their classes' names. The catalogue, which asks for each index, is object 0.
STAGES = {"Region": "assess", "Policy": "claim", "Book": "add up"}
CATALOGUE = "0"


def file_in(folder: Path, name: str) -> Path:
    return next(folder.glob(name + "*"), folder / name)


@dataclass
class Machine:
    samples: list[dict[str, Any]]
    sample_ns: float | None
    # When it started a shard of the run, when it stopped its last, and when a fault struck it.
    starts: list[float]
    stopped: float | None
    struck: list[float]
    # By stage and then by key, and by period.
    keys: dict[str, dict[int, float]]
    indexes: dict[int, float]
    spent: list[tuple[float, dict[str, int]]]

    @staticmethod
    def read(folder: Path) -> Machine:
        log = [line for line in text_of(file_in(folder, "node.log")).splitlines() if re.match(TIME, line)]
        timeline = records(file_in(folder, "timeline.jsonl"))[0]
        start = timeline["start"]
        return Machine(
            samples=records(file_in(folder, "usage.jsonl")),
            sample_ns=next((floor["ns"] for floor in records(file_in(folder, "floor.jsonl"))), None),
            starts=[time_of(line) for line in log if re.search(r"starts shard \d+, with (?!warm-up)\S", line)],
            stopped=max((time_of(line) for line in log if "stops shard" in line), default=None),
            struck=[fault["time"] for fault in records(file_in(folder, "faults.jsonl"))],
            keys={stage: times_of(series, start) for name, series in timeline["stages"].items() for stage in STAGES if name.endswith(stage)},
            indexes=times_of(timeline["values"].get(CATALOGUE, {"keys": [], "ms": []}), start),
            spent=[(start + line["ms"] / 1000, line["on"]) for line in timeline["spent"]])

    @property
    def name(self) -> str:
        return str(self.samples[0]["address"]).rsplit(":", 1)[0]

    def around(self, start: float, end: float) -> list[dict[str, Any]]:
        """Returns the fewest samples that cover an interval."""
        times = [sample["time"] for sample in self.samples]
        return self.samples[max(0, bisect.bisect(times, start) - 1):bisect.bisect(times, end) + 1]

    def used_around(self, start: float, end: float) -> Counter[str]:
        return usage_between(self.around(start, end), 0, float("inf"))

    def was_harmed(self, start: float, end: float) -> bool:
        samples = self.around(start, end)
        return any(start - FAULT_GAP_S < time < end for time in self.struck) or samples[-1].get("sick_s") != samples[0].get("sick_s")

    def finished(self, stage: str, ends: list[int]) -> dict[int, float]:
        """Returns by period when its objects of a stage were through with it, given the key at which each period ends."""
        times = self.keys.get(stage, {})
        keys = sorted(times)
        # A merge may have gone on into the next period in the same turn.
        return {period: times[keys[place]] for period, (end, later) in enumerate(zip(ends, [*ends[1:], math.inf]))
                if (place := bisect.bisect_left(keys, end)) < len(keys) and keys[place] < later and (place or keys[0] == end)}


@dataclass
class Run:
    client: dict[str, Any]
    machines: list[Machine]
    # The critical path's seconds by kind, and by period the seconds from its result's publishing until it was offered to the leader.
    path: dict[str, float]
    saving: list[float]
    # By stage, by period, and then by the machine's place in the list.
    finished: dict[str, dict[int, dict[int, float]]]

    @staticmethod
    def read(folders: list[Path]) -> Run:
        (home,) = [folder for folder in folders if file_in(folder, "runs.jsonl").exists()]
        client = records(file_in(home, "runs.jsonl"))[-1]
        machines = [Machine.read(folder) for folder in folders if file_in(folder, "timeline.jsonl").exists()]
        traces = [trace for path in home.glob("trace-*[0-9].json") for trace in records(path) if trace.get("critical_path")]
        ends = sorted({key for machine in machines for key in machine.keys.get("Policy", {})})
        saved = client["saved"]
        finished: dict[str, dict[int, dict[int, float]]] = {stage: {} for stage in ("Index", *STAGES)}
        for place, machine in enumerate(machines):
            for stage, times in {"Index": machine.indexes, **{stage: machine.finished(stage, ends) for stage in STAGES}}.items():
                # What comes after a period's result is a replay.
                for period, time in times.items():
                    if period < len(saved) and time <= saved[period]:
                        finished[stage].setdefault(period, {})[place] = time
        return Run(client, machines, traces[-1]["critical_path"]["seconds_by_kind"] if traces else {},
                   [result["offered_seconds"] - result["published_seconds"] for trace in traces[-1:] for result in trace["traced"]], finished)

    def known(self, period: int) -> float:
        """Returns when the first machine had a period's index, before which nobody can claim."""
        return min(self.finished["Index"][period].values())

    def periods(self) -> list[int]:
        """Lists those with every stage on record. The first two need no index."""
        return [period for period in sorted(self.finished["Index"]) if period >= 2 and all(period in times for times in self.finished.values())]
