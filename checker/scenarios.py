"""The scenarios that need more than the faults of processes and links, and the list of them all."""
import contextlib, os, random, resource, shutil, signal, socket, subprocess, time, urllib.error, urllib.request
import lab as labs
from faults import Faults, both_ways

SYNCS_HANG, ALL_HANGS = 1, 2


class Scenarios(Faults):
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
        self.operate("cluster drain", node)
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

    # Seats.

    def reseated(self, minutes):
        """Seats change hands a few times. Then all restart, at different times, and one has its disk from before that."""
        rng, deadline = random.Random(self.seed), self.lab.now() + 60 * minutes
        while self.lab.now() < deadline and self.lab.await_whole(self.members, 90):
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

    # Disks.

    def power_cuts(self, minutes):
        """Some machines, or all, lose their power and with it every write that was not synced."""
        self.pace = 0.5
        self.at_random(minutes, ["power_cut"], 1, 14)

    def power_cut(self, rng):
        with self.taking(self.choose(rng, rng.choice([1, 2, len(self.members), len(self.members)]))) as nodes:
            self.say("power_cut", nodes)
            [self.lab.signal(node, signal.SIGSTOP) for node in nodes]
            time.sleep(0.02)
            [self.lab.stop_disk(node) for node in nodes]
            self.lab.kill(*nodes)
            [self.lab.remount(node) for node in nodes]
            self.restart(rng, nodes, gap=rng.choice([0, 2]))
            self.wait(rng, 4, 16)

    def bad_disks(self, minutes):
        """Each way in which a disk goes bad, one at a time, and then more at random."""
        rng, deadline = random.Random(self.seed), self.lab.now() + 60 * minutes
        kinds = [self.full_disk, self.rot, self.hung_disk, self.dead_disk, self.unreadable, self.hung_syncs, self.all_full]
        while (kinds or self.lab.now() < deadline) and self.lab.await_whole(self.members, 90):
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

    def dead_disk(self, rng):
        """Every call fails, under a running node, until its machine is restarted."""
        with self.taking(self.choose(rng, 1)) as (node,):
            self.say("dead_disk", [node])
            self.lab.stop_disk(node)
            time.sleep(rng.uniform(5, 12))
            self.lab.kill(node)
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

    # Recoveries.

    def recover(self, *nodes):
        return any(self.lab.ask("cluster recover", *map(self.lab.address, nodes), client="operator", limit=200)["rc"] == 0
                   for _ in range(3))

    def recovered(self, minutes):
        """A sound cluster is recovered. Then most voters are lost, the rest recover, and the lost return with their disks."""
        time.sleep(10)
        self.say("needless_recovery")
        self.recover()
        lost, t0 = self.voters()[:len(self.voters()) // 2 + 1], self.lab.now()
        self.say("lost_majority", lost)
        self.lab.kill(*lost)
        time.sleep(5)
        self.lab.note("recovered", done=self.recover(*(node for node in self.members if node not in lost)))
        self.lab.note("new_group", t0=t0)
        self.must_save("D17", "the cluster had been recovered")
        [self.lab.start(node) for node in lost]
        self.lab.await_whole(self.members, 90)
        self.lab.note("recovered", done=self.recover())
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
        self.lab.ask("status", client="stranger", limit=70, dies=True)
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

    def connect(self, node):
        return socket.create_connection((self.lab.host(node), 7700), 1)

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
             "neighbours": (3, None, {}), "delays": (4, None, {}), "long_outages": (7, None, {}), "reseated": (6, None, {}),
             "power_cuts": (3, None, dict(own_disks=True)), "bad_disks": (3, None, dict(own_disks=True)),
             "recovered": (5, None, {}), "restored": (3, None, {}), "strangers": (3, None, dict(open_files=512)),
             "founder_rolled_back": (3, 1, {}), "new_and_wiped": (3, None, {}), "one_wiped": (2, None, {}),
             "dead_and_restarted": (3, None, {}), "two_old_disks": (5, None, {}), "replaced_voters": (5, None, {}),
             "removed_beside_dead": (3, None, {}), "silent_and_restarted": (3, None, {}), "one_stays_down": (5, None, {})}
