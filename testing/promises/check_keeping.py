"""Judges what the scenarios of keeping.py record: that results are at hand, or are said to be out of reach."""
from collections.abc import Iterator
from typing import Any


def judge_upgrade(events: list[dict[str, Any]]) -> Iterator[tuple[bool, str, str]]:
    """The runs of an earlier build keep their numbers and results.

    One that was running may have saved more. It starts again, until the audit cancels it, or fails if its format is too early for that.
    """
    starts_again = any(e.get("starts_again") for e in events)
    for before in (e for e in events if e.get("earlier")):
        was = before["json"]
        phase = was["phase"].replace("running", "cancelled" if starts_again else "failed")
        phases = {was["phase"], phase, *["queued"] * (phase == "cancelled")}
        for e in (e for e in events if e["op"] in ("status", "results") and not e.get("staged")):
            now, said = e["json"], f"run {was['run']} of the earlier build has changed in `{e['op']}` at {e['t0']:.1f} s"
            if e["op"] == "status" and e["rc"] == 0 and not e["args"]:
                same = [run for run in now["runs"] if (run["run"], run["identity"]) == (was["run"], was["identity"])]
                yield len(same) == 1 and same[0]["phase"] in phases and same[0]["results"] >= len(was["results"]), "D44", said
            elif e["op"] == "results" and now.get("identity") == was["identity"] and "results" in now:
                kept = e["files"] if "files" in e and e["rc"] != "killed" else {r["name"]: r["sha256"] for r in now["results"]}
                yield kept.items() >= before["files"].items() and (was["phase"] == "running" or kept == before["files"]), "D44", said
                yield not e.get("calm") or now["phase"] == phase, "D44", said


def judge(events: list[dict[str, Any]]) -> Iterator[tuple[bool, str, str]]:
    """Yields whether a promise held, its number, and what to say if it did not."""
    yield from judge_upgrade(events)
    first: dict[str, str] = next((e["files"] for e in events if e["op"] == "reference" and e["job"] == "Counting-once"), {})
    for e in events:
        if e["op"] == "trimmed" and e["before"] > 5:
            yield e["after"] <= 5, "D48", f"a result still has {e['after']} copies at {e['t0']:.0f} s"
        if e["op"] == "trimmed":
            yield e["least"] >= 4, "D48", f"a result had only {e['least']} sound copies before {e['t0']:.0f} s, with one disk rotten"
        if e["op"] not in ("results", "status"):
            continue
        said, listed = f"`{e['op']}` at {e['t0']:.1f} s gave {e['rc']}: {e['err'].strip()[-250:]}", e["json"].get("results")
        if e["op"] == "results" and "whole" in e:
            yield listed is not None and e["files"] == {r["name"]: r["sha256"] for r in listed}, "D38", f"while {e['whole']}, {said}"
        if "destroyed" not in e:
            continue
        gone = {name for name, sha in first.items() if sha in e["destroyed"]}
        said = f"with {len(gone)} results destroyed, {said}"
        if e["op"] == "status":
            counts = [run["unreachable_results"] for run in e["json"].get("runs", [])]
            yield counts[:1] == [len(gone)] and not any(counts[1:]), "D39", f"it counts {counts} as unreachable; {said}"
            continue
        marked = {r["name"] for r in listed or [] if r["state"] != "saved"}
        yield marked == gone and e["rc"] == bool(gone), "D39", f"it marks {sorted(marked)}; {said}"
        yield {r["name"]: r["sha256"] for r in listed or []} == first, "D39", f"its list is not the reference's; {said}"
        if "files" in e:
            yield e["files"] == {name: sha for name, sha in first.items() if name not in gone}, "D39", f"it fetched others; {said}"
