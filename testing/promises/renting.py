"""Scenarios for workers, zones and notice, and for input and results in chunks. `Scenarios` mixes them in."""
import contextlib, os, random, signal, subprocess, time
from collections.abc import Iterator
from typing import Any

SERVERS, ZONES, GRACE_SECONDS = 5, 3, 25


def node_options(node: int) -> list[str]:
    return ["--zone", f"zone{node % ZONES}", *["--role", "worker"] * (node >= SERVERS)]


def judge(events: list[dict[str, Any]]) -> Iterator[tuple[bool, str, str]]:
    """Yields whether a promise held, its number, and what to say if it did not."""
    for e in (e for e in events if e["op"] == "notice"):
        seconds = e["t1"] - e["t0"]
        yield e["rc"] == 143 and seconds < GRACE_SECONDS + 10, "D54", f"node {e['node']} gave {e['rc']} {seconds:.0f} s after SIGTERM"
    for e in (e for e in events if e["op"] == "handed_over" and e["in_grace"]):
        yield e["before"] == e["after"], "D54", f"notice took the runs' recoveries from {e['before']} to {e['after']}"


class Renting:
    def rent_workers(self: Any) -> list[int]:
        """Each has a certificate with the role `worker`, and the holder of one tries what that role may not do."""
        serials = [self.issue(f"node{node}", "worker") for node in range(SERVERS, self.size)]
        self.add(None, self.size - SERVERS)
        self.healed()
        for op, *words in ["submit", "tangle", "--detach"], ["cluster revoke", serials[-1]], ["cluster recover"]:
            answer = self.lab.ask(op, *words, client=f"node{SERVERS}", staged=True)
            self.observe("D114", f"whether `{op}` was refused for the worker's role", answer["rc"] != 0 and "role" in answer["err"], True)
        return list(self.members[SERVERS:])

    def start_a_run(self: Any, rng: random.Random) -> None:
        self.clients.submit(self.clients.any_job(), "--detach")
        time.sleep(rng.uniform(1, 5))

    def lose(self: Any, kind: str, nodes: list[int]) -> None:
        """Destroys machines, with their disks and memory."""
        self.say(kind, nodes)
        self.lab.reboot(*nodes)
        for node in nodes:
            self.lab.replace_disk(node)

    def lost_zone(self: Any, minutes: float) -> None:
        """All workers are destroyed in the middle of a run. So are their successors, together with the leader's zone."""
        rng, workers = random.Random(self.seed), self.rent_workers()
        self.start_a_run(rng)
        self.lose("lost_workers", workers)
        self.restart(rng, workers)
        self.healed()
        self.start_a_run(rng)
        lost = [node for node in self.members if node in workers or node % ZONES == self.leader() % ZONES]
        self.lose("lost_zone", lost)
        self.fetch_everything(why := "a zone and all workers were lost")
        self.must_save("D53", why, limit=200)
        self.restart(rng, lost)

    def preempted(self: Any, minutes: float) -> None:
        """Half of the workers get notice, and then the leader does. Then a worker is replaced without notice every few seconds."""
        rng, workers = random.Random(self.seed), self.rent_workers()
        self.start_a_run(rng)
        self.give_notice(rng, workers[::2])
        self.start_a_run(rng)
        self.give_notice(rng, [self.leader()])
        deadline = self.lab.now() + 60 * minutes
        while self.lab.now() < deadline:
            for node in rng.sample(workers, len(workers)):
                self.lose("preemption", [node])
                self.lab.start(node)
                time.sleep(rng.uniform(1, 5))

    def give_notice(self: Any, rng: random.Random, nodes: list[int]) -> None:
        def recoveries() -> int:
            return sum(run["recoveries"] for run in self.lab.ask("status", must="D54", why="nodes had notice")["json"].get("runs", []))

        with self.taking(nodes):
            before, t0 = recoveries(), self.lab.now()
            self.say("notice", nodes)
            for node in nodes:
                self.lab.signal(node, signal.SIGTERM)
            for node in nodes:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    self.lab.nodes[node].wait(2 * GRACE_SECONDS)
                self.lab.note("notice", t0=t0, node=node, rc=self.lab.nodes[node].returncode)
            in_grace = self.lab.now() - t0 < GRACE_SECONDS
            self.lab.kill(*nodes)
            time.sleep(3)
            self.lab.note("handed_over", in_grace=in_grace, before=before, after=recoveries())
            self.restart(rng, nodes)
        self.healed()

    def chunks(self: Any, minutes: float) -> None:
        """Runs feed runs, and downloads are cut off, while nodes, disks and links fail. Then only three voters keep their disks."""
        rng = random.Random(self.seed)
        def chain_runs() -> None:
            while not self.over.is_set():
                self.chain_two_runs(rng)

        chaining = self.lab.in_background(chain_runs)
        self.at_random(minutes, ["kill_an_owner", "kill_an_owner", "disk", "disk", "copy", "pause", "partition", "resets"], 1, 10)
        chaining.join()
        if self.healed():
            self.leave_three_voters(rng)

    def chain_two_runs(self: Any, rng: random.Random) -> None:
        """Kills the download of a run's results once it has begun, and finishes it. Then gives them to a second run as its input."""
        first = self.clients.submit("Streaming-a", out=True, client="chain")
        if first["rc"] != 0:
            return
        run, folder = first["json"]["run"], self.lab.fresh("download")
        def fetched() -> int:
            with contextlib.suppress(OSError):  # A draft may be renamed meanwhile.
                return sum(os.path.getsize(f"{parent}/{name}") for parent, _, names in os.walk(folder) for name in names)
            return 0

        enough = rng.randrange(1 << 20, 16 << 20)
        how = dict(out=True, into=folder, client="chain")
        self.lab.ask("results", run, dies=True, until=lambda: fetched() > enough, **how)
        self.lab.ask("results", run, **how)
        subprocess.run(["rm", "-rf", folder, folder + ".manifest"])
        program = [word for word in self.clients.program("Streaming-next") if not word.startswith("--input=")]
        self.lab.ask("submit", *program, "--input-from", run, job="Streaming-next", out=True, client="chain")
