"""Real node processes, each in a network namespace of its own, and a record of all that is done to them or asked of them."""
import collections, contextlib, fcntl, functools, glob, hashlib, json, os, re, shutil, signal, struct, subprocess, sys, threading, time, zipfile
from packs import Packs

HERE = os.path.dirname(os.path.abspath(__file__))
COPIES_KEPT = 0, 1, 2, 3, 4, 4, 5  # By the number of machines, as in docs/failures.md.
BUILD = r"\d[\d.]+\+[0-9a-f]{12}"
DELAYS_MS = 20, 100, 350, 900
SYNCS_LIE, SYNCS_HANG, ALL_HANGS = -1, 1, 2  # As in machine.c.
EXT4_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2
QUIET, NO_JIT = "-XX:-UsePerfData -Xlog:disable", "-XX:TieredStopAtLevel=1"
CLIENT_JVM = f"-Xmx700m -XX:+UseSerialGC {QUIET} {NO_JIT}"
UNLIKE_JVMS = ("-Duser.language=tr -Duser.country=TR -Duser.timezone=Asia/Kathmandu -XX:TieredStopAtLevel=4",
               "-Duser.language=ar -Duser.country=EG -Duser.timezone=Pacific/Apia -XX:TieredStopAtLevel=4 -XX:MaxVectorSize=16",
               "-Duser.language=de -Duser.country=DE -Dfile.encoding=ISO-8859-1")


def isolate():
    """Starts this script again in new network and process namespaces, so no rule or process can outlive it."""
    if os.getpid() != 1:
        user = [] if os.geteuid() == 0 else ["--map-root-user"]
        flags = [*user, "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        if subprocess.run(["unshare", *flags, "nft", "list", "ruleset"]).returncode:
            print("could not tell: this needs unshare, nsenter, ip and nft, and the right to make namespaces")
            sys.exit(2)
        os.execvp("unshare", ["unshare", *flags, sys.executable, "-B", *sys.argv])
    for number in signal.SIGINT, signal.SIGTERM:
        signal.signal(number, lambda *_: os._exit(2))


def sh(*command: object, **options) -> str:
    return subprocess.run([*map(str, command)], check=True, stdout=subprocess.PIPE, text=True, **options).stdout


def favour(process, niceness):
    """Gives the session of a process a larger share of the cores."""
    with contextlib.suppress(OSError), open(f"/proc/{process.pid}/autogroup", "w") as group:
        group.write(str(niceness))


def install(folder):
    """Copies the build as docs/operations.md says, so that a rebuild meanwhile changes nothing."""
    sh("./idem", "--version")
    os.makedirs(folder)
    sh("cp", "-a", "--parents", "idem", "scripts/find-jdk", "cli/target/lib", folder)
    return os.path.abspath(folder)


def replace_in_jar(path: str, name: str, old: bytes, new: bytes) -> None:
    with zipfile.ZipFile(path) as jar:
        entries = {entry: jar.read(entry) for entry in jar.namelist()}
    entries[name] = entries[name].replace(old, new)
    with zipfile.ZipFile(path, "w") as jar:
        for entry, content in entries.items():
            jar.writestr(entry, content)


def shorten(text):
    return text if len(text) < 2500 else f"{text[:1000]}\n...\n{text[-1500:]}"


def hash_of(path):
    try:
        with open(path, "rb") as file:
            return hashlib.sha256(file.read()).hexdigest()
    except OSError:
        return None


def hashes(folder):
    """Leaves out names that begin with a dot, as drafts do."""
    names = glob.glob("**", root_dir=folder, recursive=True)
    return {name: hash_of(f"{folder}/{name}") for name in names if not os.path.isdir(f"{folder}/{name}")}


def manifest_inputs(path):
    return sum(line.startswith("input ") for line in open(path)) if os.path.exists(path) else None


def manifest_checks(path):
    """Returns the words that say how a run was checked."""
    return next((line.split()[2:] for line in open(path) if line.startswith("run ")), []) if os.path.exists(path) else []


def manifest_build(path):
    return next(iter(re.findall(BUILD, open(path).read())), None) if os.path.exists(path) else None


@functools.cache
def build_of(idem: str) -> str:
    return re.search(BUILD, sh(idem, "--version"))[0]


def manifest_digest(path, aliases):
    """Leaves out what may differ between equal runs here: the identity, the jar's name, and a build that `aliases` maps to another."""
    if not os.path.exists(path):
        return None
    lines = [" ".join(l.split()[:3]) if l.startswith("program ") else l for l in open(path) if not l.startswith("run ")]
    return hashlib.sha256(re.sub(BUILD, lambda build: aliases.get(build[0], build[0]), "".join(lines)).encode()).hexdigest()


class Lab:
    def __init__(self, scratch, heap="500m", cores=1, jit=False, app=None, own_disks=False, open_files=None, unlike=False, hosts=None,
                 own_folders=False, node_options=lambda node: [], init_options=(), archived=False, node_environment=()):
        self.aliases = {}  # The build from which each other one was made.
        self.throttles = {}  # Of the nodes whose machines are at times sick.
        self.builds = {}  # The command of each node or client that does not use self.idem.
        self.node_options, self.init_options, self.archive = node_options, list(init_options), f"{scratch}/archive"
        if archived:
            os.makedirs(self.archive)
            self.init_options += ["--archive", self.archive]
        self.unlike, self.hosts, self.own_folders, self.node_environment = unlike, hosts, own_folders, dict(node_environment)
        self.chunks = {}  # The hashes of the blobs that make up a large result, by its own.
        self.packs = Packs()
        self.reference_heap, self.favours_clients = "1g", False
        self.own_disks, self.open_files, self.machines, self.delays = own_disks, open_files, {}, None
        self.dir, self.cores, self.began = scratch, cores, time.monotonic()
        self.node_jvm = f"-Xmx{heap} -XX:ActiveProcessorCount={max(2, cores)} -XX:-UsePerfData {'' if jit else NO_JIT}"
        self.lock, self.events, self.serial = threading.RLock(), [], 0
        self.file = open(f"{scratch}/record.jsonl", "w")
        self.spaces, self.nodes, self.rules, self.client_jvm = {}, {}, {}, CLIENT_JVM
        os.environ["XDG_STATE_HOME"] = f"{scratch}/state"  # For commands that belong to no client.
        self.jdk = sh("scripts/find-jdk").strip()
        self.app = app or install(f"{scratch}/app")
        self.idem, self.conf = f"{self.app}/idem", f"{scratch}/conf"
        sh("gcc", "-shared", "-fPIC", "-O2", "-o", f"{scratch}/machine.so", f"{HERE}/machine.c", "-ldl")
        sh("mount", "--make-rshared", "/")  # So a disk that is unmounted here is also gone from every node's mounts.
        sh("mount", "-t", "tmpfs", "memory", "/dev/shm")
        sh("ip", "link", "set", "lo", "up")
        open("/proc/sys/net/ipv4/ip_forward", "w").write("1")

    def now(self):
        return round(time.monotonic() - self.began, 3)

    def fresh(self, prefix):
        with self.lock:
            self.serial += 1
            return f"{self.dir}/{prefix}{self.serial}"

    def in_background(self, work):
        thread = threading.Thread(target=work, daemon=True)
        thread.start()
        return thread

    def note(self, op, **fields):
        with self.lock:
            event = {"op": op, "t0": self.now(), "t1": self.now(), **fields}
            self.events.append(event)
            print(json.dumps(event), file=self.file, flush=True)
        return event

    # The network. This process's namespace routes between those of the nodes, and is never cut off itself.

    def host(self, node): return f"10.77.{node}.2"
    def address(self, node): return f"{self.host(node)}:7700"
    def node_at(self, address): return int(address.split(".")[2])
    def data(self, node): return f"{self.disk(node)}/data"
    def disk(self, node): return f"{self.dir}/disk{node}"
    def memory(self, node): return f"/dev/shm/machine{node}"

    def inside(self, node):
        """Returns the words that run a command on a node's machine."""
        if node is None:
            return []
        with self.lock:
            if node not in self.spaces:
                holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep 1d"], stdout=subprocess.PIPE)
                holder.stdout.readline()
                self.spaces[node] = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
                sh("ip", "-batch", "-", input=f"link add name n{node} type veth peer name eth0 netns {holder.pid}\n"
                   f"addr add 10.77.{node}.1/24 dev n{node}\nlink set n{node} up\n")
                sh(*self.spaces[node], "ip", "-batch", "-", input=f"link set lo up\nlink set eth0 up\n"
                   f"addr add {self.host(node)}/24 dev eth0\nroute add default via 10.77.{node}.1\n")
        return self.spaces[node]

    def cut(self, pairs, verdict="drop"):
        """Applies a verdict of nftables to the packets of some (from, to) pairs, until heal is given what this returns."""
        ends = ", ".join(f"{self.host(a)} . {self.host(b)}" for a, b in set(pairs))
        with self.lock:
            name = self.fresh("cut")
            self.rules[name] = f'iifname != "delay*" ip saddr . ip daddr {{ {ends} }} {verdict}' if ends else ""
            self.heal(None)
        return name

    def heal(self, name):
        with self.lock:
            self.rules.pop(name, None)
            sh("nft", "-f", "-", input="flush ruleset\ntable ip lab { chain between {\ntype filter hook prerouting priority 0;\n"
               + "\n".join(self.rules.values()) + "\n}\n}\n")

    def delay(self, pairs, ms):
        """Holds the packets of some pairs for one of DELAYS_MS, until heal is given what this returns."""
        with self.lock:
            if not self.delays:
                self.delays = subprocess.Popen([sys.executable, f"{HERE}/delay.py", *map(str, DELAYS_MS)], stdout=subprocess.PIPE)
                self.delays.stdout.readline()
                for setting in glob.glob("/proc/sys/net/ipv4/conf/*/rp_filter"):
                    open(setting, "w").write("0")
                sh("ip", "-batch", "-", input="".join(
                    f"link set delay{n} mtu 65000 txqueuelen 10000 up\nroute add default dev delay{n} table {1000 + n}\n"
                    f"rule add fwmark {n} table {1000 + n}\n" for n in DELAYS_MS))
        return self.cut(pairs, f"meta mark set {ms}")

    def throttle(self, node, megabits):
        """Limits what a node is sent, or with 0 lifts the limit."""
        limit = ["tbf", "rate", f"{megabits}mbit", "burst", "128k", "latency", "200ms"] if megabits else ["pfifo"]
        sh("tc", "qdisc", "replace", "dev", f"n{node}", "root", *limit)

    # The machines. With own_disks each has a real file system, which can fill up, die, and forget what was not synced.

    def set_machine(self, node, **changes):
        """Changes what machine.c reads."""
        with self.lock:
            if node not in self.machines:
                self.machines[node] = dict(disk=0, device=0, clock_seconds=0)
                open(f"{self.dir}/machine{node}", "w").close()
                os.makedirs(self.disk(node), exist_ok=True)
                if self.own_disks:
                    sh("mkfs.ext4", "-q", "-m", 0, "-E", "lazy_journal_init=1", f"{self.disk(node)}.image", "2G")
                    self.mount(node)
            self.machines[node].update(changes)
            with open(f"{self.dir}/machine{node}", "r+b") as file:
                file.write(struct.pack("3q", *self.machines[node].values()))

    def mount(self, node):
        sh("mount", "-o", "loop,noinit_itable,noauto_da_alloc,commit=60", f"{self.disk(node)}.image", self.disk(node))
        self.set_machine(node, device=os.stat(self.disk(node)).st_dev)

    def stop_disk(self, node):
        """Drops all that has not reached the device, and fails every call until the disk is mounted again."""
        folder = os.open(self.disk(node), os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(folder)

    def remount(self, node):
        deadline = self.now() + 30
        while subprocess.run(["umount", self.disk(node)], capture_output=True).returncode:
            if self.now() > deadline:
                raise RuntimeError(f"the disk of node {node} stays busy")
            time.sleep(0.2)
        self.mount(node)

    def with_memory(self, node):
        """Returns the words that give a command the /dev/shm of a node's machine, which outlives its processes."""
        os.makedirs(self.memory(node), exist_ok=True)
        return ["unshare", "--mount", "--propagation", "slave",
                "sh", "-c", 'mount --no-mtab --bind "$0" /dev/shm && exec "$@"', self.memory(node)]

    def reboot(self, *nodes):
        """Kills nodes, and empties their machines' /dev/shm."""
        self.kill(*nodes)
        for node in nodes:
            self.note("reboot", node=node, files=len(glob.glob(f"{self.memory(node)}/*/*")))
            shutil.rmtree(self.memory(node), ignore_errors=True)

    # The nodes.

    def init(self, founders, *options):
        sh(self.idem, "cluster", "init", "--cluster", self.conf, *self.init_options, *options, *map(self.address, founders))

    def init_stranger(self, founders):
        """Gives the client `stranger` the folder of another cluster at the same addresses, and two more clients half of that."""
        sh(self.idem, "cluster", "init", "--cluster", f"{self.dir}/conf-stranger", *map(self.address, founders))
        for client, names in ("stranger-with-id", ["key.pem", "certificate.pem"]), ("stranger-with-key", ["cluster.properties"]):
            sh("cp", *(f"{self.dir}/conf-stranger/{name}" for name in names), self.folder_of(client))

    def folder_of(self, user):
        """Gives a client or a node its own copy of the cluster's folder."""
        folder = f"{self.dir}/conf-{user}"
        with self.lock:
            if os.path.isdir(self.conf) and not os.path.isdir(folder):
                shutil.copytree(self.conf, folder)
        return folder

    def other_build(self, reworded=False):
        """Returns the command of a build that differs by one file, which nothing reads, or also in a message that programs can read."""
        app = self.fresh("copy-app")
        shutil.copytree(self.app, app)
        with zipfile.ZipFile(glob.glob(f"{app}/cli/target/lib/idem-engine-*.jar")[0], "a") as jar:
            jar.writestr("idem/engine/other", "other")
        if reworded:
            replace_in_jar(glob.glob(f"{app}/cli/target/lib/idem-api-*.jar")[0], "idem/api/Table.class", b" must be ", b" MUST BE ")
        self.aliases[build_of(f"{app}/idem")] = build_of(self.idem)
        return f"{app}/idem"

    def start(self, node, found=False, warm_up=0, options=()):
        self.note("start", node=node)
        self.set_machine(node)
        limit = ["prlimit", f"--nofile={self.open_files}"] if self.open_files else []
        machine = ["--machine", f"host{self.machine_of(node)}"] if self.hosts else []
        jvm = f"{self.node_jvm} {UNLIKE_JVMS[node % len(UNLIKE_JVMS)]}" if self.unlike else self.node_jvm
        folder = self.folder_of(f"node{node}") if self.own_folders else self.conf
        self.nodes[node] = subprocess.Popen(
            [*self.inside(node), *self.with_memory(node), *limit, self.builds.get(node, self.idem), "node", "--cluster", folder,
             "--address", self.address(node), "--data", self.data(node), "--cores", str(self.cores), "--warm-up", str(warm_up),
             *machine, *self.node_options(node), *options, *["--found"] * found],
            stdout=open(f"{self.dir}/node{node}.log", "a"), stderr=subprocess.STDOUT, start_new_session=True,
            env={**os.environ, **self.node_environment, "IDEM_JAVA_OPTS": jvm, "LD_PRELOAD": f"{self.dir}/machine.so",
                 "MACHINE_STATE": f"{self.dir}/machine{node}"})

    def signal(self, node, number):
        if node in self.throttles:
            self.throttles[node].signal(number)
        else:
            self.signal_directly(node, number)

    def signal_directly(self, node, number):
        try:
            os.killpg(self.nodes[node].pid, number)
        except (KeyError, ProcessLookupError):
            pass

    def kill(self, *nodes):
        victims = [(n, self.nodes.pop(n)) for n in nodes if n in self.nodes]
        for node, process in victims:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
        for node, process in victims:
            process.wait()
            self.note("kill", node=node, rc=process.returncode)

    def intact_copies(self, nodes):
        """Counts the machines of these nodes that have each blob. A result that is in packs counts as the one with most copies does."""
        held = {(self.machine_of(node), name): f"{self.data(node)}/blobs/copies/{name}" for node in nodes
                for name, sha in hashes(f"{self.data(node)}/blobs/copies").items() if name == sha}
        blobs = collections.Counter(name for _, name in held)
        copies = blobs.copy()
        for (_, name), path in held.items():
            for sha in self.packs.results_in(path):
                copies[sha] = max(copies[sha], blobs[name])
        return copies

    def machine_of(self, node):
        return node % self.hosts if self.hosts else node

    def voters(self):
        return [self.node_at(n["address"]) for n in self.status()["json"]["nodes"] if n["standing"] == "live" and n["role"] != "worker"]

    def await_copies(self, nodes, results, limit):
        nodes = [node for node in nodes if "worker" not in self.node_options(node)]
        results = {blob for sha in results for blob in self.chunks.get(sha, [sha])}
        wanted, deadline = COPIES_KEPT[min(6, len(set(map(self.machine_of, nodes))))], self.now() + limit
        while True:
            voters = self.voters()
            on_voters = min(len(voters), len(voters) // 2 + 2)
            copies, of_voters = self.intact_copies(nodes), self.intact_copies(voters)
            short = sorted(sha for sha in results if copies[sha] < wanted or of_voters[sha] < on_voters)
            if not short or self.now() > deadline:
                return self.note("copies", wanted=wanted, on_voters=on_voters, short=short)
            time.sleep(2)

    def copy_disk(self, node):
        """Returns a copy of a node's data folder at one instant."""
        copy = self.fresh(f"copy{node}-")
        self.signal(node, signal.SIGSTOP)
        time.sleep(0.1)
        sh("cp", "-a", self.data(node), copy)
        self.signal(node, signal.SIGCONT)
        self.note("copy", node=node, copy=os.path.basename(copy))
        return copy

    def replace_disk(self, node, copy=None):
        """Gives a stopped node an old disk, or an empty one."""
        shutil.rmtree(self.data(node), ignore_errors=True)
        if copy:
            self.set_machine(node)
            sh("cp", "-a", copy, self.data(node))
        if self.own_disks:
            sh("sync", "-f", self.disk(node))
        self.note("disk", node=node, copy=copy and os.path.basename(copy))

    # The clients.

    def launch(self, words, client, at, **pipes):
        jvm = f"-Xmx{self.reference_heap} {QUIET}" if words[0] in ("reference", "verify") else self.client_jvm
        process = subprocess.Popen([*self.inside(at), self.builds.get(client, self.idem), *words], stdout=subprocess.PIPE, **pipes,
                                   text=True, env={**os.environ, "IDEM_JAVA_OPTS": jvm, "IDEM_CLUSTER": self.folder_of(client),
                                                   "XDG_STATE_HOME": f"{self.dir}/state-{client}"},
                                   start_new_session=True)  # Linux shares CPU out by session, and each node has one.
        if self.favours_clients:  # Beside dozens of busy nodes, an equal share is too little to start a JVM in time.
            favour(process, -15)
        return process

    def run_alone(self, words, client="admin", at=None, limit=400, nap=None, until=None):
        """Runs a command in a JVM of its own. Returns what it wrote to its output and to its errors, and its exit code."""
        t0, process = self.now(), self.launch(words, client, at, stderr=subprocess.PIPE)
        for seconds, number in zip(nap or (), (signal.SIGSTOP, signal.SIGCONT)):
            time.sleep(seconds)
            process.send_signal(number)
        while until and process.poll() is None and self.now() < t0 + limit and not until():
            time.sleep(0.005)
        if until and process.poll() is None:
            limit = 0
        try:
            return *process.communicate(timeout=limit), process.returncode
        except subprocess.TimeoutExpired:
            process.kill()
            return *process.communicate(), "killed"

    def ask(self, op, *args, client="admin", at=None, out=False, limit=400, nap=None, verify=None, into=None, until=None, session=None,
            **fields):
        """Runs one `idem` command on the machine of node `at`, and records it. Each client has its own cluster folder.

        It is killed after `limit` seconds, and `nap` pauses it: after so many seconds, for so many. With `verify`, the words
        that name the program, what it fetched is verified, and then again with one result altered. `into` names a folder for
        `out` that is kept for later commands. It is also killed as soon as `until` returns true. A `Session` runs it in place
        of a new process.
        """
        t0, output = self.now(), into or self.fresh("out")
        words = [*op.split(), *map(str, args), "--json", *["--out", output] * out]
        text, err, rc = session.run(words, limit) if session else self.run_alone(words, client, at, limit, nap, until)
        try:
            answer = json.loads(text.splitlines()[-1])
        except (IndexError, ValueError):
            answer = {}
        for run in answer.get("runs", []) if op == "status" else []:
            if "classes" in run:
                run["served"] = sum(kind["served"] for kind in run["classes"])
            for bulky in "classes", "busiest", "deepest", "critical_path":
                run.pop(bulky, None)
        if op == "trace":
            path = answer.get("critical_path")
            answer = {"traced": [result["name"] for result in answer.get("traced", [])], "setbacks": answer.get("setbacks", []),
                      "unexplained_seconds": path and path["to_seconds"] - path["from_seconds"] - sum(path["seconds_by_kind"].values())}
        if out:
            fields.update(files=hashes(output), manifest=manifest_digest(output + ".manifest", self.aliases),
                          manifest_build=manifest_build(output + ".manifest"),
                          inputs=manifest_inputs(output + ".manifest"), checks=manifest_checks(output + ".manifest"))
            if op == "reference":
                self.packs.learn(output, fields["files"])
        event = self.note(op, t0=t0, client=client, at=at, args=[str(a).replace(self.dir + "/", "") for a in args], rc=rc,
                          json=answer, err=shorten(err.replace(self.dir + "/", "")), **fields)
        if verify and fields["files"]:
            self.ask("verify", *verify, f"--out={output}", altered=False, stopped=rc != 0)
            with open(f"{output}/{min(fields['files'])}", "ab") as file:
                file.write(b"0")
            self.ask("verify", *verify, f"--out={output}", altered=True, stopped=rc != 0)
        if out and not into:
            subprocess.run(["rm", "-rf", output, output + ".manifest"])
        return event

    def status(self):
        """Returns the latest status that any client has had."""
        with self.lock:
            answers = (e for e in reversed(self.events) if e["op"] == "status" and e["rc"] == 0 and not e["args"])
            return next(answers, {"t0": 0, "json": {"nodes": [], "runs": [], "settled": False}})

    def is_whole(self, status, nodes):
        live = {n["address"] for n in status["nodes"] if n["standing"] == "live" and n["health"] != "silent"}
        return status["settled"] and live >= set(map(self.address, nodes))

    def await_whole(self, nodes, limit):
        deadline = self.now() + limit
        while self.now() < deadline:
            answer = self.ask("status", limit=max(5, min(20, deadline - self.now())), dies=True)
            if answer["rc"] == 0 and self.is_whole(answer["json"], nodes):
                return True
            time.sleep(1)
        return False
