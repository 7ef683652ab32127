"""What the scripts in this folder share."""
import json
import re
import subprocess
import time
from pathlib import Path
from typing import Any

KIT = Path(__file__).resolve().parent.parent.parent


def java() -> str:
    return subprocess.check_output([KIT / "scripts/find-jdk"], text=True).strip() + "/bin/java"


def hosts_of(cluster: Path) -> tuple[list[str], int]:
    """Lists the hosts that a cluster's folder names, in order, and their port."""
    addresses = re.findall(r"([\w.-]+)\\?:(\d+)", re.sub(r"(?m)^#.*", "", (cluster / "cluster.properties").read_text()))
    return [host for host, _ in addresses], int(addresses[0][1])


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def append(path: Path, **fields: object) -> None:
    with open(path, "a") as file:
        file.write(json.dumps({"time": time.time(), **fields}) + "\n")


def records(path: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in path.read_text().splitlines() if line.endswith("}")] if path.exists() else []
