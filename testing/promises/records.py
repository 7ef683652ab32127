"""What several judges do to a record."""
from typing import Any

Event = dict[str, Any]
UNTOLD = "untold"  # A judge names this in place of a promise where the record shows too little, which is neither a pass nor a breach.


def listed_runs(events: list[Event]) -> list[dict[str, Any]]:
    return [run for e in events if e["op"] in ("status", "runs") for run in e["json"].get("runs", [])]


def expected_files(events: list[Event], job: str) -> dict[str, str]:
    return next(dict(e["files"]) for e in events if e["op"] == "reference" and e["job"] == job)


def said(e: Event) -> str:
    return f"`{' '.join([e['op'], *e['args'][:1]])}` at {e['t0']:.1f} s gave {e['rc']}: {e['err'].strip()[-250:]}"


def without_runs(events: list[Event], identities: set[str]) -> list[Event]:
    """Takes out some runs, which a judge of their own has seen."""
    answers = [*listed_runs(events), *(e["json"] for e in events if e["op"] == "submit")]
    names = identities | {str(run["run"]) for run in answers if run.get("identity") in identities and "run" in run}
    kept = [e for e in events if e.get("json", {}).get("identity") not in identities and not names & set(e.get("args", [])[:1])]
    return [{**e, "json": {**e["json"], "runs": [run for run in e["json"]["runs"] if run["identity"] not in identities]}}
            if e["op"] in ("status", "runs") and "runs" in e["json"] else e for e in kept]
