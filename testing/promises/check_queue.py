"""Judges what a record shows of keys and of the queue."""
import collections, itertools
from collections.abc import Iterator
from typing import Any
from expecting import SCRIPTED
from records import Event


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

    whole = [e for e in listings if not e["args"]]
    # Runs may pass one that waits for room after a heap has filled, so order is judged only until that first happens.
    yield from judge_order([e for e in whole if not any(run["requeues"] for run in e["json"]["runs"])])
    yield from judge_failures_for_memory(whole)


def by_identity(listing: Event) -> dict[str, dict[str, Any]]:
    return {run["identity"]: run for run in listing["json"]["runs"]}


def has_stayed(before: dict[str, Any], after: dict[str, Any] | None, phase: str) -> bool:
    """Says if a run had a phase throughout. It can come back to one only by way of a suspension or a requeue, which are counted."""
    return after is not None and before["phase"] == phase and all(before.get(key) == after.get(key) for key in ("phase", "suspensions", "requeues"))


def has_had_its_turn(after: dict[str, Any] | None) -> bool:
    """A run that passes the queue on trial says so, also after it has finished."""
    return after is not None and after["phase"] in ("running", "finished") and not after.get("trial")


def judge_order(listings: list[Event]) -> Iterator[tuple[bool, str, str]]:
    """The record does not show the submitters' shares, so runs of one priority are compared only if they have one submitter."""
    for e in listings:
        queue = sorted((run for run in e["json"]["runs"] if run["phase"] == "queued"), key=rank)
        pairs = [(first, second) for first, second in itertools.combinations(queue, 2)
                 if first["priority"] > second["priority"] or first.get("submitter") == second.get("submitter")]
        for first, second in pairs:
            yield first["place_in_queue"] < second["place_in_queue"], "D41", f"run {second['run']} is ahead of {first['run']} at {e['t0']:.1f} s"
        for later in [other for other in listings if other["t0"] > e["t1"]][:5] if pairs else []:
            then = by_identity(later)
            for first, second in pairs:
                passed = has_stayed(first, then.get(first["identity"]), "queued") and has_had_its_turn(then.get(second["identity"]))
                yield not passed, "D41", f"run {second['run']} had passed {first['run']} by {later['t0']:.1f} s, and not on trial"


def judge_failures_for_memory(listings: list[Event]) -> Iterator[tuple[bool, str, str]]:
    first_failed: dict[str, Event] = {}
    for e in listings:
        for run in (run for run in e["json"]["runs"] if run["phase"] == "failed" and "out of memory" in run["error"]):
            first_failed.setdefault(run["identity"], e)
    for identity, after in first_failed.items():
        earlier = [e for e in listings if e["t1"] < after["t0"] and by_identity(e).get(identity, {}).get("phase") != "failed"]
        for before in earlier[-1:]:
            beside = [run["run"] for run in before["json"]["runs"] if has_stayed(run, by_identity(after).get(run["identity"]), "running")]
            yield not beside, "D124", f"run {by_identity(after)[identity]['run']} failed for memory by {after['t1']:.1f} s, while {beside} ran"
