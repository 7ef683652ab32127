package idem.verifier.outcome;

import idem.verifier.stored.Tag;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The end of a run in which nothing can move any more. It is the same for every run of a program on an input.
 *
 * @param histories of the wired objects, in wiring order
 * @param failures in the order of their ids. One leader must hold them, so only the first thousand keep their messages, and
 *     after ten thousand a last one stands for the rest.
 * @param waits in the same order, and cut short in the same way
 * @param requestsByMethod how many requests were served, by {@code Interface.method}; none is zero
 * @param traces for reports only; an earlier build's outcome has none
 */
public record Outcome(
        @Tag(1) List<History> histories,
        @Tag(2) Children children,
        @Tag(3) Map<String, Long> requestsByMethod,
        @Tag(4) List<Failure> failures,
        @Tag(5) List<Wait> waits,
        @Tag(6) Thrown thrown,
        @Tag(7) Traces traces) {
    public static final int MOST_MESSAGES = 1_000;
    public static final int MOST_LISTED = 10_000;

    /** Makes an outcome in which nothing is known to have thrown into a future. */
    public Outcome(
            List<History> histories,
            Children children,
            Map<String, Long> requestsByMethod,
            List<Failure> failures,
            List<Wait> waits) {
        this(histories, children, requestsByMethod, failures, waits, Thrown.NONE, Traces.NONE);
    }

    public Outcome {
        traces = Objects.requireNonNullElse(traces, Traces.NONE);
        requestsByMethod = new TreeMap<>(requestsByMethod);
        List<Failure> sorted = firstOf(failures, Failure::id, Failure::ofRest);
        failures = Stream.concat(
                        sorted.stream().limit(MOST_MESSAGES).map(Failure::shortened),
                        sorted.stream().skip(MOST_MESSAGES).map(Failure::withoutMessage))
                .toList();
        waits = firstOf(waits, Wait::id, Wait::ofRest);
    }

    public boolean succeeded() {
        return failures.isEmpty() && waits.isEmpty();
    }

    public long halted() {
        return count(failures, Failure::id);
    }

    public long leftWaiting() {
        return count(waits, Wait::id);
    }

    public long objects() {
        return histories.size() + children.count();
    }

    public long requests() {
        return histories.stream().mapToLong(History::served).sum() + children.served();
    }

    /** Lists the failures and then the waits, a line each. */
    public List<String> report() {
        return Stream.concat(
                        failures.stream().map(Failure::describe), waits.stream().map(Wait::describe))
                .toList();
    }

    /** Lists the same, with each failure's request, stack and causes if those were kept. */
    public List<String> reportWithTraces() {
        return Stream.concat(
                        failures.stream()
                                .flatMap(failure -> Stream.concat(
                                        Stream.of(failure.describe()), traces.ofHalted(failure.id()).stream())),
                        waits.stream().map(Wait::describe))
                .toList();
    }

    /** Returns one hash over every object's history, in hex. */
    public String receipt() {
        ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * (2 * histories.size() + 3));
        histories.forEach(history -> bytes.putLong(history.served()).putLong(history.hash()));
        bytes.putLong(children.count()).putLong(children.served()).putLong(children.digest());
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes.array()));
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }

    /** It gives the same whether or not parts of {@code all} have been through it. */
    private static <T> List<T> firstOf(List<T> all, ToLongFunction<T> id, LongFunction<T> ofRest) {
        List<T> listed = all.stream()
                .filter(one -> id.applyAsLong(one) >= 0)
                .sorted(Comparator.comparingLong(id))
                .limit(MOST_LISTED)
                .toList();
        long rest = count(all, id) - listed.size();
        return rest == 0
                ? listed
                : Stream.concat(listed.stream(), Stream.of(ofRest.apply(rest))).toList();
    }

    private static <T> long count(List<T> all, ToLongFunction<T> id) {
        return all.stream().mapToLong(one -> Math.max(1, -id.applyAsLong(one))).sum();
    }
}
