"""Makes up the logs of a fleet whose truth is known, and checks what `table` says of it."""
import json
import subprocess
import sys
import tempfile
import unittest
from datetime import datetime, timezone
from pathlib import Path

from timeline import condense

LAUNCH = 1_800_000_000
MACHINES = 10
PERIODS = 12
WEAK = 7


def line(time: float, text: str) -> str:
    return f"{datetime.fromtimestamp(time, timezone.utc).isoformat(timespec='milliseconds')[:23]}Z {text}\n"


def write_machine(folder: Path, number: int) -> None:
    """Each period's index is known on the second, and the weak machine claims 0.5 s later, where the others take 0.1. One clock is wrong."""
    log = [line(LAUNCH - 9, "FINE starts shard 1, with warm-up-worker-1"), line(LAUNCH + 0.1, "FINER timeline, value 0 5 0"),
           line(LAUNCH + 1, "FINE starts shard 3, with policy-1 policy-2 policy-3 policy-4 book-1")]
    for period in range(PERIODS):
        keys = f"{100 * period} {100 * period + 100}"
        log.append(line(LAUNCH + 2.9 + period + (0.05 if number == 3 else 0),
                        f"FINER timeline, value 0 {period} {880_000 if (period + number) % 5 == 0 else 900_000}, keys CoastalRegion {keys} 950000,"
                        f" keys LaggingPolicy {keys} {400_000 if number == WEAK else 800_000}, keys TreatyBook {keys} 300000,"
                        " spent tasks 300000, spent running:TreatyBook 100000, spent value:LaggingPolicy 500000"))
    log.append(line(LAUNCH + PERIODS + 2, "FINER timeline, keys LaggingPolicy 99 100 0, keys LaggingPolicy 100 800 0"))
    log += [line(LAUNCH + PERIODS + 2.3, "FINE stops shard 3"), "2027-01-15T08:00:14.400Z FINER timeline, keys Lagg"]
    folder.mkdir()
    (folder / "node.log").write_text("".join(log))
    (folder / "floor.jsonl").write_text(json.dumps({"ns": 2.8 if number == WEAK else 1.4}))
    (folder / "usage.jsonl").write_text("".join(json.dumps({
        "time": LAUNCH + second, "address": f"host-{number}:7700", "cpu": [50 * second, 0, 0, 50 * second, 0, 0, 0, 0], "packets": 0, "bytes": 0,
        "pid": 1, "disk": 0, "threads": {"worker": 40 * second, "idem-net": 10 * second}}) + "\n" for second in range(PERIODS + 5)))
    condense(folder, LAUNCH)


def table(has_samples: bool = True, **more: float) -> str:
    with tempfile.TemporaryDirectory() as scratch:
        folders = [Path(scratch, str(number)) for number in range(MACHINES + 1)]
        for number in range(MACHINES):
            write_machine(folders[number], number)
            if not has_samples:
                (folders[number] / "usage.jsonl").unlink()
        folders[-1].mkdir()
        (folders[-1] / "runs.jsonl").write_text(json.dumps({
            "variant": "night --seed 1", "nodes": MACHINES, "exit": 0, "started": LAUNCH, "accepted": LAUNCH + 0.5, "sha256": "a", "expected": "a",
            "saved": [LAUNCH + 2.8 + period for period in range(PERIODS)], "ended": LAUNCH + PERIODS + 3, **more}))
        return subprocess.run([sys.executable, "-B", str(Path(__file__).with_name("table")), *folders], text=True, check=False,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout


class TableTest(unittest.TestCase):
    def test_it_ends_at_a_power_cut(self) -> None:
        self.assertIn("| **it took** | **9.8** |", table(power_off=LAUNCH + 10))

    def test_it_says_when_the_samples_are_missing(self) -> None:
        self.assertRegex(table(has_samples=False), "^table: no machine took two samples")

    def test_it_finds_the_weak_machine(self) -> None:
        printed = table()
        for expected in ("| **it took** | **13.8** |",
                         "| **the limit** | **605.2** |",
                         "| start: shards begin | the launch | 10 | 1.00 | 1.00 | 1.00 |",
                         "| a period: the index comes | its index is known | 10 | 0.000 | 0.020 | 0.020 | 0.02 |",
                         "| a period: policy objects claim | its index is known | 10 | 0.100 | 0.100 | 0.500 | 0.50 |",
                         "| end: shards stop | the last result | 10 | 0.50 | 0.50 | 0.50 |",
                         "| from its index to its result's file | 0.800 | 0.80 |",
                         "| computing: workers | 40.0% | tasks 30%, TreatyBook 10% |",
                         "| waiting: idle | 50.0% | an index, for LaggingPolicy 50% |",
                         "| policies claim | 4.0 | 1 | 100% | a slower machine 100% |"):
            self.assertIn(expected, printed)
