"""Judges a record against the promises in PROMISES.md. It sees nothing but the record."""
import collections, copy, functools, re
import access, ailing, archiving, check_keeping, check_queue, collecting, dealing, deleting, expecting, fencing, leftovers, recomputing
import records, renting, stalling, upgrading

Sight = collections.namedtuple("Sight", "event number identity name phase count saved listed error")
STATE_GONE = r"every copy of the (program|state that the wiring made from its input) is lost \(.*?\)"
INPUTS_GONE = "warning: the hashes of the run's input were not found, so the manifest lacks them"
HARM_TO_CHECKPOINTS = "lost_checkpoints|lost_state|.*_disk|power_cut|damaged_file|lost_machine|restore|lost_majority|drain|remove"
HARM_TO_CHECKPOINTS += "|lost_workers|lost_zone|preemption"
SPREADS_WITHIN_SECONDS = 5


def accepted_as(submission):
    accepted = re.search(r" is run (\d+)", submission["err"])
    return accepted and int(accepted[1])


def phase_of(run):
    """A run that is queued has not stopped, which is all that the promises ask of a phase."""
    return "running" if run["phase"] == "queued" else run["phase"]


def sights(event):
    """Yields what one answer says of each run. `saved` maps names to hashes, and `listed` is their order, if it is known."""
    op, answer = event["op"], event.get("json", {})
    blank = Sight(event, None, None, None, None, None, {}, None, "")
    for run in answer.get("runs", []) if op in ("status", "runs") else [answer] if op == "cancel" and "phase" in answer else []:
        yield Sight(event, run["run"], run["identity"], run["program"], phase_of(run), run["results"], {}, None, run["error"])
    if op == "results" and "results" in answer and not event.get("offline"):
        saved = {r["name"]: r["sha256"] for r in answer["results"]}
        yield Sight(event, answer["run"], answer["identity"], None, phase_of(answer), len(saved), saved, list(saved), "")
    if op in ("submit", "wait") and (number := answer.get("run") or accepted_as(event)):
        phase = "finished" if "receipt" in answer else "cancelled" if "was cancelled" in event["err"] else None
        yield blank._replace(number=number, identity=answer.get("identity"), name=event["args"][0] if op == "submit" else None,
                             phase=phase, count=answer.get("results"), saved=event.get("files", {}))


def live_in(status):
    return [node for node in status["json"]["nodes"] if node["standing"] == "live"]


def progress_against_checkpoints(statuses, identity):
    """Yields each answer that saw all of a run, its count of served requests, and a count that a checkpoint is known to hold.

    The first commit after an answer may have begun before it, but the second did not.
    """
    views = [(e, run) for e in statuses for run in e["json"]["runs"] if run["identity"] == identity and "served" in run]
    whole = [(e, run) for e, run in views if run["shards_seen"] == run["shards"]]
    safe = []
    for e, run in whole:
        newest = max(r["checkpoint_epoch"] for other, r in views if other["t0"] <= e["t1"])
        later = [(other["t1"], r["checkpoint_epoch"]) for other, r in views if r["checkpoint_epoch"] > newest]
        first = min((epoch for _, epoch in later), default=None)
        safe += [(t1, run["served"]) for t1, epoch in later if epoch > first][:1]
    for e, run in whole:
        if held := max((served for t1, served in safe if t1 < e["t0"]), default=0):
            yield e, run["served"], held


def progress_across(fault, statuses, identity):
    """Returns the count of requests from before the last commit ahead of a fault, and an estimate from the first answer after it.

    A crowded machine seldom shows every shard in time, so a quarter of them stands for all. It is None if nothing is known.
    """
    views = [(e, run) for e in statuses for run in e["json"]["runs"] if run["identity"] == identity and "served" in run]
    before = [run for e, run in views if e["t1"] < fault["t0"]]
    after = next((run for e, run in views if e["t0"] > fault["t1"] and 4 * run["shards_seen"] >= run["shards"]), None)
    last = max((run["checkpoint_epoch"] for run in before), default=0)
    held = min((run["requests"] for run in before if run["checkpoint_epoch"] == max(
        (other["checkpoint_epoch"] for other in before if other["checkpoint_epoch"] < last), default=None)), default=0)
    return (held, after["served"] * after["shards"] // after["shards_seen"]) if held and after else None


def told(event):
    where = "" if event.get("at") is None else f" beside node {event['at']}"
    return f"`{' '.join([event['op'], *event.get('args', [])[:1]])}`{where} at {event['t0']:.1f}-{event['t1']:.1f} s"


def check(events):
    """Returns the broken promises, as pairs of a promise's number and a sentence; some counts; and how often each was tested."""
    broken, tested = [], collections.Counter()
    def need(holds, promise, why):
        tested[promise] += 1
        if not holds:
            broken.append((promise, why))

    for part in (access, ailing, archiving, check_keeping, check_queue, collecting, dealing, deleting, expecting, fencing, leftovers,
                 recomputing, renting, stalling, upgrading):
        for holds, promise, why in part.judge(events):
            need(holds, promise, why)
    # Those have judged the commands that must fail, and the runs of an earlier build.
    imported = {e["json"]["identity"] for e in events if e.get("earlier")}
    judged = deleting.deleted_runs(events) | recomputing.twins_and_audited_runs(events) | expecting.scripted_runs(events)
    events = [e for e in records.without_runs(events, judged) if not e.get("staged")]
    of = functools.cache(lambda *ops: [e for e in events if e["op"] in ops])
    references = {e["job"]: e for e in of("reference")}
    job_of = lambda name: name.split("~")[0]
    halts = lambda name: name and references.get(job_of(name), {}).get("rc") == 1
    doom = lambda name: name and re.fullmatch("Serving-(memory|stack|endless)", job_of(name))
    # Each frame of the endless recursion starts a task. Compiled frames are so small that those can fill this heap first.
    recursion_fills_heap = any(e["scenario"] == "neighbours" and e["jit"] and e["heap"] == "500m" for e in of("options"))
    # From the loss of the control group until the recovery that has every disk, answers may lack what was saved.
    forgetful = lambda e: any(a["t0"] < e["t1"] and e["t0"] < a["t1"] for a in of("amnesia"))
    every = [sight for event in events for sight in sights(event) if sight.identity not in imported]
    every = [s._replace(name=None) if s.name == "unknown" and of("new_group") else s for s in every]

    # Numbers, identities and submissions go together one to one.
    for one, other, promise in ("number", "identity", "D3"), ("identity", "number", "D3"), ("number", "name", "D3"), \
                               ("name", "number", "D2"):
        meanings = collections.defaultdict(set)
        for sight in every:
            if getattr(sight, one) and getattr(sight, other) and (one != "name" or "~" in sight.name):
                meanings[getattr(sight, one)].add(getattr(sight, other))
        for key, values in meanings.items():
            need(len(values) == 1, promise, f"the {one} {key} has meant {sorted(values)}")
    submitted = collections.Counter(e["args"][0] for e in of("submit"))
    for name, count in collections.Counter(name for name, _ in {(s.name, s.number) for s in every if s.name}).items():
        need(count <= submitted[name], "D2", f"{submitted[name]} submissions of {name} made {count} runs")

    # A sight that has only a number belongs to the identity that was seen with that number and name.
    identities = {(s.number, s.name): s.identity for s in every if s.identity and s.name}
    runs = collections.defaultdict(list)
    for sight in every:
        runs[sight.identity or identities.get((sight.number, sight.name), (sight.number, sight.name))].append(sight)

    saved_in_all = 0
    for identity, seen in runs.items():
        run, name = f"run {seen[0].number}", next((s.name for s in seen if s.name), None)
        reference = references.get(job_of(name or ""))
        if name and job_of(name) == "Racing":
            need(False, "P4", f"{run} is of a program that must be refused")
        saved_in_all += len({result for s in seen for result in s.saved})
        # A new group may lack what it takes to start a run again, may not know how others ended, and orders results as it finds them.
        renewal = next((g for g in of("new_group") if any(s.event["t0"] < g["t1"] for s in seen)), None)
        renewed = lambda s: renewal and s.event["t1"] > renewal["t0"]
        # After so long, any voter that survives knows of the run, and one of them has its program and input.
        must_go_on = any(f["kind"] == "lost_majority" and s.event["t1"] + SPREADS_WITHIN_SECONDS < f["t0"] for f in of("fault") for s in seen)
        if halts(name):  # Such a run may be called failed, as long as it has every result.
            seen = [s._replace(phase="finished") if s.phase == "failed" and not renewed(s) else s for s in seen]
        for s in seen:
            if reference:
                wrong = [n for n, sha in [*s.saved.items(), *s.event.get("files", {}).items()]
                         if reference["files"].get(n) != sha]
                need(not wrong, "D32" if s.event["rc"] == "killed" else "P1",
                     f"{run} ({name}): {told(s.event)} has {wrong[:3]} unlike the reference")
                if s.event.get("inputs") is not None and s.event["rc"] != "killed" and INPUTS_GONE not in s.event["err"]:
                    need(s.event["inputs"] == reference.get("inputs"), "D13", f"{run}: the manifest of {told(s.event)} has other inputs")
                if doom(name):
                    need(s.phase != "finished", "D24", f"{run} ({name}) finished in spite of its doom")
                elif s.phase == "finished" and not forgetful(s.event):
                    need(s.count == len(reference["files"]), "P1", f"{run} finished with {s.count} results: {told(s.event)}")
                    need(s.event.get("manifest") in (None, reference["manifest"]), "D13", f"{run}: {told(s.event)}")
                    if ending := s.event["json"].get("ending"):
                        shown = [line for line in ending["troubles"] if not re.match(r"[\d,]+ more ", line)]  # It only counts the rest.
                        report = [line for line in reference["json"]["report"] if shown == ending["troubles"] or line in shown]
                        need(shown == report, "D14", f"{told(s.event)} has another report than the reference")
                        for key, promise in ("receipt", "P1"), ("requests", "P3"), ("threw", "D14"), ("traces", "D47"):
                            need(ending.get(key) == reference["json"].get(key), promise, f"{told(s.event)} has another {key} than the reference")
                    elif s.event["op"] == "status" and s.event["args"] and s.event.get("calm"):
                        need(renewed(s), "D14", f"{run} has finished, and {told(s.event)} does not say how")
            error = next((x.error for x in seen if x.error), "")
            if doom(name) and doom(name)[1] == "endless":
                gone = any(e["kind"] == "lost_state" and min(x.event["t0"] for x in seen) < e["t0"] < s.event["t1"] for e in of("fault"))
                need(s.phase != "failed" or (gone and re.search(STATE_GONE, error)), "P5", f"{run} ({name}) failed: {error}")
            elif doom(name) and s.error and not renewed(s):
                causes = [doom(name)[1], *["memory"] * recursion_fills_heap]
                need(s.phase != "failed" or any(cause in s.error for cause in causes), "D24", f"{run} ({name}) failed otherwise: {error}")
            elif not doom(name) and not renewed(s):
                promise = "P3" if "OUT OF TURN" in error else "D24" if re.search("out of (memory|stack)", error) else "U1"
                need(s.phase != "failed", promise, f"{run} ({name}) failed: {error}")
            elif not doom(name) and not halts(name) and must_go_on:
                need(s.phase != "failed", "D128", f"{run} ({name}) failed in a recovery: {error}")
            need(s.phase != "cancelled" or any(e["args"] == [str(s.number)] and e["t0"] < s.event["t1"] for e in of("cancel")),
                 "D4", f"{run} was cancelled, and nobody had asked")
        listings = [s for s in seen if s.listed is not None and not renewed(s)]
        longest = max((s.listed for s in listings), key=len, default=[])
        for s in listings:
            need(s.listed == longest[:len(s.listed)], "D1", f"{run}: {told(s.event)} has another order")
        # Each answer is held against all that had returned before it was asked.
        earlier, known, count, end = sorted(seen, key=lambda s: -s.event["t1"]), {}, 0, None
        for s in sorted(seen, key=lambda s: s.event["t0"]):
            while earlier and earlier[-1].event["t1"] < s.event["t0"]:
                old = earlier.pop()
                if renewed(old) and forgetful(old.event):
                    continue
                known.update(old.saved)
                count = max(count, old.count or 0, len(known))
                end = end or (old if old.phase not in (None, "running") and old.count is not None else None)
            if forgetful(s.event):
                continue
            lost = [n for n, sha in known.items() if s.saved.get(n) != sha] if s.listed is not None else []
            need(not lost, "D17" if renewed(s) else "P2", f"{run}: {told(s.event)} lacks {len(lost)} saved results, such as {lost[:1]}")
            need(s.count is None or s.count >= count, "D17" if renewed(s) else "P2",
                 f"{run}: {told(s.event)} has {s.count} results after {count}")
            if end and renewed(s):
                need(s.phase != "running", "D4", f"{run} was {end.phase}, and runs again after a recovery: {told(s.event)}")
            if end and s.phase and (not renewed(s) or renewed(end)):
                need((s.phase, s.count) == (end.phase, end.count), "D4",
                     f"{run} was {end.phase} with {end.count} results, and then {s.phase} with {s.count}: {told(s.event)}")
        for e in of("status"):
            if e["rc"] == 0 and not e["args"] and not forgetful(e):
                listed = any(r["identity"] == identity or (r["run"], r["program"]) == identity for r in e["json"]["runs"])
                before = [] if listed else [s.count or len(s.saved) for s in seen if s.event["t1"] < e["t0"]]
                need(not before or renewal, "U3", f"{run} ({name}) was accepted, and is not in {told(e)}")
                need(not any(before), "D17" if renewal else "P2",
                     f"{run} ({name}) had saved {max(before, default=0)} results, and is not in {told(e)}")
        for e in of("results"):
            if e.get("offline") and e["args"][0] == identity:
                lost = [n for s in seen for n, sha in s.saved.items() if e["files"].get(n) != sha]
                need(not lost, "D16", f"{run}: the data folders lack {lost[:3]}")

    def state_was_destroyed(e):
        """Says if a command asked about the one run whose blobs a scenario had deleted from every disk."""
        number = e["json"].get("run")
        return any(f["kind"] == "lost_state" and f["t0"] < e["t1"] and s["job"] == "Serving-endless" and s["t1"] < f["t0"]
                   and s["json"].get("run") == number for f in of("fault") for s in of("submit"))

    # Each command's exit code and words.
    for e in of("submit", "wait", "runs", "status", "results", "cancel", "trace", "cluster drain", "cluster remove", "cluster recover"):
        rc, answer, reference = e["rc"], e["json"], references.get(e.get("job"))
        said = f"{told(e)} gave {rc}: {e['err'].strip()[-250:]}"
        if e.get("job") == "Racing":
            need(rc in ((3,) if e.get("calm") else (1, 3, "killed")) and " is run " not in e["err"], "P4", said)
            continue
        if e["client"].startswith("stranger"):
            need(rc != 0 and not answer.get("nodes"), "D22", "without the key, " + said)
            continue
        need(rc in (0, 1) or (rc == 2 and forgetful(e)) or (rc == "killed" and e.get("dies")) or (rc == 2 and e["op"].startswith("cluster")), "D11", said)
        need(not re.search(r"IDEM_DEBUG|\n\tat |Exception in thread", e["err"]), "D11", said)
        need(not e.get("must") or rc == 0, e.get("must", "D11"), f"while {e.get('why')}, {said}")
        need(rc != 0 or (answer and not answer.get("exit_code")), "D11", said)
        if not any(e["t1"] > g["t0"] for g in of("new_group")):
            need("forgotten" not in e["err"] and not answer.get("forgotten_runs"), "U3", said)
        words = re.sub(STATE_GONE, "", e["err"]).replace(INPUTS_GONE, "") if state_was_destroyed(e) else e["err"]
        need(forgetful(e) or not re.search("no intact copy|is lost|is gone|not found", words), "P2", said)
        need("not deterministic" not in e["err"], "P1", said)
        if e["op"] == "submit" and rc == 1 and not accepted_as(e) and "~" in e["args"][0] and "key" not in e:
            made = {s.identity for s in every if s.name == e["args"][0] and s.identity}
            need(all(identity in e["err"] + str(answer) for identity in made), "D11", "its run was made, and not named, but " + said)
        if e["op"] in ("submit", "wait") and "receipt" in answer and not doom(e["job"]):
            need("OUT OF TURN" not in str(answer["report"]), "P3", said)
            for key, promise in ("receipt", "P1"), ("requests_by_method", "P3"), ("report", "D14"), ("succeeded", "D14"), ("traces", "D47"):
                need(answer.get(key) == reference["json"].get(key), promise, f"{told(e)} has another {key} than the reference")
            need(rc in (reference["rc"], "killed") and e["files"] == reference["files"], "D11", said)
        elif e["op"] in ("submit", "wait"):
            need(rc != 0 or "--detach" in e["args"], "D11", said)
        if e["op"] == "results" and "results" in answer:
            need(len({r["name"] for r in answer["results"]}) == len(answer["results"]), "P3", "it lists a result twice: " + said)
            states = {"saved", "unconfirmed"} if any(e["t1"] > g["t0"] for g in of("new_group")) else {"saved"}
            need(all(r["state"] in states for r in answer["results"]) or e.get("offline") or forgetful(e), "P2", said)
            need(rc != 0 or "files" not in e or set(e["files"]) == {r["name"] for r in answer["results"]}, "D11", said)
        need(e["op"] != "cancel" or rc != 0 or answer.get("phase") not in ("running", "queued"), "D4", said)
        if e.get("calm") and e["op"] == "results":  # It may exit with 1 for a run that did not succeed.
            need("results" in answer and set(e["files"]) == {r["name"] for r in answer["results"]}, "P2", "in the calm, " + said)
        elif e.get("calm") and e["op"] == "trace":
            need(set(answer["traced"]) >= set(e["expected"][:512]) or len(e["expected"]) > 512, "D28", "it lacks results: " + said)
        elif e.get("calm"):
            need(rc == (reference["rc"] if reference else 0), "U1", "in the calm, " + said)
    for e in of("verify"):
        need(e["rc"] == e["altered"], "D31" if e.get("stopped") else "D13",
             f"{told(e)} gave {e['rc']} for {'altered' if e['altered'] else 'sound'} results")
    for e in of("replays"):
        first, second = e["outputs"]
        need(first and first == second, "D28", f"two replays of one schedule gave {e['outputs']}")
    for e in of("uncertified"):
        need(not e["admitted"], "D22", f"node {e['node']} did not turn away a peer that has no certificate")
    for e in of("dashboard"):
        need(e["served"], "D22", "the dashboard gave no answer on loopback")
        for probe, code in e["probes"].items():
            need(code is None or code >= 400, "D22", f"the dashboard answered {probe} with {code}")
    for e in (e for e in of("fault") if e["kind"] == "twin"):
        for s in of("status"):
            live = {n["address"] for n in s["json"].get("nodes", []) if n["standing"] == "live"}
            need(not live >= set(e["addresses"]), "D21", f"a folder and its copy are both live in {told(s)}")
    for e in of("unfenced"):
        need(e["rc"] == 1 and e["refused"], "D17", f"a recovery without a fence was not refused ({e['rc']}) at {e['t1']:.0f} s")
    for e in of("recovered"):
        need(e["done"], "D17", f"three tries of `cluster recover` had failed by {e['t1']:.0f} s")

    # What must happen in time.
    listings_of_runs = [e for e in of("status") if e["rc"] == 0 and not e["args"]]
    if not any(re.fullmatch(HARM_TO_CHECKPOINTS, e["kind"]) for e in of("fault")):
        for identity, name in {(s.identity, s.name) for s in every if s.identity and s.name in ("catloss", "tally")}:
            for e, served, held in progress_against_checkpoints(listings_of_runs, identity):
                need(served >= held, "U6" if name == "tally" else "D8",
                     f"a checkpoint of {name} held {held} served requests, and {told(e)} has {served}")
            for fault in (f for f in of("fault") if f["kind"] == "kill_all" and of("options")[0].get("workload") == "large"):
                if name == "catloss":
                    across = progress_across(fault, listings_of_runs, identity)
                    need(across and across[1] >= 0.8 * across[0], "D8", f"catloss's requests before and after all nodes stopped: {across}")
    for e in of("exit"):
        need(False, "U1", f"node {e['node']} exited by itself with {e['rc']} at {e['t0']:.1f} s: {e['log'].strip()[-200:]}")
    if of("options")[0]["scenario"] == "neighbours":  # A node that restarts itself keeps its process, so no exit shows that.
        up_since = {}
        for e, node in ((s, n) for s in listings_of_runs for n in s["json"]["nodes"] if "uptime_seconds" in n):
            since = up_since.setdefault(node["address"], e["t1"] - node["uptime_seconds"])
            need(e["t0"] - node["uptime_seconds"] <= since + 1, "D24", f"{node['address']} has restarted beside a greedy run: {told(e)}")
    for e in of("removed"):
        for s in (s for s in of("status") if s["t0"] > e["t1"]):
            need(not any(n["address"] == e["address"] and n["standing"] == "live" for n in s["json"].get("nodes", [])),
                 "D10", f"{e['address']} was removed, and is live in {told(s)}")
    for e in of("alone"):
        need(any(d["t0"] < e["t0"] for d in of("disk")), "P2", f"only node {e['node']} has {len(e['sha256'])} saved results")
    for e in of("must_progress"):
        within = [s["json"]["runs"] for s in listings_of_runs if e["t0"] + 10 < s["t0"] and s["t1"] < e["t1"]]
        need(within, e["promise"], f"no status was answered from {e['t0'] + 10:.0f} to {e['t1']:.0f} s, while {e['why']}")
        for before, after in zip(within[0], within[-1]) if len(within) > 10 else ():
            waits_its_turn = after["phase"] == "queued" and any(run["phase"] == "running" for run in within[-1])
            need(phase_of(after) != "running" or waits_its_turn or after["results"] > before["results"], e["promise"],
                 f"run {after['run']} ({after['name']}) saved nothing from {e['t0'] + 10:.0f} to {e['t1']:.0f} s, while {e['why']}")
    for e in of("drained"):
        need(not e["short"], "D10", f"nodes {e['nodes']} were drained, and {len(e['short'])} of their results lack copies that stay")
    for e in of("kill"):
        back = min((s["t0"] for s in of("start") if s["node"] == e["node"] and s["t0"] >= e["t0"]), default=float("inf"))
        during = [s for s in listings_of_runs if e["t1"] < s["t0"] and s["t1"] < back]
        for s in (s for s in during if s["t0"] > during[0]["t1"] + 20):  # By then a leader has had 20 s to notice.
            need(not any(n["address"] == f"10.77.{e['node']}.2:7700" for n in live_in(s)), "D27",
                 f"node {e['node']} was killed at {e['t1']:.1f} s, and is live in {told(s)}")
    for e in (e for e in of("calm_ends") if e["whole"]):
        *_, whole = (s for s in listings_of_runs if s["t1"] <= e["t1"])
        for s in (s for s in listings_of_runs if s["t0"] >= e["t1"]):
            need({n["address"] for n in live_in(s)} >= {n["address"] for n in live_in(whole)}, "D27",
                 f"in the calm, a healthy node is not live in {told(s)}")
    for e in of("healed"):
        need(e["whole"], "D5", f"the cluster was not seen whole in the 90 s before {e['t1']:.0f} s")
    for e in of("rejoined"):
        need(e["whole"], "D5", f"a restarted node had not rejoined after 100 s, while {e['why']}")
    for e in of("calm_ends"):
        need(e["answers"], "U1", f"the cluster gave no answer in {e['t1'] - e['t0']:.0f} s of calm")
        need(not e["answers"] or e["whole"], "D5", f"a node is not live, or a replica is empty, after {e['t1'] - e['t0']:.0f} s of calm")
        need(not e["stuck"], "U1", f"runs {e['stuck']} have not ended after {e['t1'] - e['t0']:.0f} s of calm, and save nothing")
    for e in of("copies"):
        need(not e["short"], "D9", f"{len(e['short'])} results are on fewer than {e['wanted']} machines, or on too few voters, such as {e['short'][:1]}")
    need(of("fault"), records.UNTOLD, "no fault struck")

    phases = collections.Counter(max(seen, key=lambda s: (s.phase is not None, s.event["t0"])).phase for seen in runs.values())
    def finds_a_run_spread(fault):
        nodes = next((s["json"]["nodes"] for s in reversed(listings_of_runs) if s["t1"] < fault["t0"]), [])
        return sum(n.get("shards", 0) > 0 for n in nodes) > 1
    counts = dict(runs=len(runs), finished=phases["finished"], cancelled=phases["cancelled"], failed=phases["failed"],
                  results=saved_in_all, commands=sum("client" in e for e in events), faults=len(of("fault")),
                  faults_on_spread_runs=sum(map(finds_a_run_spread, of("fault"))),
                  recoveries=sum(r["recoveries"] for e in listings_of_runs[-1:] for r in e["json"]["runs"]))
    return list(dict.fromkeys(broken)), counts, tested


def plant_mistakes(events):
    """Spoils a good record in several ways. Yields each way, the promise that must then break, and whether it did."""
    scripted = expecting.scripted_runs(events)
    def last(record, op, test=lambda e: True):
        return next(e for e in reversed(record) if e["op"] == op and e["rc"] == 0 and not e.get("offline") and not e.get("staged")
                    and e["json"].get("identity") not in scripted and test(e))
    fetch = lambda r: last(r, "results", lambda e: e["json"]["phase"] == "finished" and len(e.get("files", [])) > 1)
    follow = lambda r: last(r, "submit", lambda e: "receipt" in e["json"])
    old_run = lambda r: last(r, "status")["json"]["runs"][sum("earlier" in e for e in events)]
    ways = [
        ("a wrong byte in a fetched file", "P1", lambda r: fetch(r)["files"].update({min(fetch(r)["files"]): "0" * 64})),
        ("a wrong receipt", "P1", lambda r: follow(r)["json"].update(receipt="0")),
        ("a result that vanishes", "P2", lambda r: r.append({**copy.deepcopy(fetch(r)), "t0": 1e6, "t1": 1e6})
         or r[-1]["json"]["results"].pop()),
        ("a request served twice", "P3", lambda r: follow(r)["json"]["requests_by_method"].update(x=1)),
        ("a result that is listed twice", "P3", lambda r: fetch(r)["json"]["results"].append(fetch(r)["json"]["results"][-1])),
        ("a finished run that lacks a result", "P1", lambda r: old_run(r).update(results=1)),
        ("a result that is said to be gone", "P2", lambda r: fetch(r).update(err="the result is gone")),
        ("a run that can't be read in the calm", "P2", lambda r: fetch(r).update(rc=1, json={}, files={}, calm=True)),
        ("a cluster that is silent in the calm", "U1", lambda r: next(e for e in r if e["op"] == "calm_ends").update(answers=False)),
        ("a racy program that is accepted", "P4", lambda r: follow(r).update(job="Racing")),
        ("a listing in another order", "D1", lambda r: r.append(copy.deepcopy(fetch(r))) or r[-1]["json"]["results"].reverse()),
        ("one submission with two runs", "D2", lambda r: last(r, "status")["json"]["runs"].append(
            {**old_run(r), "run": 10**6, "identity": "x"})),
        ("a number that changes its meaning", "D3", lambda r: old_run(r).update(identity="x")),
        ("a stopped run that runs again", "D4", lambda r: old_run(r).update(phase="running")),
        ("a run that vanishes", "U3", lambda r: last(r, "status")["json"]["runs"].remove(old_run(r))),
        ("exit code 0 with a file missing", "D11", lambda r: fetch(r)["files"].popitem()),
        ("a run that never ends", "U1", lambda r: next(e for e in r if e["op"] == "calm_ends").update(stuck=[1])),
        ("a sound run that fails", "U1", lambda r: old_run(r).update(phase="failed")),
        ("a cancel that nobody asked for", "D4", lambda r: fetch(r)["json"].update(phase="cancelled")),
        ("another manifest", "D13", lambda r: fetch(r).update(manifest="0")),
        ("another report", "D14", lambda r: follow(r)["json"].update(report="x")),
        ("a stack trace", "D11", lambda r: fetch(r).update(err="x\n\tat y")),
        ("a healthy node that is suspected", "D27", lambda r: live_in(last(r, "status"))[0].update(standing="suspected")),
        ("a manifest without its inputs", "D13", lambda r: fetch(r).update(inputs=0)),
        ("a warning that something was not found", "P2", lambda r: fetch(r).update(err=INPUTS_GONE)),
        ("a followed run whose result is later not listed", "P2", lambda r: follow(r)["files"].update(x="0" * 64)),
        ("data folders without the results", "D16", lambda r: [e.update(files={}) for e in r if e.get("offline")])]
    if events[0]["scenario"] == "lost_state":
        ways += [("a run that fails though its state is at hand", "P5",
                  lambda r: r.remove(next(e for e in r if e.get("kind") == "lost_state"))),
                 ("a cancelled run that goes on", "D4",
                  lambda r: next(run for run in last(r, "status")["json"]["runs"] if run["phase"] == "cancelled").update(phase="running"))]
    shown = lambda r: last(r, "status", lambda e: "ending" in e["json"] and e["json"]["run"] == old_run(r)["run"])["json"]["ending"]
    owner = lambda r: next(n for e in r if e["op"] == "status" and e["args"] for n in e["json"].get("nodes", []) if n.get("shards"))
    if any("ending" in e.get("json", {}) for e in events):
        ways += [("another report of a run that nobody followed", "D14", lambda r: shown(r)["troubles"].append("x"))]
    if events[0]["scenario"] == "neighbours":
        ways += [("a node that restarts itself", "D24", lambda r: live_in(last(r, "status"))[0].update(uptime_seconds=1))]
    if any(e.get("kind") == "new_build" for e in events):
        ways += [("a shard on another build", "D72", lambda r: owner(r).update(build="0.0.0+000000000000"))]
    if any(e.get("starts_again") for e in events):
        ways += [("a run that an upgrade fails", "D44", lambda r: last(r, "status", lambda e: not e["args"])["json"]["runs"][2].update(phase="failed"))]
    yield from expecting.plant_mistakes(events)
    before = set(check(events)[0])
    for way, promise, spoil in ways:
        record = copy.deepcopy(events)
        spoil(record)
        yield way, promise, any(p == promise for p, _ in set(check(record)[0]) - before)
