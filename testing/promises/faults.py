"""The faults. Random ones overlap; scripted ones aim at known weak spots. Clients keep working through all of them."""
import contextlib, glob, itertools, os, random, shutil, signal, threading, time
import lab as labs


def both_ways(left: list[int], right: list[int]) -> list[tuple[int, int]]:
    return [pair for a in left for b in right if a != b for pair in ((a, b), (b, a))]


class Faults:
    def __init__(self, lab, clients, seed, founders, size):
        self.lab, self.clients, self.seed, self.size = lab, clients, seed, size
        self.founders, self.members, self.taken, self.copies = list(founders), list(founders), set(), {}
        self.over, self.one_disk, self.one_operator = threading.Event(), threading.Lock(), threading.Lock()
        self.next_node, self.harmed_at, self.pace, self.most = len(founders), -60, 1.0, size
        clients.places = lambda: list(self.members)

    def wait(self, rng, least, most):
        self.over.wait(rng.uniform(least, most) * self.pace)

    def say(self, kind, nodes=(), **fields):
        self.lab.note("fault", kind=kind, nodes=list(nodes), **fields)

    def having(self, test):
        listed = [n for n in self.lab.status()["json"]["nodes"] if n["standing"] == "live" and test(n)]
        return [node for node in (self.lab.node_at(n["address"]) for n in listed) if node in self.members]

    def choose(self, rng, count):
        """Prefers the leader, the voters, or the nodes that run something, as the latest status had them."""
        aim = rng.choice([lambda n: n["role"] == "leader", lambda n: n["role"] != "worker", lambda n: n.get("shards"), bool])
        first = self.having(aim)
        return sorted(rng.sample(self.members, len(self.members)), key=lambda node: node not in first)[:count]

    def few(self, rng):
        return rng.choice([1, 1, 1, 2, max(1, len(self.members) // 3)])

    @contextlib.contextmanager
    def taking(self, nodes):
        """Yields those of the nodes whose process no other fault has just now."""
        with self.lab.lock:
            mine = [node for node in nodes if node not in self.taken and node in self.members]
            self.taken.update(mine)
        try:
            yield mine
        finally:
            self.taken.difference_update(mine)

    def restart(self, rng, nodes, gap=0):
        for node in rng.sample(nodes, len(nodes)):
            self.lab.start(node, warm_up=rng.choice([0] * 9 + [5]))
            self.wait(rng, 0, gap)

    def healed(self):
        """Waits for a whole cluster. The record says if there was none, so that a scenario can't end early and pass."""
        return self.lab.note("healed", whole=self.lab.await_whole(self.members, 90))["whole"]

    # Random faults.

    def kill(self, rng, count=None, kind="kill"):
        with self.taking(self.choose(rng, count or self.few(rng))) as nodes:
            for _ in range(rng.choice([1, 1, 1, 2, 3]) if nodes else 0):  # Again, while they are recovering.
                self.say(kind, nodes)
                self.lab.kill(*nodes)
                self.wait(rng, 0, rng.choice([1, 1, 10, 10, 30]))
                self.restart(rng, nodes, gap=rng.choice([0, 2]))
                self.wait(rng, 1, 5)

    def kill_all(self, rng):
        self.kill(rng, len(self.members), "kill_all")

    def pause(self, rng):
        with self.taking(self.choose(rng, self.few(rng))) as nodes:
            for _ in range(rng.choice([1, 1, 4]) if nodes else 0):
                self.say("pause", nodes)
                [self.lab.signal(node, signal.SIGSTOP) for node in nodes]
                self.wait(rng, 0.5, rng.choice([2, 12]))
                [self.lab.signal(node, signal.SIGCONT) for node in nodes]
                self.wait(rng, 0.1, 1)

    def hold_cut(self, rng, kind, pairs, most=15, verdict="drop"):
        if pairs:
            self.say(kind, pairs=pairs)
            cut = self.lab.cut(pairs, verdict)
            self.wait(rng, most / 10, most)
            self.lab.heal(cut)
            self.lab.note("heal", kind=kind)

    def around(self, rng):
        side = self.choose(rng, rng.choice([self.few(rng), len(self.members) // 2]))
        return side, [node for node in self.members if node not in side]

    def some_links(self, rng, share):
        return [p for a, b in itertools.combinations(self.members, 2) if rng.random() < share for p in ((a, b), (b, a))]

    def partition(self, rng): self.hold_cut(rng, "partition", both_ways(*self.around(rng)))
    def one_way(self, rng): self.hold_cut(rng, "one_way", list(itertools.product(*self.around(rng)[::rng.choice([1, -1])])))
    def links(self, rng): self.hold_cut(rng, "links", self.some_links(rng, 0.3), 25)
    def loss(self, rng): self.hold_cut(rng, "loss", self.some_links(rng, 0.7), 12, "numgen random mod 100 < 10 drop")

    def resets(self, rng):
        verdict = f"meta l4proto tcp numgen random mod 100 < {rng.choice([2, 20, 99])} reject with tcp reset"
        self.hold_cut(rng, "resets", self.some_links(rng, 0.6), 6, verdict)

    def delay(self, rng):
        pairs = rng.choice([self.some_links(rng, 1), self.some_links(rng, 0.4), list(itertools.product(*self.around(rng)))])
        ms = rng.choice(labs.DELAYS_MS)
        self.say("delay", pairs=pairs, ms=ms)
        cut = self.lab.delay(pairs, ms)
        self.wait(rng, 3, 20)
        self.lab.heal(cut)

    def slow_link(self, rng):
        node, megabits = self.choose(rng, 1)[0], rng.choice([2, 10, 50])
        self.say("slow_link", [node], megabits=megabits)
        self.lab.throttle(node, megabits)
        self.wait(rng, 3, 20)
        self.lab.throttle(node, 0)

    def clock(self, rng):
        node, seconds = self.choose(rng, 1)[0], rng.choice([-1, 1]) * rng.choice([5, 300, 7200, 86400 * 3])
        self.say("clock", [node], seconds=seconds)
        self.lab.set_machine(node, clock_seconds=seconds)

    def copy(self, rng):
        with self.taking(self.choose(rng, 2)) as nodes:
            for node in nodes:
                self.keep_copy(rng, node)

    def keep_copy(self, rng, node):
        if os.path.isdir(self.lab.data(node)):
            kept = self.copies.setdefault(node, [])
            kept.append(self.lab.copy_disk(node))
            if len(kept) > 2:
                shutil.rmtree(kept.pop(rng.randrange(2)))

    def may_harm_a_disk(self):
        """Only one disk is behind at a time: the cluster must have been seen whole, well after the last came back."""
        with self.lab.lock:
            return any(e["op"] == "status" and e["rc"] == 0 and e["t0"] > self.harmed_at + 12
                       and self.lab.is_whole(e["json"], self.members) for e in self.lab.events[-200:])

    def saved(self):
        return {r["sha256"] for e in list(self.lab.events) if e["op"] == "results" for r in e["json"].get("results", [])}

    def harm_disk(self, rng, node, copy):
        """Leaves the disk alone if repair is still behind, so that any loss is the system's doing."""
        held = lambda nodes: {sha for n in nodes for f in glob.glob(f"{self.lab.data(n)}/blobs/copies/*")
                              for sha in (os.path.basename(f), *self.lab.packs.results_in(f))}
        alone = self.saved() & held([node]) - held(n for n in self.members if n != node)
        if alone:
            self.lab.note("alone", node=node, sha256=sorted(alone))
        else:
            self.say("old_disk" if copy else "empty_disk", [node])
            self.lab.replace_disk(node, copy)

    def disk(self, rng):
        # Smaller clusters have scenarios of their own.
        if len(self.members) < 3 or not self.may_harm_a_disk() or not self.one_disk.acquire(blocking=False):
            return
        # The others may restart too, as in a power cut.
        with self.taking(self.choose(rng, rng.choice([1, 1, 2, len(self.members)]))) as nodes:
            if nodes:
                self.lab.kill(*nodes)
                self.harm_disk(rng, nodes[0], rng.choice([None, *self.copies.get(nodes[0], [])]))
                self.wait(rng, 0, rng.choice([1, 8]))
                self.restart(rng, nodes, gap=rng.choice([0, 3]))
                self.harmed_at = self.lab.now()
        self.one_disk.release()

    def add(self, rng, count=1):
        for _ in range(count):
            with self.lab.lock:
                node, self.next_node = self.next_node, self.next_node + 1
                self.say("add", [node])
                self.lab.start(node)
                self.members.append(node)

    def operate(self, op, node, *options):
        return self.lab.ask(op, self.lab.address(node), "--timeout", 30, *options, client="operator")["rc"] == 0

    def insist(self, op, node, *options):
        return any(self.operate(op, node, *options) or time.sleep(2) for _ in range(8))

    def resize(self, rng):
        """Adds a node, services one, or retires one. Other faults go on striking all of them, the one that drains too."""
        if not self.one_operator.acquire(blocking=False):
            return
        known = self.having(bool)
        if len(self.members) < self.size or (len(self.members) == self.size > 2 and rng.random() < 0.4):
            self.add(rng, rng.randint(1, max(1, min(4, self.size - len(self.members)))))
        elif len(known) > 1:
            node = next((n for n in self.choose(rng, len(self.members)) if n in known), known[0])
            retire = len(self.members) > self.size and node != self.founders[0]
            self.say("remove" if retire else "drain", [node])
            drained = self.operate("cluster drain", node)
            with self.taking([node] * drained) as nodes:
                if nodes and retire:
                    with self.one_disk:
                        self.members.remove(node)
                        copy = self.lab.copy_disk(node)
                        removed = self.insist("cluster remove", node)
                        self.lab.kill(node)
                        if removed:
                            self.lab.note("removed", address=self.lab.address(node))
                            self.lab.replace_disk(node, copy)  # It comes back as it was before, and must be turned away.
                            self.lab.start(node)
                        self.harmed_at = self.lab.now()
                elif nodes:
                    self.lab.kill(node)
                    self.wait(rng, 1, 6)
                    self.lab.start(node)
            if node in self.members:
                self.insist("cluster drain", node, "--undo")
        self.one_operator.release()

    def at_random(self, minutes, kinds, at_once, gap):
        def strike(rng):
            while not self.over.is_set():
                getattr(self, rng.choice(kinds))(rng)
                self.over.wait(rng.uniform(0.1, gap))

        threads = [threading.Thread(target=strike, args=(random.Random(f"{self.seed} faults {i}"),), daemon=True)
                   for i in range(at_once)]
        [thread.start() for thread in threads]
        time.sleep(60 * minutes)
        self.over.set()
        [thread.join() for thread in threads]

    # Scenarios.

    EVERY = ["kill", "disk"] * 3 + ["pause", "partition", "copy", "resize"] * 2 + ["one_way", "links", "loss", "resets"]
    EVERY += ["delay", "slow_link", "clock"]

    def storm(self, minutes):
        """Every kind of fault, two at a time, with lulls."""
        self.at_random(minutes, self.EVERY * 2 + ["kill_all"], 2, 12)

    def back_to_back(self, minutes):
        """Short faults, three at a time, with no lull."""
        self.pace = 0.35
        self.at_random(minutes, self.EVERY * 2 + ["kill_all"], 3, 2)

    def aimed(self, minutes):
        """One short fault at a time, and only while a run is running. A storm can keep a large cluster from starting any."""
        self.pace = 0.5
        self.at_random(minutes, ["strike_a_run"], 1, 8)

    def strike_a_run(self, rng):
        while not self.clients.runs("running") and not self.over.wait(0.5):
            pass
        if not self.over.is_set():
            rng.choice([lambda rng: self.kill(rng, 2), self.pause, self.partition, self.one_way, self.links, self.resets])(rng)

    def frequent_kills(self, minutes):
        """Every few seconds while a run is running, a node that has shards is killed, and started again at once."""
        self.at_random(minutes, ["kill_an_owner"], 1, 10)

    def kill_an_owner(self, rng):
        self.lab.ask("status", limit=20, dies=True)
        if owners := self.having(lambda n: n.get("shards")):
            with self.taking([rng.choice(owners)]) as nodes:
                self.say("kill", nodes)
                self.lab.kill(*nodes)
                self.restart(rng, nodes)

    def grow(self, minutes):
        """Grows from --founders to --nodes under load and faults, and then shrinks and grows at random."""
        self.at_random(minutes, self.EVERY + ["resize"] * 16 + ["aim_anew"] * 4, 2, 8)

    def aim_anew(self, rng):
        if len(self.members) == self.size:
            self.size = rng.randint(1, self.most)

    def long_cuts(self, minutes):
        """A third of the links between workers, and some of each voter's, stay cut. Runs must go on meanwhile."""
        rng, deadline = random.Random(self.seed), self.lab.now() + 60 * minutes
        while self.lab.now() < deadline:
            time.sleep(12)
            voters = self.having(lambda n: n["role"] != "worker")
            pairs = [p for p in self.some_links(rng, 0.33) if not (p[0] in voters and p[1] in voters)]
            self.say("long_cuts", pairs=pairs)
            cut, t0 = self.lab.cut(pairs), self.lab.now()
            time.sleep(100)
            self.lab.note("must_progress", t0=t0, promise="D6", why="some links were cut")
            self.lab.heal(cut)

    def save_something(self, **how):
        answer = self.clients.submit(self.clients.any_job(), out=True, limit=90, dies=True, **how)
        self.lab.ask("status", limit=15, dies=True, **how)
        return answer

    def founder_rolled_back(self, minutes):
        """The founder of a grown cluster gets the disk that it had when it voted alone, and is cut off."""
        copy = self.lab.copy_disk(0)
        self.add(None, self.size - 1)
        self.lab.await_whole(self.members, 90)
        self.save_something()
        self.say("old_disk", [0])
        self.lab.kill(0)
        self.lab.replace_disk(0, copy)
        self.say("partition", [0])
        cut = self.lab.cut(both_ways([0], self.members))
        self.lab.start(0)
        time.sleep(8)
        self.save_something(at=0, client="beside0")
        self.lab.heal(cut)

    def new_and_wiped(self, minutes):
        """Just as a restarted voter is given a new, empty replica, another voter loses its disk, and the rest may restart."""
        rng, deadline = random.Random(self.seed), self.lab.now() + 60 * minutes
        while self.lab.now() < deadline and self.healed():
            time.sleep(3)
            new, wiped = rng.sample(self.having(lambda n: n["role"] != "worker"), 2)
            self.keep_copy(rng, wiped)
            replicas = lambda: set(glob.glob(f"{self.lab.data(new)}/control/*/"))
            self.say("kill", [new])
            self.lab.kill(new)
            before, t0 = replicas(), self.lab.now()
            self.lab.start(new)
            while replicas() <= before and self.lab.now() < t0 + 15:
                time.sleep(0.005)
            time.sleep(rng.uniform(0, rng.choice([0.1, 0.5, 1.5])))
            down = rng.choice([[wiped], [wiped, new], list(self.members), list(self.members)])
            self.say("kill", down)
            self.lab.kill(*down)
            self.harm_disk(rng, wiped, rng.choice([None, None, self.copies[wiped][0]]))
            self.restart(rng, down, gap=rng.choice([0, 0, 3]))

    def one_wiped(self, minutes):
        """One node comes back empty, and nothing else happens. Meant for two nodes."""
        self.lab.kill(1)
        self.harm_disk(None, 1, None)
        self.lab.start(1)

    def dead_and_restarted(self, minutes):
        """One of three voters is dead, and another restarts with its own disk. Two of three are then running."""
        self.say("kill", [2, 1])
        self.lab.kill(2)
        time.sleep(10)
        self.lab.kill(1)
        self.lab.start(1)
        t0 = self.lab.now()
        time.sleep(100)
        self.lab.note("must_progress", t0=t0, promise="U4", why="two of three nodes were running")
        self.lab.start(2)

    def silent_and_restarted(self, minutes):
        """The same, but the dead voter's machine is off, so it does not even refuse connections."""
        self.say("partition", [2])
        cut = self.lab.cut(both_ways([2], self.members))
        self.dead_and_restarted(minutes)
        self.lab.heal(cut)

    def one_stays_down(self, minutes):
        """All voters are killed at once, and all but one come back with their own disks."""
        self.say("kill_all", self.members)
        self.lab.kill(*self.members)
        [self.lab.start(node) for node in self.members[:-1]]
        t0 = self.lab.now()
        time.sleep(100)
        self.lab.note("must_progress", t0=t0, promise="U4", why="all nodes but one were running")
        self.lab.start(self.members[-1])

    def two_old_disks(self, minutes):
        """Two of five voters come back with old disks after a power cut, and a third is slower to start."""
        copies = {node: self.lab.copy_disk(node) for node in (0, 1)}
        self.say("partition", [3, 4])
        cut = self.lab.cut(both_ways([3, 4], [0, 1, 2]))
        self.save_something(at=0)
        self.say("kill_all", self.members)
        self.lab.reboot(*self.members)
        self.lab.heal(cut)
        for node, copy in copies.items():
            self.say("old_disk", [node])
            self.lab.replace_disk(node, copy)
        [self.lab.start(node) for node in (0, 1, 3, 4)]
        time.sleep(25)
        self.lab.start(2)

    def replaced_voters(self, minutes):
        """All but one of five replicas are replaced. After a power cut that one has an old disk, and the spares start late."""
        copy = self.lab.copy_disk(0)
        self.say("kill", [1, 2, 3, 4])
        self.lab.kill(1, 2)
        self.add(None, 2)
        for node in 3, 4, None:
            time.sleep(5)
            self.lab.await_whole([0, 3, 4, 5, 6], 60)
            if node:
                self.lab.kill(node)
                self.lab.start(node)
        self.save_something()
        self.say("kill_all", self.members)
        self.lab.reboot(*self.members)
        self.say("old_disk", [0])
        self.lab.replace_disk(0, copy)
        for nodes in (0, 1, 2, 3, 4), (5, 6):
            [self.lab.start(node) for node in nodes]
            time.sleep(20)

    def supervise(self):
        """Records each node that exits by itself, and starts it again."""
        while True:
            time.sleep(1)
            with self.taking([n for n, process in list(self.lab.nodes.items()) if process.poll() is not None]) as nodes:
                for node in nodes:
                    if node in self.lab.nodes and self.lab.nodes[node].poll() is not None:
                        last = open(f"{self.lab.dir}/node{node}.log", errors="replace").read()[-400:]
                        self.lab.note("exit", node=node, rc=self.lab.nodes[node].returncode, log=last)
                        self.lab.start(node)
