"""Judges what the scenarios of keeping.py record: that results are at hand, or are said to be out of reach."""
from collections.abc import Iterator
from typing import Any


def judge(events: list[dict[str, Any]]) -> Iterator[tuple[bool, str, str]]:
    """Yields whether a promise held, its number, and what to say if it did not."""
    first: dict[str, str] = next((e["files"] for e in events if e["op"] == "reference" and e["job"] == "Counting-once"), {})
    for e in events:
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
