"""Scenarios for where saved data is kept. `Scenarios` mixes them in, and check_keeping.py judges what only they record."""
import concurrent.futures, contextlib, os, random, time
from typing import Any
from records import UNTOLD

FIRST_FORMAT_TO_START_AGAIN, STARTS_AGAIN_WITHIN_SECONDS = 7, 180


def upgrade(lab: Any, earlier: str, nodes: list[int], seed: int) -> None:
    """Has an earlier build make the cluster and save some runs. Its nodes are killed during a last run, and so are some that import."""
    rng, present, lab.idem = random.Random(seed), lab.idem, f"{earlier}/idem"
    lab.init(nodes)
    for node in nodes:
        lab.start(node, found=True)
    deadline = lab.now() + 150
    while not ((status := lab.ask("status", staged=True))["rc"] == 0 and lab.is_whole(status["json"], nodes)):
        if lab.now() > deadline:
            raise RuntimeError("the earlier build's cluster did not start")
    lab.ask("submit", "tally", "--set=requests=300000", "--set=reports=40", staged=True)
    lab.ask("submit", "tangle", f"--set=seed={seed}", staged=True)
    lab.ask("submit", "tally", "--set=requests=2000000000", "--set=reports=2000", "--detach", staged=True)
    time.sleep(10)
    for run in 1, 2, 3:
        if not lab.ask("results", run, out=True, staged=True, earlier=True)["files"]:
            raise RuntimeError(f"the earlier build saved nothing of run {run}")
    lab.kill(*nodes)
    lab.idem = present
    marks = [name.removeprefix("format-") for name in os.listdir(lab.data(nodes[0])) if name.startswith("format-")]
    starts_again = any(mark.isdigit() and int(mark) >= FIRST_FORMAT_TO_START_AGAIN for mark in marks)
    for node in rng.sample(nodes, len(nodes) // 2):
        lab.start(node)
        deadline = lab.now() + 30
        while not any(name.startswith(("importing-", "before-format-")) for name in os.listdir(lab.data(node))) and lab.now() < deadline:
            time.sleep(0.005)
        lab.kill(node)
    lab.note("fault", kind="upgrade", nodes=nodes, starts_again=starts_again)
    for node in nodes:
        lab.start(node)
    if starts_again:
        cancel_once_it_goes_on(lab, 3)


def cancel_once_it_goes_on(lab: Any, number: int) -> None:
    """The run would outlast the audit. Once the new build has added to its results, all of them are verified."""
    deadline, went_on, phase = lab.now() + 400, False, "running"
    while not went_on and phase in ("running", "queued") and lab.now() < deadline:
        time.sleep(2)
        for run in lab.ask("runs", "--run", number, staged=True)["json"].get("runs", []):
            phase, went_on = run["phase"], any(run["results"] > earlier["results"] for earlier in run["earlier_builds"])
    lab.note("observed", promise="D44", case="whether the run that was running saved more after the upgrade", seen=went_on, wanted=True)
    lab.ask("cancel", number, must="D44", why="the run had started again")
    lab.ask("results", number, out=True, verify=["tally", "--allow-incomplete", "--fast"])


def spoil(rng: random.Random, path: str) -> None:
    """Changes a byte of a copy, cuts it short or deletes it, in a way that outlasts a power cut."""
    with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
        how, first = rng.choice(["flipped", "flipped", "cut", "deleted"]), file.read(1)
        if how == "flipped":
            os.pwrite(file.fileno(), bytes(byte ^ 0x55 for byte in first), 0)
        elif how == "cut":
            file.truncate(1)
        else:
            os.remove(path)
        os.fsync(file.fileno())


class Keeping:
    def fetch_everything(self: Any, why: str) -> None:
        """Every result of every run must be at hand now. A run that was cancelled makes the command exit with 1 all the same."""
        runs = [run["identity"] for run in self.lab.ask("status", must="D38", why=why)["json"].get("runs", [])]
        with concurrent.futures.ThreadPoolExecutor(3) as pool:
            list(pool.map(lambda run: self.lab.ask("results", run, out=True, whole=why), runs[:4] + runs[4:][-6:]))

    def published_once(self: Any) -> set[str]:
        """Returns the hashes of the first run's results, but for those that other jobs publish too, such as the empty one."""
        others = (e for e in list(self.lab.events) if e["op"] == "reference" and e["job"] != "Counting-once")
        return set(self.clients.first_results) - {sha for e in others for sha in e["files"].values()}

    def bare_majority(self: Any, minutes: float) -> None:
        """As soon as the cluster is settled, two voters of five and all other nodes lose their disks, just after a submission.

        That run must end on the three that are left, though its checkpoints may have gone with the others.
        """
        rng, deadline = random.Random(self.seed), self.lab.now() + 60 * minutes
        while self.lab.now() < deadline and self.healed():
            self.leave_three_voters(rng, until_it_ends=True)

    def leave_three_voters(self: Any, rng: random.Random, until_it_ends: bool = False) -> None:
        staying = rng.sample(self.voters(), 3)
        lost = [node for node in self.members if node not in staying]
        run = self.clients.submit(job := self.clients.any_job(), "--detach")["json"].get("run")
        time.sleep(rng.choice([0, 0, 3]))
        self.say("bare_majority", lost)
        self.lab.kill(*lost)
        for node in lost:
            self.lab.replace_disk(node)
        self.fetch_everything(why := f"only nodes {staying} had their disks")
        if run and until_it_ends:
            self.lab.ask("wait", run, out=True, job=job, limit=STARTS_AGAIN_WITHIN_SECONDS, dies=True, must="U4", why=why)
        self.restart(rng, lost)

    def trimmed(self: Any, minutes: float) -> None:
        """Two voters are away for a while, which leaves surplus copies. As those go, a voter's rot, and leaders are killed.

        No result may fall below four sound copies meanwhile. Then all disks but three voters' are lost.
        After a last absence the clients stop, and no result of any job may keep a surplus.
        """
        rng, deadline, results = random.Random(self.seed), self.lab.now() + 60 * minutes, self.clients.first_results
        idle = self.published_once()  # A copy that is saved again every few seconds is never old enough to go.
        def counts(hashes: set[str]) -> list[int]:
            copies = self.lab.intact_copies(self.members)
            return [copies[sha] for sha in hashes]

        def leave_a_surplus() -> bool:
            with self.away(rng, rng.sample(self.voters(), 2), rng.choice(["dead", "paused", "cut"])):
                time.sleep(20)
            return bool(self.healed())

        while self.lab.now() < deadline and self.healed():
            if not leave_a_surplus():
                return
            most, least, rotten = max(counts(idle)), min(counts(results)), rng.choice(self.voters())
            self.say("rot", [rotten])
            for path in (f"{self.lab.data(rotten)}/blobs/copies/{sha}" for sha in sorted(results)[::2]):
                with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
                    file.write(b"\xff")
            kills, until = [self.lab.now() + rng.uniform(0, 40) for _ in range(2)], self.lab.now() + 200
            while (kills or max(counts(idle)) > 5) and self.lab.now() < until:
                if kills and min(kills) < self.lab.now():
                    kills.remove(min(kills))
                    self.say("kill", [leader := self.leader()])
                    self.lab.kill(leader)
                    self.lab.start(leader)
                    self.healed()
                least = min(least, *counts(results))
                time.sleep(0.3)
            self.lab.note("trimmed", before=most, least=least, after=max(counts(idle)))
            if not self.healed() or self.lab.await_copies(self.members, results, 120)["short"]:
                return
            self.leave_three_voters(rng)
        if self.healed() and leave_a_surplus():
            self.await_no_surplus()

    def await_no_surplus(self: Any) -> None:
        self.clients.stop.set()
        for thread in self.clients.threads:
            thread.join(120)
        deadline = self.lab.now() + 300
        while self.lab.ask("status")["rc"] == 0 and self.clients.runs("running") and self.lab.now() < deadline:
            time.sleep(1)
        results = {sha for e in list(self.lab.events) if e["op"] == "reference" for sha in e["files"].values()}
        def surplus() -> list[str]:
            return sorted(sha for sha, copies in self.lab.intact_copies(self.members).items() if copies > 5 and sha in results)

        deadline = self.lab.now() + 200
        while surplus() and self.lab.now() < deadline:
            time.sleep(2)
        self.observe("D48", "the results with over five copies, 200 s after the last run", surplus(), [])

    def scaled_down(self: Any, minutes: float) -> None:
        """Under load, seven nodes are cut down to three by one removal, and then to one. Each removed disk is destroyed at once."""
        rng = random.Random(self.seed)
        for keep in 3, 1:
            self.save_something()
            if not self.healed():
                return
            voters = self.voters()
            staying = sorted(rng.sample(self.members, len(self.members)), key=lambda node: node in voters)[:keep]
            leaving = [node for node in self.members if node not in staying]
            saved = self.saved() | self.clients.first_results
            self.say("scaled_down", leaving)
            with self.taking(leaving):
                addresses = [self.lab.address(node) for node in leaving]
                if self.lab.ask("cluster remove", *addresses, client="operator", must="D10", why=f"nodes {staying} stayed")["rc"]:
                    return
                self.members[:] = staying
                self.lab.kill(*leaving)
            self.note_copies_that_stay(saved, leaving)
            for node in leaving:
                self.lab.note("removed", address=self.lab.address(node))
                self.lab.replace_disk(node)
            self.fetch_everything(f"only nodes {staying} were left")

    def restored_beside_a_voter(self: Any, minutes: float) -> None:
        """As `restored_in_part`, where the disk that survives is a voter's, whose log has the run as finished."""
        self.restored_in_part(minutes, voter_survives=True)

    def restored_in_part(self: Any, minutes: float, voter_survives: bool = False) -> None:
        """All disks go back to the middle of a run that has since finished, but for one that holds few of its results."""
        self.clients.stop.set()
        for thread in self.clients.threads:
            thread.join(120)
        job, voters = self.clients.any_job(), self.voters()
        survivor = next(node for node in self.members if (node in voters) == voter_survives)
        run = self.clients.submit(job, "--detach")["json"]["identity"]
        time.sleep(2)
        self.lab.kill(*self.members)
        copies = {node: self.lab.copy_disk(node) for node in self.members if node != survivor}
        self.restart(random.Random(self.seed), self.members)
        self.healed()
        results = set(self.lab.ask("wait", run, out=True, job=job, must="U1", why="nodes came back")["files"].values())
        time.sleep(10)  # The survivor's index learns of the end.
        t0 = self.lab.now()
        self.lab.kill(*self.members)
        for node, copy in copies.items():
            self.lab.replace_disk(node, copy)
        lacking = results - set(self.lab.intact_copies(self.members))
        if not lacking:
            raise RuntimeError("the disks still had every result")
        self.say("restore", copies, lacking=len(lacking))
        self.restart(random.Random(self.seed), self.members)
        time.sleep(12)
        self.lab.note("recovered", done=self.recover())
        self.lab.note("new_group", t0=t0)
        self.lab.ask("wait", run, out=True, job=job, must="D43", why=f"{len(lacking)} results had to be computed again")
        self.lab.note("amnesia", t0=t0)

    def unreachable_results(self: Any, minutes: float) -> None:
        """Every copy of three results is destroyed, and the cluster must say so. Then their program is run again."""
        rng = random.Random(self.seed)
        self.clients.stop.set()
        for thread in self.clients.threads:
            thread.join(120)
        doomed = rng.sample(sorted(self.published_once()), 3)
        self.restart_without(rng, "destroyed_results", lambda: [path for path in self.blobs() if os.path.basename(path) in doomed])
        self.healed()
        time.sleep(20)
        for op, out in ("results", False), ("results", True), ("status", False):
            self.lab.ask(op, *[1] * (op == "results"), out=out, staged=True, destroyed=doomed)
        self.clients.submit("Counting-once", out=True, must="D39", why="its results had been destroyed")
        time.sleep(20)
        for op, out in ("results", True), ("status", False):
            self.lab.ask(op, *[1] * (op == "results"), out=out, staged=True, destroyed=[])

    def stored_again(self: Any, minutes: float) -> None:
        """A run publishes what an earlier one did, of which most copies are spoiled under running nodes. Then the power fails."""
        rng, deadline, self.pace = random.Random(self.seed), self.lab.now() + 60 * minutes, 0.2
        while self.lab.now() < deadline and self.healed():
            self.store_twice(rng)

    def store_twice(self: Any, rng: random.Random) -> None:
        job = "Counting-once"
        program = [*self.clients.program(job)[:3], f"--set=seed={rng.randrange(1 << 30)}", *self.clients.jobs[job][1:]]
        files = self.lab.ask("reference", *program, out=True, staged=True, job="again")["files"]
        self.expect("P1", "a first run", "submit", *program, files=files)
        inodes = {path: os.stat(path).st_ino for path in sorted(self.blobs()) if os.path.basename(path) in files.values()}
        doomed = set(rng.sample(sorted(files.values()), len(files) // 2))
        spoiled = [path for path in inodes if os.path.basename(path) in doomed or rng.random() < 0.3]
        self.say("rot", self.members, files=len(spoiled))
        for path in spoiled:
            spoil(rng, path)
        run = self.expect("D138", "a run whose results had spoiled copies", "submit", *program, files=files)["json"].get("identity")
        def count_copies() -> None:
            copies = self.lab.intact_copies(self.members)
            few = sorted(name for name, sha in files.items() if copies[sha] <= len(self.members) // 2)
            self.observe("D138", "the results that a power cut left on a minority", few, [])
            is_kept = any(os.stat(path).st_ino == inodes[path] for path in inodes if path not in spoiled)
            self.observe(UNTOLD, "whether a sound copy was not written again", is_kept, True)

        self.power_cut(rng, len(self.members), count_copies)
        self.healed()
        self.expect("D138", "its results after the power cut", "results", run, files=files)
