package idem.oasis.tables;

import idem.api.InvalidInputException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/** The probabilities of one table, in which the rows that share two ids give each bin once, and add up to 1. A row takes 28 bytes. */
public final class Distributions {
    /** Tables often give their probabilities to a few places. */
    private static final double TOLERANCE = 1e-3;

    /** Takes the rows that share a first id, in the order of their second ids, and then in the table's. */
    public interface Sink {
        void accept(long firstId, long[] secondIds, long[] bins, double[] probabilities);
    }

    private static final class Part {
        long[] secondIds = new long[1];
        long[] bins = new long[1];
        double[] probabilities = new double[1];
        int[] lines = new int[1];
        int size;

        void makeRoom() {
            if (size == lines.length) {
                int room = size + size / 2 + 1;
                secondIds = Arrays.copyOf(secondIds, room);
                bins = Arrays.copyOf(bins, room);
                probabilities = Arrays.copyOf(probabilities, room);
                lines = Arrays.copyOf(lines, room);
            }
        }
    }

    private final Rows rows;
    private final String firstColumn;
    private final String secondColumn;
    private final String binColumn;
    private final String probabilityColumn;
    private final Map<Long, Part> parts = new LinkedHashMap<>();

    public Distributions(Rows rows, String firstColumn, String secondColumn, String binColumn) {
        this.rows = rows;
        this.firstColumn = firstColumn;
        this.secondColumn = secondColumn;
        this.binColumn = binColumn;
        probabilityColumn = rows.either("probability", "prob");
    }

    /** Counts the current row in, and returns its probability. */
    public double add(long firstId) {
        Part part = parts.computeIfAbsent(firstId, _ -> new Part());
        part.makeRoom();
        part.secondIds[part.size] = rows.longInteger(secondColumn);
        part.bins[part.size] = rows.longInteger(binColumn);
        part.probabilities[part.size] = rows.number(probabilityColumn, 1);
        part.lines[part.size] = rows.line();
        return part.probabilities[part.size++];
    }

    public void requireWhole() {
        drain((_, _, _, _) -> {});
    }

    /** Checks the rows, and lets go of each part once the sink has had it. */
    public void drain(Sink sink) {
        for (long firstId : List.copyOf(parts.keySet())) {
            Part part = Objects.requireNonNull(parts.remove(firstId));
            int[] order = IntStream.range(0, part.size)
                    .boxed()
                    .sorted(Comparator.comparingLong(row -> part.secondIds[row]))
                    .mapToInt(Integer::intValue)
                    .toArray();
            long[] secondIds = new long[part.size];
            long[] bins = new long[part.size];
            double[] probabilities = new double[part.size];
            for (int at = 0, start = 0; at < order.length; at++) {
                secondIds[at] = part.secondIds[order[at]];
                bins[at] = part.bins[order[at]];
                probabilities[at] = part.probabilities[order[at]];
                if (at + 1 == order.length || part.secondIds[order[at + 1]] != secondIds[at]) {
                    requireWhole(firstId, part, Arrays.copyOfRange(order, start, at + 1));
                    start = at + 1;
                }
            }
            sink.accept(firstId, secondIds, bins, probabilities);
        }
    }

    private void requireWhole(long firstId, Part part, int[] ofOnePair) {
        Set<Long> bins = new HashSet<>();
        double total = 0;
        for (int row : ofOnePair) {
            if (ofOnePair.length > 1 && !bins.add(part.bins[row])) {
                throw new InvalidInputException(
                        rows.file(),
                        part.lines[row],
                        binColumn + " must be unique for its " + firstColumn + " and " + secondColumn + ", but is "
                                + part.bins[row]);
            }
            total += part.probabilities[row];
        }
        if (Math.abs(total - 1) > TOLERANCE) {
            throw new InvalidInputException(
                    rows.file(),
                    part.lines[ofOnePair[0]],
                    "probability must add up to 1 for " + firstColumn + " " + firstId + " and " + secondColumn + " "
                            + Long.toUnsignedString(part.secondIds[ofOnePair[0]]) + ", but comes to " + total);
        }
    }
}
