"""Uses the Python client as the manual shows, and prints what it saw as JSON. operating.py knows what that must be."""
import concurrent.futures, contextlib, hashlib, json, os, pathlib, signal, sys, threading
from collections.abc import Callable
import idem

cluster, command, jar, out = sys.argv[1:]
seen: dict[str, object] = {}


def subprocesses() -> list[int]:
    children = []
    for path in pathlib.Path("/proc").glob("[0-9]*/status"):
        with contextlib.suppress(OSError):
            if f"\nPPid:\t{os.getpid()}\n" in path.read_text():
                children.append(int(path.parent.name))
    return children


def kill_subprocesses() -> None:
    for child in subprocesses():
        os.kill(child, signal.SIGKILL)


def error_of(call: Callable[[], object]) -> str | None:
    try:
        call()
    except (idem.IdemError, KeyboardInterrupt) as error:
        return type(error).__name__
    return None


def serve(client: idem.Client, **settings: int) -> idem.Run:
    """The run has one result for each day."""
    return client.submit(jar, entry="Serving", settings={"tills": 1, **settings}, name="scripted")


def sweep(client: idem.Client, key: str, variants: list[dict[str, str | int]]) -> object:
    try:
        return idem.sweep(client, jar, [{"tills": 1, **each} for each in variants], entry="Serving", name="scripted", key=key, out=f"{out}/{key}")
    except idem.SweepError as error:
        return {"finished": [[variant.settings["days"], len(variant.outcome.files)] for variant in error.finished],
                "failed": [type(cause).__name__ for _, cause in error.failed]}


with idem.Client(cluster, command=command) as client:
    outcome = client.submit("tally", settings={"reports": 3}, name="scripted").wait(out=f"{out}/tally")
    seen["outcome"] = {"receipt": outcome.receipt,
                       "files": {name: hashlib.sha256(path.read_bytes()).hexdigest() for name, path in outcome.files.items()}}
    with concurrent.futures.ThreadPoolExecutor(3) as pool:
        seen["threads' results"] = list(pool.map(lambda days: len(serve(client, days=days).wait(out=f"{out}/{days}").files), [1, 2, 3]))

    variants: list[dict[str, str | int]] = [{"days": 3}, {"days": "x"}, {"days": 1}, {"days": 2, "depth": 100_000_000}, {"days": 2}]
    seen["a sweep"] = sweep(client, "first", variants)
    before = len(client.runs(name="scripted"))
    sweep(client, "first", [{"days": 4}, *variants])
    seen["runs that a longer sweep added"] = len(client.runs(name="scripted")) - before
    seen["three refusals"] = error_of(lambda: sweep(client, "second", [{"days": "x"}, {"days": "y"}, {"days": "z"}, {"days": 1}]))
    seen["runs after three refusals"] = sum(run.key.startswith("second") for run in client.runs())

    endless = serve(client, days=2, doom=3)
    seen["errors"] = [error_of(lambda: client.submit("missing.jar")), error_of(lambda: client.submit("racy")),
                      error_of(client.submit(jar, entry="Rules", settings={"breach": 1}, name="scripted").wait),
                      error_of(lambda: endless.wait(timeout=1))]
    threading.Timer(3, kill_subprocesses).start()
    seen["a wait whose subprocess is killed"] = error_of(lambda: endless.wait(timeout=60))

with idem.Client(cluster, command=command) as client:
    endless = client.run(endless.identity)
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    signal.alarm(3)
    seen["an interrupted wait"] = error_of(lambda: endless.wait(timeout=60))
    seen["subprocesses after an interrupt"] = len(subprocesses())
    seen["the run after all that"] = endless.status().phase
    endless.cancel()
    seen["a wait for a cancelled run"] = error_of(endless.wait)
    client.runs()
seen["subprocesses after close"] = len(subprocesses())
print(json.dumps(seen))
