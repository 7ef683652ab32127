package idem.audit.clients;

import idem.api.Program;
import idem.audit.programs.Terms;
import idem.audit.record.Logbook;
import idem.audit.record.Observation;
import idem.cluster.client.ClusterException;
import idem.cluster.protocol.Reply;
import idem.engine.run.Phase;
import idem.reference.Reference;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.outcome.Outcome;
import idem.verifier.program.CheckedProgram;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Submits one run after another, fetches each result as soon as it is saved, and cancels now and then. */
record Customer(Witness witness, RandomGenerator random, Repertoire programs, int scale, BooleanSupplier open) {
    private static final Duration LOOK_EVERY = Duration.ofMillis(300);

    void runOne() throws InterruptedException {
        Logbook logbook = witness.logbook();
        Class<? extends Program> program = programs.draw(random);
        Terms fresh = new Terms(random.nextLong(), 1 + random.nextInt(2 * scale));
        // Some runs are repeats, whose results are blobs that the cluster already has on other disks.
        Terms terms = random.nextInt(6) == 0 ? new Terms(0, scale) : fresh;
        long cancelAfterMs = random.nextInt(8) == 0 ? random.nextInt(6_000) : Integer.MAX_VALUE;
        String label = program.getSimpleName() + " " + terms.text() + " #" + Long.toHexString(fresh.seed());
        logbook.add(expected(label, check(program, terms)));
        CheckedProgram checked = check(program, terms);
        logbook.add(new Observation.Offered(logbook.nowMs(), label));
        long run = witness.client().submit(label, checked, new byte[0], Map.of());
        logbook.add(new Observation.Accepted(logbook.nowMs(), label, run));
        follow(run, logbook.nowMs() + cancelAfterMs);
    }

    private void follow(long run, long cancelAtMs) throws InterruptedException {
        int fetched = 0;
        while (open.getAsBoolean()) {
            try {
                if (witness.logbook().nowMs() >= cancelAtMs) {
                    witness.cancel(run);
                }
                Reply.Watched answer = witness.list(run);
                for (; fetched < answer.results().size(); fetched++) {
                    witness.fetch(run, answer.results().get(fetched));
                }
                if (answer.status().phase() != Phase.RUNNING) {
                    witness.fetchOutcome(answer.status());
                    witness.checkTrace(run, answer.results());
                    return;
                }
            } catch (ClusterException silence) {
                // Faults may delay any answer. What must hold is that one comes once they have ended.
            }
            Thread.sleep(LOOK_EVERY);
        }
    }

    private static CheckedProgram check(Class<? extends Program> program, Terms terms) {
        return Verifier.check(ProgramSource.ofClass(program), MemoryInput.ofText(Map.of(Terms.FILE, terms.text())));
    }

    private static Observation.Expected expected(String label, CheckedProgram program) {
        Map<String, String> hashes = new TreeMap<>();
        Outcome outcome = Reference.run(program, (name, content) -> hashes.put(name, Witness.sha256(content)));
        return new Observation.Expected(label, hashes, Witness.endOf(outcome));
    }
}
