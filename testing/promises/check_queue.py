"""Judges what a record shows of keys and of the queue."""
import collections
from collections.abc import Iterator
from typing import Any
from expecting import SCRIPTED


def rank(run: dict[str, Any]) -> tuple[int, int]:
    return -run["priority"], run["run"]


def judge(events: list[dict[str, Any]]) -> Iterator[tuple[bool, str, str]]:
    """Yields whether a promise held, its number, and what to say if it did not."""
    listings = [e for e in events if e["op"] in ("status", "runs") and e["rc"] == 0 and not e.get("staged")]
    identities = collections.defaultdict(set)
    for run in (run for e in listings for run in e["json"]["runs"] if run["key"] and not run["name"].startswith(SCRIPTED)):
        identities[run["key"]].add(run["identity"])
        yield run["name"] == f"name of {run['key']}", "D40", f"run {run['run']} is called {run['name']}"
    for e in (e for e in events if "key" in e):
        if e["op"] == "task":
            yield e["done"], "D40", f"no retry of {e['key']} had succeeded by {e['t0']:.0f} s"
        elif e.get("staged"):  # It gives 1 if no leader answered.
            yield e["rc"] in (1, 2) and " is run " not in e["err"], "D40", f"{e['key']} with another input gave {e['rc']}: {e['err']}"
        elif "identity" in e["json"]:
            identities[e["key"]].add(e["json"]["identity"])
    for key, found in identities.items():
        yield len(found) == 1, "D40", f"the key {key} has meant {sorted(found)}"

    # Runs may pass one that waits for room after a heap has filled, so order is judged only until that first happens.
    orderly = [e for e in listings if not e["args"] and not any(run["requeues"] for run in e["json"]["runs"])]
    for e in orderly:
        queue = sorted((run for run in e["json"]["runs"] if run["phase"] == "queued"), key=rank)
        if not queue:
            continue
        places = [run["place_in_queue"] for run in queue]
        yield places == sorted(set(places)), "D41", f"the places in the queue at {e['t0']:.1f} s are {places}"
        for later in [other for other in orderly if other["t0"] > e["t1"]][:5]:
            phases = {run["identity"]: run["phase"] for run in later["json"]["runs"]}
            then = [phases.get(run["identity"]) for run in queue]
            passed = "queued" in then and {"running", "finished"} & set(then[then.index("queued"):])
            yield not passed, "D41", f"runs {[run['run'] for run in queue]} were queued in that order, and were {then} at {later['t0']:.1f} s"
