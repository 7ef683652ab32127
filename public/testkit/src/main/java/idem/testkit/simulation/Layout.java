package idem.testkit.simulation;

import idem.api.spi.InputReader;
import idem.engine.plan.LoadedProgram;
import idem.engine.plan.SecondCheck;
import idem.engine.plan.Submission;
import idem.engine.run.RunState;
import idem.verifier.logs.LogMessage;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** A program cut into shards, as many schedules share it. */
public final class Layout {
    /** Loading costs more than a schedule does. Two loaders still make state cross from one to the other. */
    private static final int LOADERS = 2;

    /** Takes what the program logs, on any node of any simulation with this layout. */
    volatile Consumer<LogMessage> log = _ -> {};

    private final Submission submission;
    private final byte[] plan;
    private final InputReader input;
    private final String planSha256;
    private final Map<Integer, LoadedProgram> loaded = new ConcurrentHashMap<>();
    private final Map<String, Optional<String>> objections = new ConcurrentHashMap<>();

    /** One thread runs all the nodes, and can't wait for a chunk, so they read the {@code input} where the wiring did. */
    Layout(Submission submission, InputReader input) {
        this(submission, submission.plan(), input);
    }

    private Layout(Submission submission, byte[] plan, InputReader input) {
        this.plan = plan;
        this.input = input;
        this.submission = submission;
        planSha256 = Storage.sha256(submission.plan());
    }

    /** Returns the layout of nodes that load a smaller plan instead. */
    Layout running(byte[] smallerPlan) {
        var smaller = new Layout(submission, smallerPlan, input);
        smaller.log = log;
        return smaller;
    }

    public Submission submission() {
        return submission;
    }

    RunState submitTo(Storage storage) {
        return RunState.submitted(
                        storage.preload(planSha256, submission.plan()),
                        submission.packs().stream()
                                .map(pack -> storage.preload(Storage.sha256(pack), pack))
                                .toList(),
                        submission.shards())
                .along(submission.line());
    }

    /** Returns what a leader's check says of the submission. */
    public Optional<String> objection() {
        return objections.computeIfAbsent(
                planSha256, _ -> SecondCheck.objectionTo(submission.plan(), submission.originals()));
    }

    public LoadedProgram loadedOn(int node) {
        return loaded.computeIfAbsent(
                node % LOADERS, _ -> new LoadedProgram(plan, message -> log.accept(message), _ -> input));
    }
}
