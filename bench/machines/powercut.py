"""A power cut of all machines: each one's part in it, the client's watch for the cluster's return, and what the report says of it."""
from __future__ import annotations

import subprocess
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Protocol

from kitlib import append, sleep_until

RECORD = "power.jsonl"
# Time enough for the caller to have the disks lose what was not synced.
OFF_S = 10
ASK_GAP_S = 0.5


class Stoppable(Protocol):
    def kill(self) -> None: ...

    def start(self) -> None: ...


def cut_power(node: Stoppable, at: float, off_s: float, out: Path) -> None:
    """Kills a machine's node at a Unix time, and starts it again on what is left of its data."""
    sleep_until(at)
    node.kill()
    restore_power(node, at + off_s, out)


def restore_power(node: Stoppable, at: float, out: Path) -> None:
    sleep_until(at)
    node.start()
    append(out / RECORD, started=time.time())


def await_status(command: Sequence[str | Path], started: float, until: float, out: Path) -> None:
    """Asks for the status from the nodes' start on, and records when the first answer came, if one did."""
    sleep_until(started)
    while (left_s := until - time.time()) > 0:
        try:
            if subprocess.run(command, capture_output=True, timeout=left_s, check=False).returncode == 0:
                append(out / RECORD, status=time.time())
                return
        except subprocess.TimeoutExpired:
            return
        time.sleep(ASK_GAP_S)


def describe(run: dict[str, Any], power: Sequence[dict[str, Any]]) -> str:
    """Takes a run's record and those of the power cut. Times count from when the nodes were due to start, so a late machine flatters none."""
    started: float = run["power_on"]
    if run["ended"] < run["power_off"] or (run["exit"] == 0 and max(run["saved"], default=0) < started):
        return "the run had saved all its results before the power cut"

    def first(what: str, times: Sequence[float]) -> str:
        later = [at for at in times if started <= at]
        return f"{what} after {min(later) - started:.1f} s" if later else f"NO {what} in {run['ended'] - started:.1f} s"

    starts = [record["started"] - started for record in power if started <= record.get("started", 0) <= run["ended"]]
    machines = f"{len(starts)} machines started again, the last {max(starts):.1f} s late; " if starts else ""
    answers = [record["status"] for record in power if "status" in record]
    return f"power cut: {machines}from their start, {first('status', answers)}, {first('next result', run['saved'])}"
