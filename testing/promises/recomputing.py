"""Scenarios for twins and for audits in parts, which `Scenarios` mixes in, and the judge of what only they record."""
import collections, contextlib, hashlib, os, pathlib, random, subprocess
from collections.abc import Iterator
from typing import Any
from records import Event, expected_files, listed_runs, said

TAPES, TRIES = "idem-audit/", 8
FAULTS = ["kill", "kill_an_owner", "disk", "pause"] * 2 + ["copy", "partition", "resets", "kill_all"]


def odd_nodes_are_twins(node: int) -> list[str]:
    return ["--twin"] * (node % 2)


def chunks_of(result: bytes, blobs: set[str]) -> set[str]:
    """Names the blobs that a result is made of. Any part that is in none of those files is given as one more."""
    names, sizes, chunks, rest = set(map(os.path.basename, blobs)), set(), set(), memoryview(result)
    for path in blobs:
        with contextlib.suppress(FileNotFoundError):
            sizes.add(os.path.getsize(path))
    while rest:
        starts = (rest[:size] for size in sorted(sizes, reverse=True) if 0 < size <= len(rest))
        chunk = next((start for start in starts if hashlib.sha256(start).hexdigest() in names), rest)
        chunks.add(hashlib.sha256(chunk).hexdigest())
        rest = rest[len(chunk):]
    return chunks


class Recomputing:
    def confirmed_runs(self: Any, minutes: float) -> None:
        """Every run has a twin, while the nodes, disks and links of both sides fail."""
        self.pace = 0.5
        self.at_random(minutes, FAULTS, 1, 15)

    def audited_runs(self: Any, minutes: float) -> None:
        """Runs keep tapes while nodes, disks and links fail, and each is then audited."""
        def visit(name: str) -> None:
            rng = random.Random(f"{self.seed} {name}")
            while not self.over.is_set():
                self.audit_a_run(rng.choice([job for job in self.clients.jobs if job != "Counting-once"]), name)

        auditors = [self.lab.in_background(lambda name=f"auditor{i}": visit(name)) for i in range(2)]
        self.pace = 0.5
        self.at_random(minutes, FAULTS, 1, 15)
        for auditor in auditors:
            auditor.join()

    def learn_chunks(self: Any, folder: str, files: dict[str, str]) -> None:
        """No blob has the hash of a result that is in chunks, so the copies of those must be counted in its place."""
        for name, sha in files.items():
            path = pathlib.Path(folder, name)
            if name.startswith("large/") or path.stat().st_size > 1 << 20:
                self.lab.chunks.setdefault(sha, set()).update(chunks_of(path.read_bytes(), self.blobs()))

    def audit_a_run(self: Any, job: str, client: str) -> None:
        program, folder = self.clients.program(job), self.lab.fresh("audited")
        key = folder.rsplit("/", 1)[1]
        words = [*program, "--audit", "--key", key, "--name", f"name of {key}"]
        for _ in range(TRIES):
            if (answer := self.lab.ask("submit", *words, out=True, into=folder, client=client, job=job, staged=True))["rc"] == 0:
                break
            self.over.wait(10)
        self.lab.note("audited", job=job, rc=answer["rc"], files=answer["files"], run=answer["json"].get("identity"), why=said(answer))
        if tapes := [name for name in answer["files"] if name.startswith(TAPES) and answer["rc"] == 0]:
            self.learn_chunks(folder, answer["files"])
            self.lab.ask("verify", *program, f"--out={folder}", "--part=1/1", staged=True, tape_altered=False)
            with open(f"{folder}/{max(tapes)}", "ab") as tape:
                tape.write(b"0")
            self.lab.ask("verify", *program, f"--out={folder}", "--part=1/1", staged=True, tape_altered=True)
        subprocess.run(["rm", "-rf", folder, folder + ".manifest"])


def twins_and_audited_runs(events: list[Event]) -> set[str]:
    """Lists the runs whose results are not meant to be just the reference's."""
    return {run["identity"] for run in listed_runs(events) if run["name"].startswith(("twin of ", "name of audited"))}


def judge(events: list[Event]) -> Iterator[tuple[bool, str, str]]:
    """Yields whether a promise held, its number, and what to say if it did not."""
    twins = collections.defaultdict(set)
    for run in (run for run in listed_runs(events) if run["name"].startswith("twin of ")):
        twins[run["name"]].add(run["identity"])
        yield run["results"] == 0, "D60", f"run {run['run']} is a twin, and has results"
    for name, identities in twins.items():
        yield len(identities) == 1 or "~" not in name, "D60", f"{len(identities)} runs are the {name}"
    for e in (e for e in events if twins and e["op"] == "submit" and e["rc"] == 0 and "files" in e):
        yield "confirmed" in e["checks"], "D60", f"its manifest does not say `confirmed`: {said(e)}"

    for e in (e for e in events if e["op"] == "audited"):
        results = {name: sha for name, sha in e["files"].items() if not name.startswith(TAPES)}
        yield e["rc"] == 0 and results != e["files"], "D62", f"a run with --audit did not end with tapes: {e['why']}"
        yield e["rc"] != 0 or results == expected_files(events, e["job"]), "P1", f"its results are not the reference's: {e['why']}"
        for later in (s for s in events if s["op"] == "results" and (s.get("calm") or s.get("offline")) and s["args"][0] == e["run"]):
            yield later["files"] == e["files"], "P2", f"it fetched other files than the submitter did: {said(later)}"
    for e in (e for e in events if "tape_altered" in e):
        yield e["rc"] == e["tape_altered"], "D62", f"with {'an altered tape' if e['tape_altered'] else 'sound tapes'}, {said(e)}"
