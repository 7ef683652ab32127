"""Commands whose right answer a script knows beforehand. The record has what was expected beside what came, and this judges the two."""
import hashlib, re
from collections.abc import Iterator, Sequence
from typing import Any
from records import Event, listed_runs, said

SCRIPTED = "scripted"  # Begins the name of each run that is judged only here.


def hashed(texts: dict[str, str]) -> dict[str, str]:
    return {name: hashlib.sha256(text.encode()).hexdigest() for name, text in texts.items()}


class Expecting:
    def expect(self: Any, promise: str, case: str, op: str, *args: object, rc: int = 0, files: dict[str, str] | None = None,
               says: Sequence[str] = (), json: dict[str, Any] | None = None, **how: Any) -> Event:
        """`files` are the hashes of all that it must fetch, `says` patterns for its errors, and `json` some members of its answer."""
        expects = dict(promise=promise, case=case, rc=rc, files=files, says=says, json=json or {})
        name = [f"--name={SCRIPTED}"] * (op == "submit")
        return dict(self.lab.ask(op, *args, *name, staged=True, expects=expects, **{"out": files is not None, "job": SCRIPTED, **how}))

    def observe(self: Any, promise: str, case: str, seen: object, wanted: object) -> None:
        """For what is not one command's answer."""
        self.lab.note("observed", promise=promise, case=case, seen=seen, wanted=wanted)


def scripted_runs(events: list[Event]) -> set[str]:
    return {run["identity"] for run in listed_runs(events) if run["name"].startswith(SCRIPTED)}


def judge(events: list[Event]) -> Iterator[tuple[bool, str, str]]:
    """Yields whether a promise held, its number, and what to say if it did not."""
    for e in events:
        if e["op"] == "observed":
            yield e["seen"] == e["wanted"], e["promise"], f"{e['case']}: {str(e['seen'])[:300]}, and not {str(e['wanted'])[:300]}"
        if wanted := e.get("expects"):
            promise, case = wanted["promise"], wanted["case"]
            yield e["rc"] == wanted["rc"], promise, f"{case} must give {wanted['rc']}, and {said(e)}"
            if wanted["files"] is not None:
                others = sorted({name for name, _ in e["files"].items() ^ wanted["files"].items()})
                yield not others, promise, f"{case} has the wrong {others[:5]}: {said(e)}"
            for pattern in wanted["says"]:
                yield bool(re.search(pattern, e["err"])), promise, f"{case} must say '{pattern}', and {said(e)}"
            for key, value in wanted["json"].items():
                yield e["json"].get(key) == value, promise, f"{case} has {key} {str(e['json'].get(key))[:300]}, and not {value}: {said(e)}"


def plant_mistakes(events: list[Event]) -> Iterator[tuple[str, str, bool]]:
    """Spoils each expected part of each answer in turn. Yields the way, the promise that must then break, and whether it did."""
    for e in events:
        wanted = e.get("expects", e)
        mistakes: list[dict[str, Any]] = [{"seen": "something else"}] * (e["op"] == "observed")
        if "expects" in e:
            mistakes += [{"rc": int(not e["rc"])}, *[{"err": ""}] * bool(wanted["says"])]
            mistakes += [{"json": {**e["json"], key: "something else"}} for key in wanted["json"]]
            mistakes += [{"files": {**e["files"], name: "0"}} for name in [min(e["files"], default="x")]] if wanted["files"] is not None else []
        for mistake in mistakes:
            broken = {promise for holds, promise, _ in judge([{**e, **mistake}]) if not holds}
            yield f"another `{min(mistake)}` for {wanted['case']}", wanted["promise"], wanted["promise"] in broken
