"""Scenarios for rolling upgrades, which `Scenarios` mixes in, and the judge of what only they record."""
import glob, os, pathlib, random, signal, time
from collections.abc import Iterator
from contextlib import suppress
from typing import Any
from clients import LONG
from lab import build_of
from records import Event, listed_runs, said


class Upgrading:
    def rolling_upgrade(self: Any, minutes: float) -> None:
        """Under load, the nodes go to another build one by one, with SIGTERM. Then they are killed one by one, and go back."""
        first = self.lab.idem
        for idem, stop in (self.lab.other_build(), signal.SIGTERM), (first, signal.SIGKILL):
            self.roll(idem, stop)

    def roll(self: Any, idem: str, stop: int) -> None:
        """The clients change builds half way. A run of the old build is under way when its last node goes."""
        old, t0 = self.lab.idem, self.lab.now()
        self.lab.builds.update({user: old for user in [*self.members, "late"]})
        nodes = random.Random(f"{self.seed} {stop}").sample(self.members, len(self.members))
        for turn, node in enumerate(nodes):
            if turn == len(nodes) // 2:
                self.lab.note("other_build", t0=t0, addresses=[self.lab.address(n) for n in nodes[:turn]], build=build_of(idem))
                self.lab.idem = idem
            if node == nodes[-1]:
                late = self.lab.in_background(lambda: self.clients.submit(
                    LONG, out=True, limit=900, client="late", must="D73", why="its build went", ends_on=build_of(idem)))
                self.await_results(LONG)
            with self.taking([node]):
                self.say("new_build", [node])
                self.lab.signal(node, stop)
                self.lab.nodes[node].wait(60)
                self.lab.kill(node)
                self.lab.builds[node] = idem
                self.lab.start(node)
            if node == nodes[-1] and stop == signal.SIGKILL:
                self.kill_the_rewiring_node()
            self.await_listening([node])
            if not self.healed():
                return
        while late.is_alive() or any(not run["build"].startswith(build_of(idem)) for run in self.clients.runs("running")):
            if self.lab.now() > t0 + 900:
                return
            time.sleep(1)

    def await_results(self: Any, job: str) -> None:
        deadline = self.lab.now() + 300
        while not any(run["program"].startswith(job) and run["results"] for run in self.clients.runs("running")):
            if self.lab.now() > deadline:
                raise RuntimeError(f"{job} was not seen running with results")
            self.lab.ask("status", limit=25, dies=True)

    def kill_the_rewiring_node(self: Any) -> None:
        """Kills the first node that has a process for wiring a run anew, and starts it again."""
        deadline = self.lab.now() + 60
        while self.lab.now() < deadline:
            for folder in glob.glob("/proc/[0-9]*"):
                with suppress(OSError):
                    if b"Rewirer" in pathlib.Path(folder, "cmdline").read_bytes():
                        session = os.getsid(int(os.path.basename(folder)))
                        node = next(n for n, process in self.lab.nodes.items() if process.pid == session)
                        self.say("kill_rewirer", [node])
                        self.lab.kill(node)
                        self.lab.start(node)
                        return
            time.sleep(0.1)


def judge(events: list[Event]) -> Iterator[tuple[bool, str, str]]:
    """Yields whether a promise held, its number, and what to say if it did not."""
    statuses = [e for e in events if e["op"] == "status" and e["rc"] == 0]
    for e in (e for e in events if e["op"] == "other_build"):  # Meanwhile no client of that build had submitted anything.
        seen = [(s, n) for s in statuses if e["t0"] < s["t0"] and s["t1"] <= e["t1"] for n in s["json"]["nodes"]
                if n["address"] in e["addresses"] and n["standing"] == "live" and n["build"].startswith(e["build"])]
        yield bool(seen), "D72", f"no node of the build {e['build']} was seen live by {e['t1']:.0f} s"
        for s, node in seen:
            yield not node.get("shards"), "D21", f"{node['address']} has shards of another build's run: {said(s)}"
    for e in (e for e in events if "ends_on" in e and e["rc"] == 0):
        run = [run for run in listed_runs(events) if run["identity"] == e["json"]["identity"]][-1]
        yield bool(run["earlier_builds"]), "D73", f"run {run['run']} never started again, and so shows nothing"
        yield e["manifest_build"] == e["ends_on"], "D73", f"its manifest names {e['manifest_build']}: {said(e)}"
