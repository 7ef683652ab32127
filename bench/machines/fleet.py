"""One run of the main job, as the records of its client and its machines describe it."""
from __future__ import annotations

import bisect
import math
import re
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any

from kitlib import FAULT_GAP_S, records, text_of, usage_between
from timeline import TIME, time_of, times_of

# The main job's stages in their order, by the ends of their classes' names. The catalogue, which asks for each index, is object 0.
STAGES = {"Region": "assess", "Policy": "claim", "Book": "add up"}
CATALOGUE = "0"
LEAST_INDEXES = 10


def at(share: float, values: Iterable[float]) -> float:
    """Returns the least value that so large a share does not exceed."""
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1] if ordered else math.nan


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
    def read(folder: Path, end: float) -> Machine:
        log = [line for line in text_of(file_in(folder, "node.log")).splitlines() if re.match(TIME, line)]
        timeline = records(file_in(folder, "timeline.jsonl"))[0]
        start = timeline["start"]
        return Machine(
            samples=records(file_in(folder, "usage.jsonl")),
            sample_ns=next((floor["ns"] for floor in records(file_in(folder, "floor.jsonl"))), None),
            starts=[time_of(line) for line in log if re.search(r"starts shard \d+, with (?!warm-up)\S", line)],
            stopped=max((time_of(line) for line in log if "stops shard" in line and time_of(line) < end), default=None),
            struck=[fault["time"] for fault in records(file_in(folder, "faults.jsonl"))],
            keys={stage: times_of(series, start) for name, series in timeline["stages"].items() for stage in STAGES if name.endswith(stage)},
            indexes=times_of(timeline["values"].get(CATALOGUE, {"keys": [], "ms": []}), start),
            spent=[(start + line["ms"] / 1000, line["on"]) for line in timeline["spent"]])

    @property
    def name(self) -> str:
        return str(self.samples[0]["address"]).rsplit(":", 1)[0]

    @cached_property
    def tick_cost(self) -> float:
        """The CPU time of the node's ticker, which does the same on every machine, and mostly with cold caches."""
        ticking = [used for pair in zip(self.samples, self.samples[1:]) if (used := usage_between(list(pair), 0, math.inf))["thread worker"]
                   and self.starts and pair[0]["time"] > self.starts[0]]
        return sum(used["thread ticker"] for used in ticking) / max(1, len(ticking))

    def around(self, start: float, end: float) -> list[dict[str, Any]]:
        """Returns the fewest samples that cover an interval."""
        times = [sample["time"] for sample in self.samples]
        return self.samples[max(0, bisect.bisect(times, start) - 1):bisect.bisect(times, end) + 1]

    def used_around(self, start: float, end: float) -> Counter[str]:
        return usage_between(self.around(start, end), 0, math.inf)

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


def skews_of(machines: list[Machine]) -> list[float]:
    """Returns how far each clock is ahead. At its quickest, the index takes about as long to reach one machine as another."""
    usual = {period: at(0.5, (machine.indexes[period] for machine in machines if period in machine.indexes))
             for period in {period for machine in machines for period in machine.indexes}}
    quickest = [at(0.05, (time - usual[period] for period, time in machine.indexes.items())) if len(machine.indexes) >= LEAST_INDEXES else None
                for machine in machines]
    typical = at(0.5, (lead for lead in quickest if lead is not None))
    return [0 if lead is None else lead - typical for lead in quickest]


@dataclass
class Run:
    client: dict[str, Any]
    machines: list[Machine]
    # The critical path's seconds by kind, and by period when its result came to the end of each stage on its way to the client.
    path: dict[str, float]
    ways: list[dict[str, Any]]
    # By stage, by period, and then by the machine's place in the list.
    finished: dict[str, dict[int, dict[int, float]]]

    @staticmethod
    def read(folders: list[Path]) -> Run:
        (home,) = [folder for folder in folders if file_in(folder, "runs.jsonl").exists()]
        client = records(file_in(home, "runs.jsonl"))[-1]
        # After a power cut the records mix the run's replay with the nodes' warm-up.
        client["saved"] = [time for time in client["saved"] if time <= (client.get("power_off") or math.inf)]
        machines = [Machine.read(folder, client["ended"]) for folder in folders if file_in(folder, "timeline.jsonl").exists()]
        traces = [trace for path in home.glob("trace-*[0-9].json") for trace in records(path) if trace.get("critical_path")]
        ends = sorted({key for machine in machines for key in machine.keys.get("Policy", {})})
        saved = client["saved"]
        finished: dict[str, dict[int, dict[int, float]]] = {stage: {} for stage in ("Index", *STAGES)}
        for place, (machine, skew) in enumerate(zip(machines, skews_of(machines))):
            for stage, times in {"Index": machine.indexes, **{stage: machine.finished(stage, ends) for stage in STAGES}}.items():
                # What comes after a period's result is a replay.
                for period, time in times.items():
                    if period < len(saved) and time - skew <= saved[period]:
                        finished[stage].setdefault(period, {})[place] = time - skew
        return Run(client, machines, traces[-1]["critical_path"]["seconds_by_kind"] if traces else {},
                   traces[-1]["traced"] if traces else [], finished)

    def known(self, period: int) -> float:
        """Returns when the first machines had a period's index, before which nobody can claim. A few clocks could not be corrected."""
        return at(0.02, self.finished["Index"][period].values())

    def periods(self) -> list[int]:
        """Lists those with every stage on record. The first two need no index."""
        return [period for period in sorted(self.finished["Index"]) if period >= 2 and all(period in times for times in self.finished.values())]
