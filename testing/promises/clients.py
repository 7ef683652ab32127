"""The jobs, their answers on the reference, and the clients that submit, watch, read and cancel them, all at once."""
import concurrent.futures, contextlib, glob, os, random, re, threading
import collecting, crowding, packing, reusing
from lab import HERE, sh
from session import Session

ONCE = "Counting-once"  # It is run only at the start, so that no later run can make good the loss of its results.
ENDLESS = "Serving-endless"  # Only a scenario that will stop it submits this.
LONG = "Passing-long"  # Only a scenario that needs a run to outlast a node submits this.
FRESH = "Clearing Carousel Locks Harvest Vaults Granaries Sluices Caravans Monsoon Fisheries Orchards Convoys Silos".split()


def draw_jobs(rng, scale):
    """Returns the settings of each job. One that begins with a capital is in programs/, and the rest are bundled."""
    seed, pick = lambda: rng.randrange(1 << 30), rng.choice
    counting = lambda **more: dict(seed=seed(), senders=pick([3, 12, 24]), sinks=pick([1, 4, 9]), keys=pick([500, 20000]),
                                   rounds=int(40 * scale), each=4000, work=pick([20, 300]), **more)
    passing = lambda: dict(seed=seed(), chains=pick([1, 3, 5]), holders=pick([2, 10]), rounds=int(400 * scale),
                           large=pick([2000, 40000]), work=pick([1000, 100000]))
    circling = lambda: dict(seed=seed(), stations=pick([12, 24]), tokens=pick([6, 12]), hops=int(4000 * scale),
                            work=pick([3000, 30000]), ballast=pick([100, 50000]))
    serving = lambda: dict(seed=seed(), tills=pick([2, 5]), days=int(24 * scale), work=pick([1000, 4000]), depth=pick([0, 50]))
    return {"Counting-a": counting(), "Counting-b": counting(), "Counting-halts": counting(halt=1),
            "Passing-a": passing(), "Passing-b": passing(), "Circling-a": circling(), "Circling-b": circling(),
            "Circling-wide": dict(seed=seed(), stations=32, tokens=8, hops=int(2000 * scale), work=1000, ballast=750000),
            "catloss": "small", "fanout": dict(holders=50000, forwarders=pick([100, 1000]), filled=pick([0, 1])),
            "tally": dict(requests=3000000, reports=30), "tangle": dict(seed=seed(), task_odds=20), "Racing": {},
            "Serving-a": serving(), "Serving-b": serving(), "Serving-memory": serving(), "Serving-stack": serving(),
            ONCE: dict(seed=seed(), senders=3, sinks=1, keys=500, rounds=30, each=100, work=1),
            ENDLESS: serving(), "Formatting": dict(seed=seed(), desks=6, pages=int(12 * scale), work=100000)}


def draw_large_jobs(rng, scale):
    """Long enough for a restart from the beginning to show."""
    return {**draw_jobs(rng, scale), "catloss": "medium", "tally": dict(requests=int(30000000 * scale), reports=60, state_mib=16)}


def draw_examples(rng, scale):
    """The bundled programs that the usual jobs leave out, and the deepest recursion that is promised."""
    seed, times = lambda: rng.randrange(1 << 30), lambda count: int(count * scale)
    return {ONCE: draw_jobs(rng, scale)[ONCE], "Serving-deep": dict(seed=seed(), tills=2, days=times(24), work=1000, depth=29900),
            "eagercatloss": "small", "lanescatloss": "small", "turnover": dict(sales=times(1000000), customers=100000),
            "stencil": dict(steps=times(1000)), "tree": dict(below=times(3000000)), "firehose": dict(requests=times(500000)),
            "rally": dict(rounds=times(50000)), "ring": dict(rounds=times(5000)), "arbiter": dict(rounds=times(3000)),
            "auction": dict(rounds=times(1000)), "transpose": dict(rows=100, rounds=times(20)), "scenarios": dict(days=times(30)),
            "braid": dict(seed=seed())}


def draw_streams(rng, scale):
    """Input and results in chunks, beside some of the usual jobs."""
    usual = draw_jobs(rng, scale)
    return {"Streaming-a": dict(ranges=5, work=int(2000000 * scale)), **{job: usual[job] for job in (ONCE, "Counting-a", "catloss")}}


def draw_fresh_jobs(rng, scale):
    """Five runs in six get a new seed and length, so that no other run can make good the loss of their results."""
    return {**{job: dict(seed=0, scale=int(20 * scale)) for job in FRESH}, ONCE: draw_jobs(rng, scale)[ONCE]}


def draw_special_jobs(rng, scale):
    """The usual jobs, and those that only one audit needs."""
    usual = draw_jobs(rng, scale)
    return {**usual, LONG: dict(seed=rng.randrange(1 << 30), chains=3, holders=2, rounds=3000, large=2000, work=100000),
            "Swelling": dict(seed=rng.randrange(1 << 30), mebibytes=150)}


def draw_collections(rng, scale):
    return {**collecting.draw_jobs(rng, scale), ONCE: draw_jobs(rng, scale)[ONCE]}


def draw_edits(rng, scale):
    return {**reusing.draw_jobs(rng, scale), ONCE: draw_jobs(rng, scale)[ONCE]}


def draw_tight_jobs(rng, scale):
    return {**crowding.draw_jobs(rng, scale), ONCE: draw_jobs(rng, scale)[ONCE]}


def draw_bills(rng, scale):
    return {**packing.draw_jobs(rng, scale), ONCE: draw_jobs(rng, scale)[ONCE]}


WORKLOADS = {"fresh": draw_fresh_jobs, "streams": draw_streams, "usual": draw_jobs, "large": draw_large_jobs, "examples": draw_examples,
             "special": draw_special_jobs, "collections": draw_collections, "edits": draw_edits, "bills": draw_bills,
             "tight": draw_tight_jobs}
# These run to their end on the reference. A cluster is also given their doom, and must fail them having saved nothing else.
DOOMS = {"Serving-memory": ["--set=doom=1"], "Serving-stack": ["--set=doom=2"], ENDLESS: ["--set=doom=3"]}
PUBLISHING = """package probe;
import idem.api.*;
public final class Publishing implements Program {
    interface Job { void run(); }
    static int shared;
    public void wire(Wiring w) {
        Publisher results = w.publisher("*");
        w.create("job", Job.class, () -> results.publish("value", "" + (%s))).run();
    }
}
"""
UNDETERMINED = ("Math.random()", "System.nanoTime()", "shared++", "new java.util.Random().nextInt()", "Thread.currentThread().getName()",
                'System.getenv("HOME")', "java.time.Instant.now()", "java.util.UUID.randomUUID()", 'new java.io.File("/").list().length',
                "Runtime.getRuntime().availableProcessors()", "new Throwable().getStackTrace().length")


class Clients:
    def __init__(self, lab, seed, scale, only, workload):
        self.lab, self.seed, self.stop, self.threads, self.jobs = lab, seed, threading.Event(), [], {}
        self.places, self.cancelling, self.submitting = lambda: [], 0.12, True
        self.scale, self.variants = scale, {}
        self.jar = self.build(f"{lab.dir}/probe.jar", *glob.glob(f"{HERE}/programs/*.java"))
        for job, settings in WORKLOADS[workload](random.Random(seed), scale).items():
            if job != ONCE and not re.search(only, job):
                continue
            if isinstance(settings, str):
                sh(lab.idem, "generate", settings, seed, folder := lab.fresh("input"))
                self.jobs[job] = ["--input", folder]
            else:
                self.jobs[job] = [f"--set={key}={value}" for key, value in settings.items()]
            if job in collecting.PARTS:
                collecting.write_claims(folder := lab.fresh("input"), seed, settings["rows"], collecting.PARTS[job])
                self.jobs[job].append(f"--input={folder}")
        if "Streaming-a" in self.jobs:
            self.prepare_streams()
        if "Billing-a" in self.jobs:
            self.add_sequel("Billing", "--set=seed=1", "--set=desks=3", "--set=bills=300", "--set=work=1500000")
        with concurrent.futures.ThreadPoolExecutor(3) as pool:
            for answer in pool.map(lambda job: lab.ask("reference", *self.program(job), out=True, job=job), self.jobs):
                if answer["rc"] != 3 if answer["job"] == "Racing" else "receipt" not in answer["json"]:
                    raise RuntimeError(f"the reference gave no answer for {answer['job']}: {answer['err']}")

    def prepare_streams(self):
        """Gives `Streaming-a` a file of four chunks, and a sequel."""
        os.makedirs(folder := self.lab.fresh("input"))
        with open(f"{folder}/noise.bin", "wb") as file:
            file.write(random.Random(self.seed).randbytes(30_000_001))
        self.jobs["Streaming-a"].append(f"--input={folder}")
        self.add_sequel("Streaming", "--set=ranges=1", "--set=work=500000")

    def add_sequel(self, program, *settings):
        """Adds a job whose input is the reference's results of a program's first job."""
        sh(self.lab.idem, "reference", *self.program(f"{program}-a"), "--out", results := self.lab.fresh("input"))
        self.jobs[f"{program}-next"] = [*settings, f"--input={results}"]

    def build(self, jar, *sources):
        classes, api = self.lab.fresh("classes"), glob.glob(f"{self.lab.app}/cli/target/lib/idem-api-*.jar")[0]
        sh(f"{self.lab.jdk}/bin/javac", "-cp", api, "-d", classes, *sources)
        sh(f"{self.lab.jdk}/bin/jar", "cf", jar, "-C", classes, ".")
        return jar

    def submit_expression(self, expression, name):
        """Submits a program that publishes the value of an expression."""
        os.makedirs(folder := self.lab.fresh("source"))
        with open(f"{folder}/Publishing.java", "w") as source:
            source.write(PUBLISHING % expression)
        jar = self.build(self.lab.fresh(name + "~") + ".jar", source.name)
        return self.lab.ask("submit", jar, "--detach", job=name, calm=True, expression=expression)

    def program(self, job):
        """Each submission of a jar has a name of its own, so that status shows which runs it made."""
        if job.islower():
            return [job, *self.jobs[job]]
        jar = self.lab.fresh(job + "~") + ".jar"
        os.link(self.jar, jar)
        return [jar, "--program", job.split("-")[0], *(self.variants.get(job) or self.jobs[job])]

    def vary(self, rng, job):
        """Returns a new job of the same program, once the reference has run it."""
        seed = rng.randrange(1 << 30)
        variant = f"{job}-{seed}"
        self.variants[variant] = [f"--set=seed={seed}", f"--set=scale={rng.randint(1, int(40 * self.scale))}"]
        answer = self.lab.ask("reference", *self.program(variant), out=True, job=variant)
        if "receipt" not in answer["json"]:
            raise RuntimeError(f"the reference gave no answer for {variant}: {answer['err']}")
        return variant

    def submit(self, job, *options, **how):
        return self.lab.ask("submit", *self.program(job), *DOOMS.get(job, ()), *options, job=job, **how)

    def any_job(self):
        return next(job for job in self.jobs if job != "Racing" and "halts" not in job and job not in (*DOOMS, ONCE))

    def begin(self, submitters, most_running, think):
        """Runs one job without faults, which also makes a cache of classes that halves what each later client costs."""
        lab, plain = self.lab, self.lab.client_jvm
        lab.client_jvm = f"{plain} -XX:ArchiveClassesAtExit={lab.dir}/client.jsa"
        self.first_results = set(self.submit(ONCE, out=True)["files"].values())
        lab.client_jvm = f"{plain} -XX:SharedArchiveFile={lab.dir}/client.jsa"
        self.most_running, self.think = most_running, think
        for i, step in enumerate([self.submitter] * submitters + [self.watcher, self.reader, self.reader]):
            self.threads.append(threading.Thread(target=self.repeat, args=(step, f"{step.__name__}{i}"), daemon=True))
            self.threads[-1].start()

    def repeat(self, step, name):
        rng = random.Random(f"{self.seed} {name}")
        while not self.stop.wait(rng.uniform(0.2, 2 if step == self.submitter else self.think)):
            # A client on a node's machine is on that node's side of every cut.
            step(rng, client=name, at=rng.choice([None, rng.choice(self.places() or [None])]))

    def runs(self, phase=None):
        """Those that are queued count as running."""
        return [run for run in self.lab.status()["json"]["runs"] if phase in (None, run["phase"].replace("queued", "running"))]

    def submitter(self, rng, **how):
        job, way = rng.choice([job for job in self.jobs if job not in (ONCE, ENDLESS, LONG)]), rng.random()
        if len(self.runs("running")) >= self.most_running or not self.submitting:
            return
        fresh = job in FRESH
        if fresh and rng.random() < 5 / 6:
            job = self.vary(rng, job)
            if self.stop.is_set():
                return
        if rng.random() < self.cancelling:
            if run := self.submit(job, "--detach", **how)["json"].get("run"):
                self.stop.wait(rng.uniform(0, rng.choice([0.5, 6])))
                self.lab.ask("cancel", run, **how)
        elif way < 0.55:
            answer = self.submit(job, out=True, limit=900, **how)
            if fresh and "receipt" in answer["json"]:
                self.lab.ask("trace", answer["json"]["identity"], limit=25, dies=True, just_saved=sorted(answer["files"]), **how)
        elif way < 0.6:
            self.submit(job, out=True, limit=900, nap=(rng.uniform(0.5, 4), rng.uniform(2, 40)), **how)
        elif way < 0.75:
            self.submit(job, out=True, limit=rng.uniform(1, 8), dies=True, **how)
        else:
            self.submit(job, "--detach", **how)
            self.stop.wait(rng.uniform(0, 6))

    def watch_closely(self, op):
        """Adds a client that asks about a running run three times a second. It moves to another machine every 30 s."""
        def watch():
            rng = random.Random(f"{self.seed} closely")
            while not self.stop.is_set():
                with contextlib.closing(Session(self.lab, "close", rng.choice([None, rng.choice(self.places())]))) as session:
                    until = self.lab.now() + 30
                    while self.lab.now() < until and not self.stop.wait(0.3):
                        if runs := self.runs("running"):
                            session.ask(op, rng.choice(runs)["identity"], limit=25, dies=True)
        self.threads.append(self.lab.in_background(watch))

    def watcher(self, rng, client, at):
        self.lab.ask("status", client=client, limit=12, dies=True)

    def reader(self, rng, **how):
        runs = (self.runs("running") if rng.random() < 0.6 else []) or self.runs()
        if rng.random() < 0.25 or not runs:
            self.lab.ask("status", limit=25, dies=True, **how)
        elif rng.random() < 0.2:
            self.lab.ask(rng.choice(["status", "trace"]), rng.choice(runs)["identity"], limit=25, dies=True, **how)
        else:
            name = rng.choice(runs)[rng.choice(["run", "identity"])]
            self.lab.ask("results", name, out=rng.random() < 0.5, limit=25, dies=True, **how)
