"""Cuts a node's log down to what is worth gathering: the lines about the run, and a summary of those that `trace/Timeline` wrote."""
import json
import re
from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Iterable
from datetime import datetime, timezone
from itertools import accumulate
from pathlib import Path
from typing import Any

# Stages are told apart by class. The keys that these mark are the ends of periods, where a merge also stops in between.
MARKERS = ("Policy", "Peril")
PERIODS_IN_FLIGHT = 3
NAMES_KEPT = 3
TIME = r"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{3}Z"


def time_of(line: str) -> float:
    return datetime.strptime(line[:23], "%Y-%m-%dT%H:%M:%S.%f").replace(tzinfo=timezone.utc).timestamp()


def steps(numbers: Iterable[int]) -> list[int]:
    """Returns the differences, which compress far better."""
    listed = list(numbers)
    return [later - earlier for earlier, later in zip([0, *listed], listed)]


def series_of(times: dict[int, float], start: float) -> dict[str, list[int]]:
    return {"keys": steps(sorted(times)), "ms": steps(round((times[key] - start) * 1000) for key in sorted(times))}


def times_of(series: dict[str, list[int]], start: float) -> dict[int, float]:
    return {key: start + ms / 1000 for key, ms in zip(accumulate(series["keys"]), accumulate(series["ms"]))}


def summarize(lines: Iterable[str], start: float) -> dict[str, Any]:
    """Says when the node's last object of each class passed each key, when each value came, and what workers did between lines."""
    moves: dict[str, list[tuple[int, int, float]]] = defaultdict(list)
    values: dict[str, dict[int, float]] = defaultdict(dict)
    spent = []
    for line in lines:
        if (now := time_of(line)) < start:
            continue
        used: Counter[str] = Counter()
        for kind, name, *numbers in map(str.split, line.split(", ")[1:]):
            if kind == "keys":
                moves[name].append((int(numbers[0]), int(numbers[1]), now - int(numbers[2]) / 1e6))
            elif kind == "value":
                values[name].setdefault(int(numbers[0]), now - int(numbers[1]) / 1e6)
            else:
                used[name] += round(int(numbers[0]) / 1000)
        spent.append({"ms": round((now - start) * 1000), "on": used})
    ends = {key for name, made in moves.items() if name.endswith(MARKERS) for _, key, _ in made}
    stages = {}
    for name, made in moves.items():
        # Shards move, so a merge may be here for periods in which nothing here marks.
        keys = sorted(ends | {key for _, key, _ in made if not ends or not min(ends) <= key <= max(ends)})
        times: dict[int, float] = {}
        furthest = 0
        for before, after, time in sorted(made, key=lambda move: move[2]):
            last = bisect(keys, after)
            furthest = max(furthest, last)
            # A policy that is far behind the others is replaying what no result waits for.
            first = max(bisect(keys, before), furthest - PERIODS_IN_FLIGHT if name.endswith("Policy") else 0)
            times.update((key, time) for key in keys[first:last])
        stages[name] = series_of(times, start)
    return {"start": start, "stages": stages, "values": {caller: series_of(times, start) for caller, times in values.items()}, "spent": spent}


def shorten(line: str) -> str:
    """Keeps the first few names of a shard's objects, and their count."""
    head, found, names = line.partition(", with ")
    listed = names.split()
    return f"{head}{found}{' '.join(listed[:NAMES_KEPT])} of {len(listed)}" if "starts shard" in head and len(listed) > NAMES_KEPT else line


def condense(folder: Path, submitted: float) -> None:
    """Rewrites the log in a folder of records, and adds timeline.jsonl."""
    log = folder / "node.log"
    lines = log.read_text(errors="replace").splitlines()
    # The node's warm-up logs as a run does, and may have lasted until this one came.
    start = next((time_of(line) for line in lines if re.match(TIME + r" FINE starts shard \d+, with (?!warm-up)\S", line)), submitted)
    # A kill may have cut a line short.
    timeline = [line for line in lines if re.fullmatch(TIME + r" FINER timeline(, (keys \S+ -?\d+|value -?\d+|spent) \S+ -?\d+)*", line)]
    (folder / "timeline.jsonl").write_text(json.dumps(summarize(timeline, start), separators=(",", ":")) + "\n")
    kept = [line for line in lines if " FINER timeline" not in line
            and not (re.match(TIME + " FINE ", line) and time_of(line) < submitted)]
    log.write_text("".join(shorten(line) + "\n" for line in kept))
