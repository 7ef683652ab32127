"""The scenarios that need more than the faults of processes and links, and the list of them all."""
import contextlib, glob, os, random, resource, shutil, signal, socket, ssl, subprocess, time, urllib.error, urllib.request
import lab as labs
from access import Access
from ailing import Ailing
from archiving import Archiving
from buckets import ENVIRONMENT, Buckets
from bundled import Bundled
from clients import ENDLESS, UNDETERMINED
from continuing import Continuing
from crowding import Crowding
from dealing import Dealing
from deleting import Deleting
from expecting import Expecting
from faults import Faults, both_ways
from fencing import Fencing
from keeping import Keeping
from lab import ALL_HANGS, SYNCS_HANG, SYNCS_LIE
from leftovers import Leftovers
from operating import Operating, with_probes
from packing import Packing
from programming import Programming
from queueing import Queueing
from recomputing import Recomputing, odd_nodes_are_twins
from renting import SERVERS, Renting, node_options
from reusing import Reusing
from splitting import Splitting
from stalling import Stalling
from staying import Staying
from upgrading import Upgrading

KINDS_OF_FILE = "index", "log_*", "identity*", "mark*", "vote*", "raft-meta*"


class Scenarios(Faults, Access, Ailing, Archiving, Buckets, Bundled, Continuing, Crowding, Dealing, Deleting, Expecting, Fencing, Keeping,
                Leftovers, Operating, Packing, Programming, Queueing, Recomputing, Renting, Reusing, Splitting, Stalling, Staying, Upgrading):
    def voters(self):
        return self.having(lambda n: n["role"] != "worker")

    def leader(self):
        return (self.having(lambda n: n["role"] == "leader") or self.members)[0]

    def must_save(self, promise, why, limit=100, **how):
        """A new run must end within the limit, while the fault lasts."""
        self.clients.submit(self.clients.any_job(), out=True, limit=limit, dies=True, must=promise, why=why, **how)

    @contextlib.contextmanager
    def without_submissions(self):
        self.clients.submitting = False
        try:
            yield
        finally:
            self.clients.submitting = True

    # Runs beside each other.

    def neighbours(self, minutes):
        """No machine fails. Runs are cancelled, run out of memory or stack, and are moved by drains, beside sound ones."""
        self.clients.cancelling = 0.3
        self.at_random(minutes, ["service"], 1, 3)

    def service(self, rng):
        node = self.choose(rng, 1)[0]
        self.say("drain", [node])
        saved = self.saved()
        if self.operate("cluster drain", node) and not self.lab.own_disks:  # Those may be unmounted just now.
            self.note_copies_that_stay(saved, [node])
        self.insist("cluster drain", node, "--undo")

    # Slowness and absence.

    def delays(self, minutes):
        """Delays, slow links and kills at random. Then every packet is 350 ms late, and a node restarts."""
        self.at_random(minutes, ["delay", "delay", "slow_link", "kill"], 2, 4)
        self.lab.await_whole(self.members, 90)
        with self.without_submissions():
            self.say("delay", self.members, ms=350)
            cut, node = self.lab.delay(both_ways(self.members, self.members), 350), self.members[-1]
            self.say("kill", [node])
            self.lab.kill(node)
            self.lab.start(node)
            time.sleep(10)
            self.lab.note("rejoined", whole=self.lab.await_whole(self.members, 90), why="every packet was 350 ms late")
            self.lab.heal(cut)

    def long_outages(self, minutes):
        """A minority is away until a new run has ended, and 45 s at least. Then all but one are paused for 70 s."""
        rng = random.Random(self.seed)
        self.lab.await_whole(self.members, 60)
        workers = [node for node in self.members if node not in self.voters()]
        away = [self.leader(), *workers[:2]]
        self.say("long_kill", away)
        self.lab.kill(*away)
        until = time.monotonic() + 45
        self.must_save("U4", f"{len(away)} of {len(self.members)} nodes were dead")
        time.sleep(max(0, until - time.monotonic()))
        self.restart(rng, away)
        self.lab.await_whole(self.members, 90)
        away = rng.sample(self.members, len(self.members) - 1)
        self.say("long_pause", away)
        [self.lab.signal(node, signal.SIGSTOP) for node in away]
        time.sleep(70)
        [self.lab.signal(node, signal.SIGCONT) for node in away]

    def brief_silences(self, minutes):
        """Two nodes die in turn, so that runs expect more losses. Then a third is silent for about as long as a verdict takes."""
        self.at_random(minutes, ["silence_after_losses"], 1, 3)

    def silence_after_losses(self, rng):
        self.healed()
        owners, leader = self.having(lambda n: n.get("shards")), self.leader()
        lost = rng.sample([node for node in self.members if node not in self.voters()], 2)
        for node in lost:
            self.say("kill", [node])
            self.lab.kill(node)
            time.sleep(1.5)
        for _ in range(3):
            silent = rng.choice([node for node in owners if node not in (*lost, leader)] or [leader])
            with self.away(rng, [silent], rng.choice(["paused", "cut"])):
                time.sleep(rng.uniform(0.3, 1.2))
            time.sleep(0.3)
        self.restart(rng, lost)
        self.await_listening(lost)

    def swelling_tasks(self, minutes):
        """No machine fails. Tasks that have been small grow so large that they fit a node only one at a time. Use several cores."""
        self.say("swelling_tasks")
        for _ in range(3):
            self.clients.submit("Swelling", out=True, must="D78", why="its tasks fitted one at a time")

    # Replicas.

    def reconfigured(self, minutes):
        """Replicas change hands a few times. Then all restart, at different times, and one has its disk from before that."""
        rng, deadline = random.Random(self.seed), self.lab.now() + 60 * minutes
        while self.lab.now() < deadline and self.healed():
            old = rng.choice(self.voters())
            copy = self.lab.copy_disk(old)
            for node in rng.sample([n for n in self.voters() if n != old], rng.randint(1, len(self.voters()) - 1)):
                self.say("kill", [node])
                self.lab.kill(node)
                time.sleep(rng.choice([0, 4]))
                self.lab.start(node)
                time.sleep(4)
                self.lab.await_whole(self.members, 60)
            self.say("kill_all", self.members)
            self.lab.kill(*self.members)
            self.harm_disk(rng, old, copy)
            shutil.rmtree(copy)
            self.restart(rng, self.members, gap=rng.choice([0, 5]))

    def removed_beside_dead(self, minutes):
        """A voter is removed while another is dead. That may be refused, but the cluster must be whole once both are back."""
        self.say("kill", [2])
        self.lab.kill(2)
        time.sleep(8)
        self.say("remove", [1])
        with self.taking([1]):
            if self.operate("cluster remove", 1):
                self.lab.note("removed", address=self.lab.address(1))
                self.members.remove(1)
                self.lab.kill(1)
            self.lab.start(2)
            time.sleep(15)
            if 1 in self.members and self.lab.nodes[1].poll() is not None:  # The removal went on after its command gave up.
                self.members.remove(1)
                self.lab.kill(1)
            elif 1 in self.members:
                self.insist("cluster drain", 1, "--undo")

    @contextlib.contextmanager
    def away(self, rng, nodes, how):
        """Keeps nodes `dead`, `paused`, `cut` off, or both dead and cut off, as on a machine that is `off`."""
        self.say({"paused": "pause", "cut": "partition"}.get(how, "kill"), nodes, how=how)
        cut = self.lab.cut(both_ways(nodes, self.members) if how in ("cut", "off") else [])
        if how in ("dead", "off"):
            self.lab.kill(*nodes)
        [self.lab.signal(node, signal.SIGSTOP) for node in nodes if how == "paused"]
        yield
        self.lab.heal(cut)
        [self.lab.signal(node, signal.SIGCONT) for node in nodes if how == "paused"]
        if how in ("dead", "off"):
            self.restart(rng, nodes)

    def quick_restarts(self, minutes):
        """A minority of the voters is away while a run is saved. Then the others restart at once, a minority with older disks.

        In one round the absent stay away, and the rest must go on. In the next they return just as those with the newest disks
        go, so the majority that is left has never seen that run, and must not answer without it.
        """
        rng, deadline, swap = random.Random(self.seed), self.lab.now() + 60 * minutes, self.seed % 2 == 0
        while self.lab.now() < deadline and self.healed():
            time.sleep(12)  # The disks of the last round get their copies back.
            voters, swap = rng.sample(self.voters(), len(self.voters())), not swap
            few = (len(voters) - 1) // 2
            absent, old, newest = voters[:few], voters[few:few + rng.choice([1, few])], voters[2 * few:]
            copies = {node: self.lab.copy_disk(node) for node in old if swap or rng.random() < 0.7}
            with contextlib.ExitStack() as afterwards:
                with self.away(rng, absent, rng.choice(["cut", "paused", "off"] + ["dead"] * (not swap))):
                    time.sleep(3)
                    self.save_something(at=newest[0])
                    restarted = [node for node in voters if node not in absent and (node in old or rng.random() < 0.7)]
                    self.say("kill", restarted)
                    self.lab.kill(*restarted)
                    [self.harm_disk(rng, node, copy) for node, copy in copies.items()]
                    if swap:
                        afterwards.enter_context(self.away(rng, newest, rng.choice(["cut", "off", "dead"])))
                    [self.lab.start(node) for node in restarted if not (swap and node in newest)]
                    if not swap:
                        self.await_listening(restarted)
                        self.must_save("U4", f"voters {absent} were away, and {restarted} had restarted at once", at=newest[0])
                if swap:
                    until = self.lab.now() + 25
                    while self.lab.now() < until:
                        self.lab.ask("status", client="behind", at=old[0], limit=15, dies=True)
                    self.clients.submit(self.clients.any_job(), "--detach", client="behind", at=old[0], limit=10, dies=True)
            [self.lab.start(node) for node in restarted if node not in self.lab.nodes]
            [shutil.rmtree(copy) for copy in copies.values()]

    # Disks.

    def power_cuts(self, minutes):
        """Some machines, or all, lose their power and with it every write that was not synced."""
        self.pace = 0.5
        self.at_random(minutes, ["power_cut"], 1, 14)

    def lying_disks(self, minutes):
        """A control, which must break P2: no disk heeds a sync, a run ends, and the power fails."""
        [labs.sh("sync", "-f", self.lab.disk(node)) for node in self.members]
        [self.lab.set_machine(node, disk=SYNCS_LIE) for node in self.members]
        self.save_something()
        self.power_cut(random.Random(self.seed), len(self.members))

    def power_storm(self, minutes):
        """Power cuts, while links are cut, nodes are paused and the cluster is resized."""
        self.pace = 0.5
        self.at_random(minutes, ["power_cut"] * 3 + ["partition", "one_way", "pause", "service"], 2, 10)

    def power_cut(self, rng, count=None, meanwhile=lambda: None):
        with self.taking(self.choose(rng, count or rng.choice([1, 2, len(self.members), len(self.members)]))) as nodes:
            self.say("power_cut", nodes)
            [self.lab.signal(node, signal.SIGSTOP) for node in nodes]
            time.sleep(0.02)
            [self.lab.stop_disk(node) for node in nodes]
            self.lab.reboot(*nodes)
            [self.lab.remount(node) for node in nodes]
            meanwhile()
            self.restart(rng, nodes, gap=rng.choice([0, 2]))
            self.wait(rng, 4, 16)

    def bad_disks(self, minutes):
        """Each way in which a disk goes bad, one at a time, and then more at random."""
        rng, deadline = random.Random(self.seed), self.lab.now() + 60 * minutes
        kinds = [self.full_disk, self.rot, self.hung_disk, self.dead_disk, self.unreadable, self.hung_syncs, self.all_full]
        while (kinds or self.lab.now() < deadline) and self.healed():
            (kinds.pop(0) if kinds else rng.choice([self.full_disk, self.dead_disk, self.power_cut]))(rng)

    def full_disk(self, rng, nodes=None):
        nodes, left = nodes or self.choose(rng, 1), rng.choice([0, 0, 20 << 20])
        self.say("full_disk", nodes, left=left)
        for _ in range(40):  # Whatever the node frees is taken too.
            for node in nodes:
                with open(f"{self.lab.disk(node)}/filler", "ab") as filler, contextlib.suppress(OSError):
                    free = shutil.disk_usage(self.lab.disk(node)).free
                    os.posix_fallocate(filler.fileno(), filler.tell(), max(1, free - left))
            time.sleep(0.3)
        [os.remove(f"{self.lab.disk(node)}/filler") for node in nodes]

    def all_full(self, rng): self.full_disk(rng, list(self.members))
    def hung_disk(self, rng): self.hang("hung_disk", ALL_HANGS)
    def hung_syncs(self, rng): self.hang("hung_syncs", SYNCS_HANG)

    def hang(self, kind, how):
        node = self.leader()
        self.say(kind, [node])
        self.lab.set_machine(node, disk=how)
        time.sleep(8)
        self.must_save("D7", f"the leader's machine had the fault {kind}", limit=90)
        self.lab.set_machine(node, disk=0)

    def dead_disk(self, rng, nodes=None):
        """Every call fails, under a running node, until its machine is restarted."""
        with self.taking(nodes or self.choose(rng, 1)) as (node,):
            self.say("dead_disk", [node])
            self.lab.stop_disk(node)
            time.sleep(rng.uniform(5, 12))
            self.lab.reboot(node)
            self.lab.remount(node)
            self.lab.start(node)

    def spoil_copies(self, rng, kind, spoil):
        """Spoils copies on the first node only, and only of results that are sound on two others."""
        path = lambda node, sha: f"{self.lab.data(node)}/blobs/copies/{sha}"
        holders = lambda sha: [node for node in self.members if labs.hash_of(path(node, sha)) == sha]
        some = [sha for sha in sorted(self.clients.first_results) if len(held := holders(sha)) > 2 and self.members[0] in held]
        some = rng.sample(some, min(5, len(some)))
        self.say(kind, self.members[:1], sha256=some)
        [spoil(path(self.members[0], sha)) for sha in some]

    def rot(self, rng):
        def overwrite(path):
            with open(path, "r+b") as file:
                file.write(b"\xff")
        self.spoil_copies(rng, "rot", overwrite)

    def unreadable(self, rng):
        def fail_reads(path):
            os.symlink("/proc/self/mem", path + ".new")  # Reading its first page gives an I/O error.
            os.replace(path + ".new", path)
        self.spoil_copies(rng, "unreadable", fail_reads)

    def damaged_files(self, minutes):
        """Each kind of file in turn is damaged on one disk, with its second copy, while that node or all are down."""
        rng = random.Random(self.seed)
        for kind in rng.sample(KINDS_OF_FILE, len(KINDS_OF_FILE)):
            if not self.healed():
                return
            node, how = self.choose(rng, 1)[0], rng.choice(["flipped", "cut", "deleted"])
            down = rng.choice([[node], list(self.members)])
            self.lab.kill(*down)
            paths = glob.glob(f"{self.lab.data(node)}/**/{kind}", recursive=True)
            self.say("damaged_file", [node], file=kind, how=how, files=len(paths), down=down)
            for path in paths:
                with open(path, "r+b") as file:
                    at = rng.randrange(max(1, len(file.read().rstrip(b"\0"))))
                    if how == "flipped":
                        os.pwrite(file.fileno(), bytes(byte ^ 0x55 for byte in os.pread(file.fileno(), 1, at)), at)
                    else:
                        file.truncate(at) if how == "cut" else os.remove(path)
            self.restart(rng, down)
            time.sleep(5)

    def disk_after_disk(self, minutes):
        """Every disk is lost, one after another's repair: under its running node, while that is down, and by a removal."""
        rng = random.Random(self.seed)
        def repaired():
            time.sleep(5)
            return self.healed() and not self.lab.await_copies(self.members, self.saved() | self.clients.first_results, 90)["short"]
        if not repaired():
            return
        self.say("vanished_disk", [0])
        os.rename(self.lab.data(0), self.lab.fresh("copy0-"))
        time.sleep(10)
        if not repaired():
            return
        self.lab.kill(1)
        self.harm_disk(rng, 1, None)
        self.lab.start(1)
        if not repaired():
            return
        self.add(rng)
        if not self.healed():
            return
        self.rot(rng)
        self.unreadable(rng)
        saved, leaving, staying = self.saved() | self.clients.first_results, [1, 2], [0, 3]
        self.say("remove", leaving)
        with self.taking(leaving):
            if self.lab.ask("cluster remove", *map(self.lab.address, leaving), client="operator", must="D10", why="two nodes stayed")["rc"]:
                return
            self.note_copies_that_stay(saved, leaving)
            self.members[:] = staying
            self.lab.kill(*leaving)
        for node in leaving:
            self.lab.note("removed", address=self.lab.address(node))
            self.lab.replace_disk(node)

    def note_copies_that_stay(self, saved, leaving):
        staying = [node for node in self.members if node not in leaving]
        copies, held = self.lab.intact_copies(staying), self.lab.intact_copies(leaving)
        self.lab.ask("status", limit=25, dies=True)
        voters = self.lab.voters()
        of_voters = self.lab.intact_copies(set(voters) & set(staying))
        majority = min(len(voters) // 2 + 1, len(set(voters) & set(staying)))
        self.lab.note("drained", nodes=leaving, short=sorted(
            sha for sha in saved if held[sha] and (copies[sha] < min(2, len(staying)) or of_voters[sha] < majority)))

    def shared_machines(self, minutes):
        """One node grows to six, on three machines. One machine loses its disks, and then the founder's is away."""
        rng = random.Random(self.seed)
        self.add(rng, self.size - 1)
        for host in 1, 0:
            if not self.healed():
                return
            self.save_something()
            time.sleep(10)
            nodes = [node for node in self.members if node % self.lab.hosts == host]
            self.say("lost_machine", nodes)
            self.lab.kill(*nodes)
            [self.lab.replace_disk(node) for node in nodes if host != 0]
            self.must_save("D33", "one machine of three was away")
            self.restart(rng, nodes)

    # State.

    def blobs(self, pattern="*"):
        return {path for node in self.members for path in glob.glob(f"{self.lab.data(node)}/blobs/copies/{pattern}")}

    def restart_without(self, rng, kind, paths):
        self.lab.kill(*self.members)
        self.say(kind, self.members, files=len([os.remove(path) for path in paths()]))
        self.restart(rng, self.members)

    def lost_state(self, minutes):
        """Every checkpoint is destroyed, twice. An endless loop is moved and loses its initial state; another is cancelled."""
        rng, checkpoints = random.Random(self.seed), lambda: self.blobs("*_*")
        def await_checkpoint(before):
            deadline = self.lab.now() + 60
            while checkpoints() <= before and self.lab.now() < deadline:
                time.sleep(0.2)
            time.sleep(1.5)
        for _ in range(2):
            self.clients.submit(self.clients.any_job(), "--detach")
            await_checkpoint(checkpoints())
            self.restart_without(rng, "lost_checkpoints", checkpoints)
            self.healed()
        with self.without_submissions():
            time.sleep(10)
            deadline = self.lab.now() + 120
            while self.lab.ask("status")["rc"] == 0 and self.clients.runs("running") and self.lab.now() < deadline:
                time.sleep(1)
            kept = {os.path.basename(path) for path in self.blobs()} - {os.path.basename(path) for path in checkpoints()}
            kept |= {sha for e in list(self.lab.events) if e["op"] == "reference" for sha in e["files"].values()}
            self.clients.submit(ENDLESS, "--detach")
            time.sleep(10)
            self.lab.ask("status")
            for node in self.having(lambda n: n.get("shards"))[:2]:
                self.say("drain", [node])
                self.lab.ask("cluster drain", self.lab.address(node), "--timeout", 90, must="D29", why="an object looped")
                self.insist("cluster drain", node, "--undo")
            self.restart_without(rng, "lost_state", lambda: [p for p in self.blobs() if os.path.basename(p) not in kept])
            self.healed()
            looping = self.clients.submit(ENDLESS, "--detach")["json"]["run"]
            time.sleep(10)
            self.lab.ask("cancel", looping, must="D29", why="an object looped")

    def await_progress(self, job, results):
        """Waits until a run has saved so many results, and has committed since. Says if it is still running."""
        deadline, epochs = self.lab.now() + 400, set()
        while len(epochs) < 2 and self.lab.now() < deadline:
            for run in (run for run in self.lab.ask("status", limit=30, dies=True)["json"].get("runs", []) if run["name"] == job):
                if run["phase"] not in ("running", "queued"):
                    return False
                if run["results"] >= results and "checkpoint_epoch" in run:
                    epochs.add(run["checkpoint_epoch"])
        return len(epochs) >= 2

    def favour_voters(self):
        """With a tenth of a core each they would hold one election after another, and no status would say when to strike."""
        [labs.favour(self.lab.nodes[node], -10) for node in self.voters()]

    @contextlib.contextmanager
    def during(self, job, results):
        """Strikes a run that is well under way, and then watches it closely to its end, as its client does."""
        self.favour_voters()
        client = self.lab.in_background(lambda: self.clients.submit(job, out=True, limit=1200, must="U1", why="nodes came back"))
        if not self.await_progress(job, results):
            raise RuntimeError(f"{job} was not under way when its faults were due")
        yield
        self.favour_voters()
        while client.is_alive():
            self.lab.ask("status", limit=30, dies=True)
            client.join(1)

    def slow_return(self, minutes, harm=lambda: None):
        """Every machine stops in the middle of the main job, and they come back one by one, in random order."""
        rng = random.Random(self.seed)
        with self.during("catloss" if "catloss" in self.clients.jobs else "tally", 8):
            self.say("kill_all", self.members)
            self.lab.reboot(*self.members)
            harm()
            began = self.lab.now()
            for turn, node in enumerate(rng.sample(self.members, len(self.members))):
                time.sleep(max(0, began + 60 * minutes * turn / (len(self.members) - 1) - self.lab.now()))
                self.lab.start(node)

    def voters_first(self, minutes):
        """The same, but the voters are back at once, so the run has a leader while most of its checkpoints are away."""
        rng = random.Random(self.seed)
        with self.during("catloss", 8):
            voters = self.voters()
            workers = [node for node in self.members if node not in voters]
            self.say("kill_all", self.members)
            self.lab.reboot(*self.members)
            self.restart(rng, voters)
            for node in rng.sample(workers, len(workers)):
                time.sleep(60 * minutes / len(workers))
                self.lab.start(node)

    def secret_loss(self, minutes):
        """A control, which must break U6 or D8: the same, but the checkpoints are deleted, and the record does not say so."""
        self.slow_return(minutes, lambda: [os.remove(path) for path in self.blobs("*_*")])

    def crashed_aggregator(self, minutes):
        """Once an aggregator has served millions, every node that has a shard is killed. Later those are paused for 45 s."""
        with self.during("tally", 6):
            self.say("kill", owners := self.having(lambda n: n.get("shards")))
            self.lab.kill(*owners)
            time.sleep(5)
            self.restart(random.Random(self.seed), owners)
            if self.await_progress("tally", 0):
                self.say("long_pause", owners := self.having(lambda n: n.get("shards")))
                [self.lab.signal(node, signal.SIGSTOP) for node in owners]
                time.sleep(45)
                [self.lab.signal(node, signal.SIGCONT) for node in owners]

    def unlike_machines(self, minutes):
        """Shards are moved and restored among nodes that differ in locale, time zone, charset, JIT and vector width."""
        self.pace = 0.3
        self.at_random(minutes, ["service", "kill"], 1, 8)

    # Recoveries.

    def as_destroyed(self, nodes):
        return [f"--destroyed={self.lab.address(node)}" for node in nodes]

    def recover(self, *nodes, destroyed=()):
        words = [*map(self.lab.address, nodes), *self.as_destroyed(destroyed)]
        return any(self.lab.ask("cluster recover", *words, client="operator", limit=200)["rc"] == 0 for _ in range(3))

    def recovered(self, minutes):
        """A sound cluster is recovered. Then most voters are lost, the rest recover, and the lost return with their disks."""
        time.sleep(10)
        self.say("needless_recovery")
        self.recover()
        lost, t0 = self.voters()[:len(self.voters()) // 2 + 1], self.lab.now()
        self.say("lost_majority", lost)
        self.lab.kill(*lost)
        time.sleep(5)
        self.lab.note("recovered", done=self.recover(*(node for node in self.members if node not in lost), destroyed=lost))
        self.lab.note("new_group", t0=t0)
        self.must_save("D17", "the cluster had been recovered")
        [self.lab.start(node) for node in lost]
        self.lab.await_whole(self.members, 90)
        self.lab.note("recovered", done=self.recover())
        self.lab.note("amnesia", t0=t0)
        time.sleep(10)

    def recovered_apart(self, minutes):
        """Two nodes that are cut off are recovered, on the false word that the others are destroyed, and both sides save.

        Without that word the recovery must be refused. Once the sides meet, one group must have all of it."""
        time.sleep(10)
        t0, apart = self.lab.now(), self.members[-2:]
        self.say("partition", apart)
        cut = self.lab.cut(both_ways(apart, self.members[:-2]))
        self.clients.places = lambda: []
        with self.without_submissions():
            side = dict(client="apart", at=apart[0])
            unasked = self.lab.ask("cluster recover", limit=200, staged=True, **side)
            self.lab.note("unfenced", rc=unasked["rc"], refused="the recovery is refused" in unasked["err"])
            words = self.as_destroyed(self.members[:-2])
            self.lab.note("recovered", done=any(self.lab.ask("cluster recover", *words, limit=200, **side)["rc"] == 0 for _ in range(3)))
            self.must_save("D17", "its side had been recovered", **side)
            self.must_save("D7", "three of five voters were together", client="behind", at=self.members[0])
            self.lab.heal(cut)
            time.sleep(15)
            self.healed()
            self.lab.note("recovered", done=self.recover())
        self.lab.note("new_group", t0=t0)
        self.lab.note("amnesia", t0=t0)
        time.sleep(10)

    def interrupted_recovery(self, minutes):
        """Most voters are lost. The recovery is killed, or a survivor is, at several points. Then the lost return."""
        rng = random.Random(self.seed)
        time.sleep(15)
        lost, t0 = rng.sample(self.voters(), len(self.voters()) // 2 + 1), self.lab.now()
        left = [node for node in self.members if node not in lost]
        self.say("lost_majority", lost)
        self.lab.kill(*lost)
        for _ in range(3):
            seconds = rng.uniform(8, 20)
            command = self.lab.in_background(lambda: self.lab.ask("cluster recover", *self.as_destroyed(lost), client="operator",
                                                                  limit=seconds, dies=True))
            command.join(rng.uniform(0.6, 1) * seconds)
            self.say("kill", [node := rng.choice(left)])
            self.lab.kill(node)
            self.lab.start(node)
            command.join()
        time.sleep(8)
        self.lab.note("recovered", done=self.recover(*left, destroyed=lost))
        self.must_save("D17", "the cluster had been recovered")
        self.restart(rng, lost, gap=3)
        self.healed()
        self.lab.note("recovered", done=self.recover())
        self.lab.note("new_group", t0=t0)
        self.lab.note("amnesia", t0=t0)
        time.sleep(10)

    def restored(self, minutes):
        """Every disk but one is restored from a backup, and the cluster is recovered before anyone submits."""
        time.sleep(10)
        self.lab.kill(*self.members)
        copies = {node: self.lab.copy_disk(node) for node in self.members[:-1]}
        [self.lab.start(node) for node in self.members]
        self.lab.await_whole(self.members, 90)
        time.sleep(15)
        self.clients.stop.set()
        [thread.join(120) for thread in self.clients.threads]
        self.save_something()
        while self.clients.runs("running") and self.lab.ask("status")["rc"] == 0:
            time.sleep(1)
        time.sleep(10)  # The last disk gets its copy of every result.
        t0 = self.lab.now()
        self.say("restore", copies)
        self.lab.kill(*self.members)
        [self.lab.replace_disk(node, copy) for node, copy in copies.items()]
        [self.lab.start(node) for node in self.members]
        time.sleep(12)
        self.lab.note("recovered", done=self.recover())
        self.lab.note("new_group", t0=t0)
        self.lab.note("amnesia", t0=t0)

    # Strangers.

    def strangers(self, minutes):
        """Peers without the key send noise and hold connections open; a copied folder starts; the dashboard is probed."""
        rng = random.Random(self.seed)
        self.lab.init_stranger(self.founders)
        self.say("stranger")
        for client in "stranger", "stranger-with-id", "stranger-with-key":
            self.lab.ask("status", client=client, limit=70, dies=True)
        for node in self.members:
            self.lab.note("uncertified", node=node, admitted=self.admits_without_certificate(node))
        self.say("noise", self.members)
        for _ in range(600):
            with contextlib.suppress(OSError), self.connect(rng.choice(self.members)) as peer:
                peer.sendall(rng.choice([b"", b"\x16\x03\x01", b"\x16\x03\x03\x40\x00\x01", b"GET / HTTP/1.1\r\n"])
                             + rng.randbytes(rng.choice([1, 40, 3000, 70000])))
        self.probe_dashboard()
        self.twin()
        self.say("idle_connections", self.members)
        resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
        crowd = self.lab.in_background(self.crowd)
        time.sleep(5)
        self.must_save("D22", "strangers held connections open", limit=70)
        self.over.set()
        crowd.join()

    def refusals(self, minutes):
        """A node of another build joins, and must get no shard. Unsound programs are submitted, and a cancelled run is verified."""
        self.say("other_build", [node := self.next_node])
        self.lab.builds[node], t0 = self.lab.other_build(), self.lab.now()
        self.add(None)
        self.clients.submit_expression("Math.abs(-1)", "Sound")
        for expression in UNDETERMINED:
            self.clients.submit_expression(expression, "Racing")
        self.lab.ask("submit", "racy", "--detach", job="Racing", calm=True)

        run = self.clients.submit(ENDLESS, "--detach")["json"]["run"]
        time.sleep(10)
        self.lab.ask("cancel", run, must="D29", why="an object looped")
        self.lab.note("other_build", t0=t0, addresses=[self.lab.address(node)], build=labs.build_of(self.lab.builds[node]))
        self.lab.ask("results", run, out=True, verify=[*self.clients.program(ENDLESS), "--set=doom=3", "--allow-incomplete"])

        simulate = self.lab.idem, "simulate", "tangle", f"--set=seed={self.seed}", "--nodes=5", f"--seed={self.seed}"
        self.lab.note("replays", outputs=[subprocess.run(simulate, capture_output=True, text=True).stdout for _ in range(2)])

    def connect(self, node):
        return socket.create_connection((self.lab.host(node), 7700), 1)

    def admits_without_certificate(self, node):
        """Goes on with the handshake whomever it meets. A node that answers, or waits for a greeting, has let it in."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        with self.connect(node) as plain:
            plain.settimeout(8)
            try:
                return bool(context.wrap_socket(plain).recv(1))
            except OSError as refusal:
                return isinstance(refusal, TimeoutError)

    def await_listening(self, nodes):
        """A client that every node refuses gives up at once."""
        deadline = self.lab.now() + 60
        for node in nodes:
            while self.lab.now() < deadline:
                with contextlib.suppress(OSError), self.connect(node):
                    break
                time.sleep(0.2)

    def crowd(self):
        """Opens half as many connections again as a node may have files, every ten seconds."""
        held = []
        while not self.over.is_set():
            for node in self.members * (self.lab.open_files * 3 // 20):
                held.append(peer := socket.socket())
                peer.setblocking(False)
                peer.connect_ex((self.lab.host(node), 7700))
            while len(held) > 2 * self.lab.open_files * len(self.members):
                held.pop(0).close()
            time.sleep(1)
        [peer.close() for peer in held]

    def probe_dashboard(self):
        def code(host, method="GET", **headers):
            try:
                request = urllib.request.Request(f"http://{host}:7780/metrics", method=method, headers=headers)
                return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10).status
            except urllib.error.HTTPError as refusal:
                return refusal.code
            except OSError:
                return None
        dashboard = subprocess.Popen([self.lab.idem, "dashboard", "--cluster", self.lab.conf], stdout=subprocess.DEVNULL,
                                     env={**os.environ, "IDEM_JAVA_OPTS": self.lab.client_jvm})
        served = any(code("127.0.0.1") == 200 or time.sleep(1) for _ in range(30))
        self.lab.note("dashboard", served=served, probes={
            "another address": code("10.77.0.1"), "another name": code("127.0.0.1", Host="example.org"),
            "a POST": code("127.0.0.1", "POST"), "a DELETE": code("127.0.0.1", "DELETE")})
        dashboard.kill()
        dashboard.wait()

    def twin(self):
        original, twin = self.members[-1], self.next_node
        self.lab.replace_disk(twin, self.lab.copy_disk(original))
        self.say("twin", [original, twin], addresses=[self.lab.address(original), self.lab.address(twin)])
        self.lab.start(twin)
        time.sleep(15)
        self.lab.kill(twin)


# For each scenario: how many nodes it has, how many of those found the cluster, and what their machines are like.
SCENARIOS = {"storm": (5, None, {}), "back_to_back": (5, None, {}), "grow": (7, 1, {}), "long_cuts": (12, None, {}),
             "neighbours": (3, None, {}), "delays": (4, None, {}), "long_outages": (7, None, {}), "reconfigured": (6, None, {}),
             "power_cuts": (3, None, dict(own_disks=True)), "bad_disks": (3, None, dict(own_disks=True)),
             "recovered": (5, None, {}), "restored": (3, None, {}), "strangers": (3, None, dict(open_files=512)),
             "founder_rolled_back": (3, 1, {}), "new_and_wiped": (3, None, {}), "one_wiped": (2, None, {}),
             "dead_and_restarted": (3, None, {}), "two_old_disks": (5, None, {}), "replaced_voters": (5, None, {}),
             "removed_beside_dead": (3, None, {}), "silent_and_restarted": (3, None, {}), "one_stays_down": (5, None, {}),
             "aimed": (56, None, {}), "power_storm": (5, None, dict(own_disks=True)), "lying_disks": (3, None, dict(own_disks=True)),
             "damaged_files": (3, None, {}), "disk_after_disk": (3, None, {}), "lost_state": (3, None, {}),
             "shared_machines": (6, 1, dict(hosts=3)), "unlike_machines": (3, None, dict(unlike=True)),
             "slow_return": (64, None, {}), "voters_first": (16, None, {}), "secret_loss": (3, None, {}),
             "crashed_aggregator": (5, None, {}), "recovered_apart": (5, None, {}), "interrupted_recovery": (5, None, {}),
             "refusals": (3, None, {}), "quick_restarts": (3, None, {}), "frequent_kills": (7, None, {}),
             "bare_majority": (8, None, {}), "scaled_down": (7, None, {}), "unreachable_results": (3, None, {}),
             "deleted_runs": (3, None, {}), "archived_runs": (3, None, dict(archived=True)), "audited_runs": (4, None, {}),
             "confirmed_runs": (6, None, dict(node_options=odd_nodes_are_twins, init_options=["--confirm"])),
             "leftovers": (5, None, dict(own_disks=True)), "recovered_queue": (5, None, {}),
             "queued_runs": (3, None, {}), "backlog": (3, None, {}), "trimmed": (7, None, {}), "restored_in_part": (8, None, {}),
             "restored_beside_a_voter": (8, None, {}), "interrupted_queue": (5, None, {}), "unlike_builds": (4, None, {}),
             "unlogged_changes": (3, None, dict(own_disks=True)), "operating": (3, None, dict(node_options=with_probes)),
             "programming": (3, None, {}), "bundled": (3, None, {}), "scripting": (3, None, {}), "sick_machines": (8, None, {}),
             **{name: (7, None, {}) for name in ("dealt_outages", "dealt_at_gatherings", "dealt_to_disks", "dealt_at_moves", "lost_group")},
             "rolling_upgrade": (5, None, {}), "roles": (3, None, {}), "brief_silences": (11, None, {}), "swelling_tasks": (1, None, {}),
             "fenced_apart": (5, None, dict(archived=True)), "remembered": (3, None, {}), "reused_runs": (3, None, {}),
             "skipped_objects": (4, None, {}), "suspended_runs": (3, None, {}), "three_voters": (3, None, {}), "handed_over": (5, None, {}),
             "two_processes": (3, None, {}), "packed_results": (4, None, {}), "lost_packs": (3, None, {}), "allotted_runs": (9, None, {}),
             "staying_clients": (3, None, {}), "bucket_input": (3, None, dict(node_environment=ENVIRONMENT)), "fair_shares": (3, None, {}),
             "stalled_voters": (3, None, {}), "tight_heaps": (4, None, {}), "stored_again": (3, None, dict(own_disks=True)),
             "chunks": (6, None, {}), **{name: (9, SERVERS, dict(node_options=node_options)) for name in ("lost_zone", "preempted")}}
