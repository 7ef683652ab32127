package idem.reference;

import idem.verifier.logs.LogMessage;
import idem.verifier.outcome.Outcome;
import idem.verifier.program.CheckedProgram;
import idem.verifier.program.Steps;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a checked program in this process. */
public final class Reference {
    /** Takes each result as it is published. Calls never overlap. If one throws, the run is abandoned. */
    @FunctionalInterface
    public interface ResultSink {
        void accept(String name, byte[] content) throws IOException;
    }

    /** Takes what is appended to results, as {@link ResultSink} takes them whole. Publishing one gives its last piece. */
    @FunctionalInterface
    public interface PieceSink {
        void accept(String name, byte[] piece, boolean isLast) throws IOException;
    }

    /**
     * One request, as an object began to serve it.
     *
     * @param number its place in the object's history, from 1
     * @param hashBefore the history's hash until then, which includes the reply to the request before
     * @param hash the same once this request had been added
     */
    public record Served(long number, String sender, String method, boolean hasFuture, long hashBefore, long hash) {}

    /**
     * What running some of a program's objects has shown.
     *
     * @param repeated the ids of the wired objects that ran
     * @param outcome in which the others have done nothing
     * @param differences where they departed from the tapes, a line each
     */
    public record PartialOutcome(BitSet repeated, Outcome outcome, List<String> differences) {}

    /**
     * The wired objects that a record says are in trouble. Only a request to one of those may be on no tape.
     *
     * @param halted those whose own repeat is held to that claim
     * @param waiting those that were left waiting, or of which the record leaves open whether they halted
     */
    public record Troubled(BitSet halted, BitSet waiting) {}

    private final CheckedProgram program;
    private final Map<Long, Consumer<Served>> tracers = new HashMap<>();
    private Consumer<LogMessage> log = _ -> {};
    private OptionalLong perturbation = OptionalLong.empty();
    private @Nullable Relief relief;
    private Set<String> wanted = Set.of();
    private List<MessageDigest> tapeDigests = List.of();
    private volatile RequestTypes requestTypes = new RequestTypes();
    private volatile AtomicReference<Steps> steps = new AtomicReference<>(Steps.NONE);

    public Reference(CheckedProgram program) {
        this.program = program;
    }

    /** Runs {@code program} with no perturbation and no tracing. */
    public static Outcome run(CheckedProgram program, ResultSink results) {
        return new Reference(program).run(results);
    }

    /**
     * Runs until nothing can move.
     *
     * @throws RunAbortedException if the machine failed, as by running out of memory, or a result could not be kept
     */
    public Outcome runInPieces(PieceSink results) {
        var run = new Run(program, results, perturbation, tracers, relief, log);
        requestTypes = run.requestTypes;
        steps = run.steps;
        run.hashTapesInto(tapeDigests);
        run.want(wanted);
        return run.toEnd();
    }

    /** Does the same, and joins each result's pieces in the heap. */
    public Outcome run(ResultSink results) {
        Map<String, ByteArrayOutputStream> unpublished = new HashMap<>();
        return runInPieces((name, piece, isLast) -> {
            if (!isLast || unpublished.containsKey(name)) {
                unpublished
                        .computeIfAbsent(name, _ -> new ByteArrayOutputStream())
                        .writeBytes(piece);
            }
            if (isLast) {
                ByteArrayOutputStream joined = unpublished.remove(name);
                results.accept(name, joined == null ? piece : joined.toByteArray());
            }
        });
    }

    /**
     * Runs only the wired objects that are {@code picked}, any whose futures those are given, and the senders of those that were left
     * waiting. The tapes stand in for the rest.
     */
    public PartialOutcome runPart(BitSet picked, Tapes tapes, Troubled troubled, PieceSink results) {
        var run = new Run(program, results, perturbation, tracers, relief, log);
        requestTypes = run.requestTypes;
        Part part = run.restrictTo(picked, tapes, troubled);
        return new PartialOutcome(part.live(), run.toEnd(), part.differences(run));
    }

    /**
     * Adds each circle of objects that could wait for each other, if its first is {@code picked}. No tape says when a request was sent, so
     * only running them together shows that they did not.
     */
    public BitSet withCircles(BitSet picked, Tapes tapes) {
        return Circles.around(picked, program, tapes);
    }

    /** Counts the requests that have been served so far. Any thread may ask. */
    public long requestsServed() {
        return requestTypes.servedByName().values().stream()
                .mapToLong(count -> count)
                .sum();
    }

    /** Returns what the program has reported of its progress so far. Any thread may ask. */
    public Steps steps() {
        return Objects.requireNonNull(steps.get());
    }

    /** Delays objects at random and makes queues short, which must change nothing but the time that the run takes. */
    public Reference perturbed(long seed) {
        perturbation = OptionalLong.of(seed);
        return this;
    }

    /**
     * Gives every object its turn though others never end, or run out of stack or heap, for a caller that wants only some
     * results. That takes more threads than cores. A run that has met such an error still throws it in the end, and what
     * it has published since may be wrong, so it is good only for confirming results that are known.
     *
     * @param results those that are wanted; the error is thrown at once if one of them can no longer be published
     * @param patience how long objects must have had no turn, or no room in a queue, before they are given more
     * @param canBeRepeated whether to give up soon once the run {@link #isBetterRepeated}
     * @param onSetback is told if the run has been going on for a while without an object that ran out of stack or heap
     */
    public Reference despiteOtherObjects(
            Set<String> results, Duration patience, boolean canBeRepeated, Consumer<RunAbortedException> onSetback) {
        wanted = Set.copyOf(results);
        relief = new Relief(TimeUnit.SECONDS.toMillis(1), patience, canBeRepeated, onSetback);
        return this;
    }

    /** Says whether a run that can be repeated ran out of memory after {@link #despiteOtherObjects} had added threads or queue room. */
    public boolean isBetterRepeated() {
        return relief != null && relief.isBetterRepeated();
    }

    /** Gives {@code sink} all that the program logs, on the threads that write it. Otherwise that is dropped. */
    public Reference logging(Consumer<LogMessage> sink) {
        log = sink;
        return this;
    }

    /** Has a whole run add the tape of each wired object, as an audited run would keep it, to the digest at that object's id. */
    public Reference hashingTapes(List<MessageDigest> digests) {
        tapeDigests = digests;
        return this;
    }

    /** Shows {@code tracer} every request that one object serves, in order, on that object's thread. */
    public Reference tracing(long objectId, Consumer<Served> tracer) {
        tracers.put(objectId, tracer);
        return this;
    }
}
