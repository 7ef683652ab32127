"""A scenario for roles, revocations and the log of changes, which `Scenarios` mixes in, and the judge of what only it records."""
import contextlib, itertools, os, random, shutil
from collections.abc import Iterator
from typing import Any
from records import Event, listed_runs, said

PEOPLE = {"ann": "submitter", "bob": "submitter", "rita": "reader", "otto": "operator"}
FAULTS = ["kill", "disk", "copy", "clock"] * 2 + ["pause", "partition", "resets", "kill_all", "renew_a_node"]


def unblock(logs: list[str]) -> None:
    for log in logs:
        with contextlib.suppress(OSError):  # The power cut may have undone either step.
            os.rmdir(log)
        with contextlib.suppress(FileNotFoundError):
            os.rename(f"{log}-aside", log)


class Access:
    def roles(self: Any, minutes: float) -> None:
        """People do what their roles allow, and try what they don't, while nodes fail and certificates come and go."""
        def revoke_visitors() -> None:
            for number in itertools.takewhile(lambda _: not self.over.is_set(), itertools.count()):
                serial = self.issue(name := f"visitor{number}", "submitter")
                self.lab.ask("cluster revoke", serial, client="otto", staged=True, logs=f"revoke certificate {serial}", revokes=name)
                for earlier in range(number + 1)[-3:]:
                    self.lab.ask("status", client=f"visitor{earlier}", staged=True, limit=25)

        def work() -> None:
            while not self.over.is_set():
                self.share_a_run()

        self.serials = {node: self.issue(f"node{node}", "node") for node in self.members}
        for name, role in PEOPLE.items():
            self.issue(name, role)
        people = [self.lab.in_background(work), self.lab.in_background(revoke_visitors)]
        self.pace = 0.5
        self.at_random(minutes, FAULTS, 1, 12)
        for thread in people:
            thread.join()
        self.healed()
        self.renew_a_node(random.Random(self.seed))
        self.share_a_run()
        self.lab.ask("changes", client="otto", staged=True, last=True)

    def unlogged_changes(self: Any, minutes: float) -> None:
        """A run is deleted, and the power fails everywhere. The second time no node can write its log of changes until then."""
        rng = random.Random(self.seed)
        for blocked in [], [f"{self.lab.data(node)}/changes" for node in self.members]:
            if not (run := self.finished_run("admin")):
                raise RuntimeError("there was no run to delete")
            for log in blocked:
                with contextlib.suppress(FileNotFoundError):
                    os.rename(log, f"{log}-aside")
                os.mkdir(log)
            deletion = self.lab.ask("delete", run, staged=True, limit=30 if blocked else 400)
            self.power_cut(rng, len(self.members), meanwhile=lambda: unblock(blocked))
            if not self.healed():
                return
            runs = self.expect("D76", "the runs after a power cut", "runs")["json"].get("runs", [])
            changes = self.expect("D76", "the log after a power cut", "changes")["json"].get("changes", [])
            is_deleted = deletion["rc"] == 0 or all(other["identity"] != run for other in runs)
            is_logged = any(change["action"].startswith(f"delete run {run}") for change in changes)
            self.observe("D76", "whether a run was deleted without a record", is_deleted and not is_logged, False)

    def issue(self: Any, name: str, role: str, *options: str) -> str:
        """Puts a new key and certificate into the folder of a client or a node, and returns the serial."""
        out = self.lab.fresh("issued")
        answer = self.lab.ask("cluster issue", "--role", role, *options, "--out", out, name, staged=True)
        if not os.path.isdir(f"{out}/{name}"):
            raise RuntimeError(said(answer))
        for file in "key.pem", "certificate.pem":
            shutil.copy(f"{out}/{name}/{file}", self.lab.folder_of(name))
        return str(answer["json"]["certificates"][0]["serial"])

    def renew_a_node(self: Any, rng: random.Random) -> None:
        """Replaces a node's certificate, and then revokes the old one."""
        self.say("renewal", [node := rng.choice(self.members)])
        old, self.serials[node] = self.serials[node], self.issue(f"node{node}", "node")
        self.lab.ask("cluster revoke", old, client="otto", staged=True, logs=f"revoke certificate {old}")

    def share_a_run(self: Any) -> None:
        job = self.clients.any_job()
        self.clients.submit(job, "--detach", client="rita", staged=True, forbidden=True)
        answer = self.clients.submit(job, "--detach", client="ann", by="ann")
        if answer["rc"] == 0:
            number, run = answer["json"]["run"], answer["json"]["identity"]
            self.lab.ask("cancel", number, client="bob", staged=True, forbidden=True)
            self.lab.ask("hold", run, client="ann", staged=True, forbidden=True)
            self.lab.ask("hold", run, client="otto", staged=True, logs=f"hold run {run}")
        self.lab.ask("changes", client="rita", staged=True, forbidden=True)
        self.lab.ask("changes", client="otto", staged=True)


def judge(events: list[Event]) -> Iterator[tuple[bool, str, str]]:
    """Yields whether a promise held, its number, and what to say if it did not."""
    def lines(log: Event) -> set[tuple[str, str, int]]:
        return {(change["name"], change["action"], change["at_ms"]) for change in log["json"]["changes"]}

    logs = [e for e in events if e["op"] == "changes" and e["rc"] == 0]
    for e in events:
        later_logs = [log for log in logs if e["t1"] < log["t0"]]
        if e.get("forbidden"):
            yield e["rc"] != 0, "D74", f"{e['client']} may not do this: {said(e)}"
        if e["op"] == "changes" and e.get("last"):
            yield e["rc"] == 0, "D76", f"in the calm, {said(e)}"
        if e.get("rc") != 0:
            continue
        if "by" in e:
            submitters = {run["submitter"] for run in listed_runs(events) if run["identity"] == e["json"]["identity"]}
            yield submitters == {e["by"]}, "D74", f"it is listed as submitted by {submitters}: {said(e)}"
        for use in (use for use in events if use.get("client") == e["revokes"] and e["t1"] <= use["t0"]) if "revokes" in e else ():
            yield use["rc"] != 0, "D75", f"{use['client']} was revoked by {e['t1']:.1f} s, and {said(use)}"
        if action := f"submit run {e['json']['identity']}" if "by" in e else e.get("logs"):
            for log in later_logs:
                logged = any(name == e["client"] and done.startswith(action) for name, done, _ in lines(log))
                yield logged, "D76", f"it lacks {e['client']}'s `{action}` of {e['t1']:.1f} s: {said(log)}"
        for log in later_logs if e["op"] == "changes" else ():
            yield lines(log) >= lines(e), "D76", f"it lacks lines that were there at {e['t1']:.1f} s: {said(log)}"
