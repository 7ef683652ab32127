"""A scenario for input that nodes read from S3, which `Scenarios` mixes in. It needs `minio` and `curl`."""
import os, pathlib, random, shutil, signal, subprocess, time
from typing import Any
from lab import sh

KEY, SECRET, SERVER = "audit-key", "audit-secret", "10.77.0.1:9000"  # An address of the audit's own network.
ENVIRONMENT = dict(AWS_EC2_METADATA_DISABLED="true", AWS_ENDPOINT_URL=f"http://{SERVER}", AWS_ACCESS_KEY_ID=KEY,
                   AWS_SECRET_ACCESS_KEY=SECRET, IDEM_INPUT_PLACES="s3://risk")


def upload(key: str, *files: pathlib.Path) -> None:
    sh("curl", "-sSf", "--noproxy", "*", "--retry", 20, "--retry-all-errors", "--retry-delay", 1, "--aws-sigv4", "aws:amz:us-east-1:s3",
       "--user", f"{KEY}:{SECRET}", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD",
       *(word for file in files for word in ("-T", file, f"http://{SERVER}/risk/{key}/{file.name}")))


class Buckets:
    def bucket_input(self: Any, minutes: float) -> None:
        """Only nodes have the bucket's keys. An object changes between runs, while nodes, links and the bucket's server fail."""
        os.makedirs(f"{self.lab.dir}/minio/risk")
        self.minio = subprocess.Popen(
            ["minio", "server", "--quiet", "--address", SERVER, "--certs-dir", f"{self.lab.dir}/certs", f"{self.lab.dir}/minio"],
            stdout=subprocess.DEVNULL, env=dict(PATH=os.environ["PATH"], HOME=self.lab.dir, MINIO_ROOT_USER=KEY,
                                                MINIO_ROOT_PASSWORD=SECRET, MINIO_BROWSER="off", MINIO_UPDATE="off"))
        rng, folder = random.Random(self.seed), pathlib.Path(self.lab.fresh("input"))
        folder.mkdir()
        for number in range(12):
            (folder / f"desk-{number}.bin").write_bytes(rng.randbytes(rng.choice([0, 100, 5000, 300_000, 9_000_000])))
        for place in "claims", "claims-old":
            upload(place, *folder.iterdir())
        self.keep_to_places(self.job_on(folder))

        def change_and_run() -> None:
            words: list[str] = []
            while not self.over.is_set():
                changed = rng.choice(sorted(folder.iterdir()))
                changed.write_bytes(rng.randbytes(changed.stat().st_size))
                upload("claims", changed)
                job = self.job_on(folder)
                for _ in range(2):  # The leader may remember the first wiring.
                    if (answer := self.submit_from("claims", job, *words, client="ann"))["rc"] == 0:
                        words = [f"--reuse={answer['json']['identity']}"] * rng.randrange(2)

        changing = self.lab.in_background(change_and_run)
        self.pace = 0.4
        self.at_random(minutes, ["kill_an_owner", "disk", "pause_bucket"] * 2 + ["kill", "copy", "pause", "partition"], 1, 10)
        changing.join()

    def pause_bucket(self: Any, rng: random.Random) -> None:
        self.say("pause_bucket")
        self.minio.send_signal(signal.SIGSTOP)
        time.sleep(rng.uniform(1, 10))
        self.minio.send_signal(signal.SIGCONT)

    def job_on(self: Any, folder: pathlib.Path) -> str:
        """Returns a new job, once the reference has run it on a copy of the folder."""
        copy = shutil.copytree(folder, self.lab.fresh("input"))
        job = f"Billing-{os.path.basename(copy)}"
        self.clients.variants[job] = ["--set=desks=4", "--set=bills=100", "--set=work=3000000", f"--input={copy}"]
        self.lab.ask("reference", *self.clients.program(job), out=True, job=job)
        shutil.rmtree(copy)
        return job

    def submit_from(self: Any, place: str, job: str, *words: str, **how: Any) -> dict[str, Any]:
        return dict(self.lab.ask("submit", *self.clients.program(job)[:-1], f"--input=s3://risk/{place}", *words, out=True, job=job, **how))

    def keep_to_places(self: Any, job: str) -> None:
        """The owner runs it on each place first, so nodes have hashed, cached and wired what the others may not read."""
        self.issue("ann", "submitter", "--input-places", "s3://risk/claims")
        self.issue("bob", "submitter")
        for place in "claims", "claims-old":
            self.submit_from(place, job, must="D133", why="the owner may name any place")
        self.submit_from("claims", job, client="ann", must="D133", why="her certificate listed the place")
        for client, place in ("ann", "claims-old"), ("ann", ""), ("ann", "claims/../claims-old"), ("bob", "claims"):
            answer = self.submit_from(place, job, client=client, staged=True)
            self.observe("D133", f"whether {client} could run it on '{place}'", answer["rc"] == 0 or " is run " in answer["err"], False)
