"""Scenarios for the queue and for keys. `Scenarios` mixes them in, and check_queue.py judges what only they record."""
import functools, os, random, subprocess, time
from typing import Any
from records import UNTOLD, listed_runs

SCHEDULERS, TRIES, BACKLOG, SWEEP = 6, 8, 16, 10
PRIORITIES, GREEDY = (-1, -1, 0, 0, 5), "Serving-memory"


class Queueing:
    def queued_runs(self: Any, minutes: float) -> None:
        """Six schedulers submit with keys, names and priorities, are killed, and retry, while nodes and links fail."""
        def schedule(name: str) -> None:
            rng = random.Random(f"{self.seed} {name}")
            while not self.over.is_set():
                self.keyed_task(rng, name)

        schedulers = [self.lab.in_background(lambda name=f"scheduler{i}": schedule(name)) for i in range(SCHEDULERS)]
        self.at_random(minutes, ["kill"] * 3 + ["pause", "partition", "resets", "kill_all"], 1, 20)
        for scheduler in schedulers:
            scheduler.join()

    def backlog(self: Any, minutes: float) -> None:
        """Many runs come at once. While they wait, the leader is killed, and then all nodes are. Then others fail at random."""
        rng = random.Random(self.seed)
        def submit(priority: int) -> None:
            self.clients.submit(self.clients.any_job(), "--detach", f"--priority={priority}")

        priorities = [rng.choice([0, 0, 0, 1]) for _ in range(BACKLOG)]
        submitters = [self.lab.in_background(functools.partial(submit, priority)) for priority in priorities]
        for submitter in submitters:
            submitter.join()
        for kind in "kill", "kill_all":
            if sum(run["phase"] == "queued" for run in self.lab.ask("status")["json"].get("runs", [])) < 3:
                raise RuntimeError("there was no queue when its faults were due")
            self.say(kind, nodes := [self.leader()] if kind == "kill" else list(self.members))
            self.lab.kill(*nodes)
            time.sleep(2)
            self.restart(rng, nodes)
            self.healed()
        self.at_random(minutes, ["kill", "pause", "partition"], 1, 20)

    def suspended_runs(self: Any, minutes: float) -> None:
        """Clients of three priorities follow more runs than there is room for, while nodes and links fail. One is greedy for memory."""
        def follow(name: str, priority: int, jobs: list[str]) -> None:
            rng = random.Random(f"{self.seed} {name}")
            while not self.over.wait(rng.uniform(0, 15)):
                self.clients.submit(rng.choice(jobs), f"--priority={priority}", out=True, limit=900, client=name)

        self.clients.watch_closely("status")
        sound = [job for job in self.clients.jobs if job not in ("Counting-once", GREEDY)]
        followers = [self.lab.in_background(functools.partial(follow, f"follower{i}", priority, sound)) for i, priority in enumerate(PRIORITIES)]
        followers.append(self.lab.in_background(functools.partial(follow, "greedy", max(PRIORITIES), [GREEDY])))
        self.pace = 0.5
        self.at_random(minutes, ["kill"] * 3 + ["pause", "partition", "resets"], 1, 25)
        for follower in followers:
            follower.join()
        suspended = any(run["suspensions"] and run["results"] and run["phase"] == "queued" for run in listed_runs(list(self.lab.events)))
        self.observe(UNTOLD, "whether any run was seen suspended after it had saved something", suspended, True)

    def fair_shares(self: Any, minutes: float) -> None:
        """One submitter fills the queue, and the leader is killed. Another's run, and then an urgent one of hers, must pass most of it."""
        for name in "ann", "bob":
            self.issue(name, "submitter")
        job = self.clients.any_job()
        self.clients.submit(job, out=True, client="ann")  # Its length is then known, so the next ones go in turn.
        for submitter in [self.lab.in_background(lambda: self.clients.submit(job, "--detach", client="ann")) for _ in range(SWEEP)]:
            submitter.join()
        self.say("kill", [leader := self.leader()])
        self.lab.kill(leader)
        self.lab.start(leader)
        for client, priority in ("bob", 0), ("ann", 1):
            queued = {run["identity"] for run in self.lab.ask("status")["json"].get("runs", []) if run["phase"] == "queued"}
            self.observe(UNTOLD, f"whether three runs were queued ahead of {client}'s", len(queued) >= 3, True)
            self.clients.submit(job, f"--priority={priority}", out=True, client=client)
            left = [run for run in self.lab.ask("status")["json"]["runs"] if run["identity"] in queued and run["phase"] != "finished"]
            self.observe("D134", f"whether {client}'s run of priority {priority} passed half of the queue", 2 * len(left) >= len(queued), True)

    def allotted_runs(self: Any, minutes: float) -> None:
        """Two submitters follow one run after another, on enough nodes for each to have its own, while those fail."""
        def follow(client: str) -> None:
            while not self.over.is_set():
                self.clients.submit(self.clients.any_job(), out=True, client=client)

        self.issue("bob", "submitter")
        followers = [self.lab.in_background(functools.partial(follow, client)) for client in ("owner", "bob")]
        self.pace = 0.4
        self.at_random(minutes, ["kill_an_owner"] * 3 + ["pause", "partition"], 1, 20)
        for follower in followers:
            follower.join()
        self.observe(UNTOLD, "whether any run was allotted nodes", any(run.get("allotted_nodes") for run in listed_runs(list(self.lab.events))), True)

    def interrupted_queue(self: Any, minutes: float) -> None:
        """As `recovered_queue`, but the first recovery is killed as soon as a survivor has left the old group, and so has no live queue."""
        self.recovered_queue(minutes, interrupted=True)

    def recovered_queue(self: Any, minutes: float, interrupted: bool = False) -> None:
        """Most voters are lost while runs wait. Those at the back of the queue can't have begun, and must finish after a recovery."""
        job = self.clients.any_job()
        for submitter in [self.lab.in_background(lambda: self.clients.submit(job, "--detach")) for _ in range(BACKLOG)]:
            submitter.join()
        queued = [run["identity"] for run in self.lab.ask("status")["json"].get("runs", []) if run["phase"] == "queued"]
        if len(queued) < 4:
            raise RuntimeError("there was no queue when its faults were due")
        lost, t0 = random.Random(self.seed).sample(self.voters(), len(self.voters()) // 2 + 1), self.lab.now()
        self.say("lost_majority", lost)
        self.lab.kill(*lost)
        left = [node for node in self.members if node not in lost]
        if interrupted:
            first = self.lab.ask("cluster recover", *map(self.lab.address, left), *self.as_destroyed(lost), client="operator", dies=True,
                                 until=lambda: any(os.path.exists(f"{self.lab.data(node)}/era") for node in left))
            if first["rc"] != "killed":
                raise RuntimeError("the recovery ended before it could be interrupted")
            time.sleep(5)
        self.lab.note("recovered", done=self.recover(*left, destroyed=lost))
        self.lab.note("new_group", t0=t0)
        for run in queued[len(queued) // 2:]:
            self.lab.ask("wait", run, out=True, job=job, must="D65", why="it had been queued before a recovery")
        self.restart(random.Random(self.seed), lost)
        self.healed()
        self.lab.note("recovered", done=self.recover())
        self.lab.note("amnesia", t0=t0)

    def keyed_task(self: Any, rng: random.Random, client: str) -> None:
        """Sends one key twice at once, from clients that may be killed, and then repeats a command until it has every result."""
        job = rng.choice([job for job in self.clients.jobs if job != "Counting-once"])
        program, folder = self.clients.program(job), self.lab.fresh("task")
        key = folder.rsplit("/", 1)[1]
        words = [*program, "--key", key, "--name", f"name of {key}", f"--priority={rng.choice([-1, 0, 0, 5])}"]
        how = dict(client=client, job=job, key=key, dies=True)
        limit = rng.uniform(1, 12)
        twin = self.lab.in_background(lambda: self.lab.ask("submit", *words, "--detach", limit=limit, **how))
        self.lab.ask("submit", *words, out=True, into=folder, limit=rng.uniform(1, 20), **how)
        twin.join()
        done = False
        for _ in range(TRIES):
            found = self.lab.ask("runs", "--key", key, **how)["json"].get("runs") if rng.random() < 0.4 else None
            command = ["wait", found[0]["identity"]] if found else ["submit", *words]
            if done := self.lab.ask(*command, out=True, into=folder, limit=400, **how)["rc"] == 0:
                break
            self.over.wait(10)
        self.lab.note("task", key=key, done=done)
        if done and rng.random() < 0.3:
            self.lab.ask("submit", *words, "--set=unused=1", "--detach", staged=True, **how)
        subprocess.run(["rm", "-rf", folder, folder + ".manifest"])
