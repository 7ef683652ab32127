"""Scenarios for rolling upgrades, which `Scenarios` mixes in, and the judge of what only they record."""
import glob, os, pathlib, random, re, signal, time
from collections.abc import Iterator
from contextlib import suppress
from typing import Any
from clients import LONG
from lab import BUILD, build_of
from records import UNTOLD, Event, listed_runs, said


class Upgrading:
    def rolling_upgrade(self: Any, minutes: float) -> None:
        """Under load, the nodes go to another build one by one, with SIGTERM. Then they are killed one by one, and go back."""
        first = self.lab.idem
        self.clients.watch_closely("status")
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
            self.restart_on(node, idem, stop)
            if node == nodes[-1] and stop == signal.SIGKILL:
                self.kill_the_rewiring_node()
            self.await_listening([node])
            if not self.healed():
                return
        while late.is_alive() or any(not run["build"].startswith(build_of(idem)) for run in self.clients.runs("running")):
            if self.lab.now() > t0 + 900:
                return
            time.sleep(1)

    def restart_on(self: Any, node: int, idem: str, stop: int) -> None:
        with self.taking([node]):
            self.say("new_build", [node])
            self.lab.signal(node, stop)
            self.lab.nodes[node].wait(60)
            self.lab.kill(node)
            self.lab.builds[node] = idem
            self.lab.start(node)

    def unlike_builds(self: Any, minutes: float) -> None:
        """Two builds give a program different bytes. Side by side, each run has only its own build's. One that outlasts its build fails."""
        def upgrade(nodes: list[int]) -> None:
            for node in nodes:
                self.restart_on(node, self.lab.builds["new"], signal.SIGTERM)
                self.await_listening([node])
                self.healed()

        def quoting(rounds: int) -> list[str]:
            return [self.clients.jar, "--program=Quoting", f"--set=rounds={rounds}"]

        self.lab.builds.update({user: self.lab.idem for user in [*self.members, "old"]}, new=self.lab.other_build(reworded=True))
        right = {client: self.lab.ask("reference", *quoting(3), client=client, out=True, staged=True, job=client)["files"]
                 for client in ("old", "new")}
        if not right["old"] or right["old"].keys() != right["new"].keys() or right["old"].items() & right["new"].items():
            raise RuntimeError("the two builds do not give different bytes")
        self.clients.watch_closely("status")
        upgrade(self.members[::2])
        for thread in [self.lab.in_background(lambda client=client: self.expect(
                "D72", f"a run of the {client} build", "submit", *quoting(3), client=client, files=right[client])) for client in right]:
            thread.join()
        run = self.expect("D73", "a long run", "submit", *quoting(100_000), "--detach", client="old")["json"]["identity"]
        self.await_results(os.path.basename(self.clients.jar))
        upgrade(self.members[1::2])
        self.lab.idem = self.lab.builds["new"]
        builds = [re.escape(build_of(self.lab.builds[client])) for client in right]
        saved = self.expect("D73", "a run whose new build gives other bytes", "wait", run, rc=1, says=builds, out=True)["files"]
        sources = {client for client in right if saved.items() & right[client].items()}
        self.observe("D73", "the builds whose results it has", sorted(sources), ["old"])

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


def builds_in(described: list[dict[str, Any]]) -> set[str]:
    """Takes nodes or runs, as `status` describes them."""
    return {build for each in described for build in re.findall(BUILD, each["build"])}


def judge_owners(statuses: list[Event]) -> Iterator[tuple[bool, str, str]]:
    """The status of one run counts only its shards. The nodes answer after the leader, by when the run may have started again."""
    side_by_side = False
    for e in (e for e in statuses if e["args"]):
        (run,), nodes = e["json"]["runs"], e["json"]["nodes"]
        owners = builds_in([node for node in nodes if node.get("shards")])
        later = (other for s in statuses if s["t0"] >= e["t1"] for other in s["json"]["runs"] if other["identity"] == run["identity"])
        is_pinned = owners <= builds_in([run]) or owners <= builds_in([next(later, run)])
        yield is_pinned, "D72", f"run {run['run']} is of {run['build']}, and has shards on {sorted(owners)}: {said(e)}"
        side_by_side |= bool(owners) and len(builds_in([node for node in nodes if node["standing"] == "live"])) > 1
    yield side_by_side, UNTOLD, "no run's owners were seen while two builds were live"


def judge(events: list[Event]) -> Iterator[tuple[bool, str, str]]:
    """Yields whether a promise held, its number, and what to say if it did not."""
    statuses = [e for e in events if e["op"] == "status" and e["rc"] == 0]
    if any(e.get("kind") == "new_build" for e in events):
        yield from judge_owners(statuses)
    for e in (e for e in events if e["op"] == "other_build"):  # Meanwhile no client of that build had submitted anything.
        seen = [(s, n) for s in statuses if e["t0"] < s["t0"] and s["t1"] <= e["t1"] for n in s["json"]["nodes"]
                if n["address"] in e["addresses"] and n["standing"] == "live" and n["build"].startswith(e["build"])]
        yield bool(seen), "D72", f"no node of the build {e['build']} was seen live by {e['t1']:.0f} s"
        for s, node in seen:
            yield not node.get("shards"), "D72", f"{node['address']} has shards of another build's run: {said(s)}"
    for e in (e for e in events if "ends_on" in e and e["rc"] == 0):
        run = [run for run in listed_runs(events) if run["identity"] == e["json"]["identity"]][-1]
        yield bool(run["earlier_builds"]), "D73", f"run {run['run']} never started again, and so shows nothing"
        yield e["manifest_build"] == e["ends_on"], "D73", f"its manifest names {e['manifest_build']}: {said(e)}"
