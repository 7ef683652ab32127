package idem.testkit.simulation;

import idem.engine.plan.Fingerprinting;
import idem.engine.plan.Submission;
import idem.reference.Reference;
import idem.verifier.outcome.Outcome;
import idem.verifier.outcome.TapeFormat;
import idem.verifier.program.CheckedProgram;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** A program that has passed the check, with the reference's answer. Any number of schedules may share it at once. */
public final class Subject {
    private final CheckedProgram program;
    private final NavigableMap<String, byte[]> results = new TreeMap<>();
    private final Outcome outcome;
    private final boolean isAudited;
    private final Map<Integer, Layout> layouts = new ConcurrentHashMap<>();
    private final Map<List<Long>, Layout> recordedLayouts = new ConcurrentHashMap<>();

    /** Runs the reference. That uses up a checked program, so {@code check} is asked for two. */
    public Subject(Supplier<CheckedProgram> check) {
        this(check, false);
    }

    Subject(Supplier<CheckedProgram> check, boolean isAudited) {
        this.isAudited = isAudited;
        program = check.get();
        outcome = Reference.run(check.get(), results::put);
    }

    /** Returns what the reference published, by name. */
    public NavigableMap<String, byte[]> results() {
        return Collections.unmodifiableNavigableMap(results);
    }

    /** Returns how the reference's run ended. */
    public Outcome outcome() {
        return outcome;
    }

    public Layout inShards(int shards) {
        return layouts.computeIfAbsent(shards, _ -> {
            Submission submission = Submission.inShards(program, shards);
            return new Layout(isAudited ? submission.audited() : submission, program.input());
        });
    }

    /** Returns the layout of a run that leaves a record of its objects. */
    Layout recorded(int shards, long pooledBytes) {
        Submission plain = inShards(shards).submission();
        return recordedLayouts.computeIfAbsent(
                List.of((long) shards, pooledBytes),
                _ -> new Layout(Fingerprinting.begin(program, pooledBytes).apply(plain), program.input()));
    }

    boolean isTape(String result) {
        return isAudited && TapeFormat.isTape(result);
    }
}
