"""What the scripts in this folder share."""
import gzip
import json
import re
import subprocess
import time
from collections import Counter
from pathlib import Path
from typing import Any

KIT = Path(__file__).resolve().parent.parent.parent
TICKS_PER_S = 100
FAULT_GAP_S = 10
FAULTS = ["lost disk", "pause", "leader killed", "cut", "publisher killed", "reset"]


def java() -> str:
    return subprocess.check_output([KIT / "scripts/find-jdk"], text=True).strip() + "/bin/java"


def hosts_of(cluster: Path) -> tuple[list[str], int]:
    """Lists the hosts that a cluster's folder names, in order, and their port."""
    (founders,) = re.findall(r"(?m)^founders *=(.*)", (cluster / "cluster.properties").read_text())
    addresses = re.findall(r"([\w.-]+)\\?:(\d+)", founders)
    return [host for host, _ in addresses], int(addresses[0][1])


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def append(path: Path, **fields: object) -> None:
    with open(path, "a") as file:
        file.write(json.dumps({"time": time.time(), **fields}) + "\n")


def text_of(path: Path) -> str:
    data = path.read_bytes()
    return (gzip.decompress(data) if path.suffix == ".gz" else data).decode(errors="replace")


def records(path: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in text_of(path).splitlines() if line.endswith("}")] if path.exists() else []


def usage_between(samples: list[dict[str, Any]], start: float, end: float) -> Counter[str]:
    """Returns what one machine used, as totals by name."""
    used: Counter[str] = Counter()
    within = [sample for sample in samples if start <= sample["time"] <= end]
    for before, after in zip(within, within[1:]):
        ticks = [new - old for new, old in zip(after["cpu"], before["cpu"])]
        used.update(seconds=after["time"] - before["time"], ticks=sum(ticks), idle=ticks[3] + ticks[4], iowait=ticks[4], stolen=ticks[7],
                    packets=after["packets"] - before["packets"], bytes=after["bytes"] - before["bytes"])
        used.update({"tcp " + name: count - before["tcp"][name] for name, count in after.get("tcp", {}).items()})
        used.update({"stalled " + name: ms - before["stalled_ms"][name] for name, ms in after.get("stalled_ms", {}).items()})
        if "pid" in after and after["pid"] == before.get("pid"):
            used["disk"] += after["disk"] - before["disk"]
            used.update({"thread " + name: max(0, count - before["threads"].get(name, 0)) for name, count in after["threads"].items()})
    return used
