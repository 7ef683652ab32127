"""A scenario for the archive and its witness, which `Scenarios` mixes in, and the judge of what only it records."""
import concurrent.futures, random, shutil, subprocess, time
from collections.abc import Iterator
from typing import Any
from records import Event, expected_files, said


class Archiving:
    def archived_runs(self: Any, minutes: float) -> None:
        """Clients archive their runs while they, the nodes and the archive fail. Then every machine goes back, whole."""
        self.pace = 0.5
        follower = self.lab.in_background(self.save_something)
        while follower.is_alive() and not self.clients.runs("running"):
            self.lab.ask("status")
        self.read_only_archive(random.Random(self.seed))
        follower.join()
        self.at_random(minutes, ["kill", "disk", "read_only_archive"] * 2 + ["copy", "pause", "partition", "kill_all"], 1, 12)
        self.end_all_runs()
        self.lab.ask("archive", staged=True, archive_must=0)
        runs = self.clients.runs()
        self.lab.kill(*self.members)
        with concurrent.futures.ThreadPoolExecutor(3) as pool:
            list(pool.map(lambda run: self.read_archive(run["identity"], run["program"].split("~")[0], run["results"]), runs))
        self.go_back_whole()

    def end_all_runs(self: Any) -> None:
        self.clients.stop.set()
        for thread in self.clients.threads:
            thread.join()
        self.healed()
        while self.lab.ask("status")["rc"] == 0 and self.clients.runs("running"):
            time.sleep(1)

    def read_only_archive(self: Any, rng: random.Random) -> None:
        self.say("read_only_archive")
        subprocess.run(["mount", "--bind", "-o", "ro", self.lab.archive, self.lab.archive], check=True)
        self.wait(rng, 4, 20)
        subprocess.run(["umount", "--lazy", self.lab.archive], check=True)

    def read_archive(self: Any, run: str, job: str, count: int) -> None:
        self.lab.ask("results", run, "--archive", self.lab.archive, out=True, staged=True, job=job, archived=count)

    def back_up_whole(self: Any) -> dict[int, tuple[str, str]]:
        """Returns a copy of each node's data, and of its cluster's folder."""
        return {node: (self.lab.copy_disk(node), shutil.copytree(self.lab.folder_of(f"node{node}"), self.lab.fresh("copy-conf")))
                for node in self.members}

    def restore_whole(self: Any, backup: dict[int, tuple[str, str]], rebooted: bool) -> None:
        self.say("restore", backup)
        (self.lab.reboot if rebooted else self.lab.kill)(*backup)
        for node, (disk, conf) in backup.items():
            self.lab.replace_disk(node, disk)
            shutil.rmtree(folder := self.lab.folder_of(f"node{node}"))
            shutil.copytree(conf, folder)
            self.lab.start(node)
        self.await_listening(backup)

    def go_back_whole(self: Any) -> None:
        """Only the archive, and the folder of a client that is not heard from again, know of the last run."""
        backup = self.back_up_whole()
        self.restart(random.Random(self.seed), self.members)
        self.healed()
        last = self.clients.submit(self.clients.any_job(), out=True, client="last", staged=True, archive_must=0, forgotten=True)
        t0, run = self.lab.now(), last["json"]["identity"]
        self.restore_whole(backup, rebooted=True)
        for op, *words in ["status"], ["results", 1], ["runs"], ["submit", "tangle", "--detach"]:
            self.lab.ask(op, *words, client="newcomer", staged=True, archive_must=1)
        self.lab.note("recovered", done=self.recover())
        self.lab.note("new_group", t0=t0)
        self.read_archive(run, last["job"], len(last["files"]))
        self.lab.ask("verify", run, "--archive", self.lab.archive, staged=True, archive_must=0)


def judge(events: list[Event]) -> Iterator[tuple[bool, str, str]]:
    """Yields whether a promise held, its number, and what to say if it did not."""
    for e in (e for e in events if "archived" in e):
        right = e["files"].items() <= expected_files(events, e["job"]).items()
        yield right and len(e["files"]) == e["archived"], "D63", f"the archive lacks results, or has others: {said(e)}"
    for e in (e for e in events if "archive_must" in e):
        yield e["rc"] == e["archive_must"], "D64" if e["archive_must"] else "D63", said(e)
    for e in (e for e in events if "clients have been told of things" in e.get("err", "")):
        # Only a command that could reach the fenced group, from its place and in its time, may be refused.
        fenced = any(f["op"] == "refusable" and e["at"] in f["places"] and f["t0"] < e["t1"] and e["t0"] < f["t1"] for f in events)
        yield bool(e.get("archive_must")) or fenced, "D64", f"a sound cluster was refused: {said(e)}"
    if refusals := [e for e in events if e.get("archive_must")]:
        yield any("the archive" in e["err"] for e in refusals), "D64", f"no refusal names the archive: {said(refusals[-1])}"
