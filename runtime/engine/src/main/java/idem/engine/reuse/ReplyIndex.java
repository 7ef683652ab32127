package idem.engine.reuse;

import idem.engine.ports.CacheDisk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Finds the replies of a run's bases on one disk. It is an open-addressed table of two longs for each, and never changes once it is made.
 *
 * <pre>
 * key's prefix: 64 bits | 0 | file: 19 bits, position: 22, words: 22
 * </pre>
 */
final class ReplyIndex {
    private static final int FIELD_BITS = 22;
    private static final int FIELD = (1 << FIELD_BITS) - 1;
    private static final int MOST_FILES = 1 << 19;
    private static final int MOST_SLOTS = 1 << 28;
    private static final int SLOT_BYTES = 2 * Long.BYTES;
    private static final int FULL_ANSWER_BYTES = 1 << 19;

    /** Copying so much takes about as long as one more call to the operating system. */
    private static final int BYTES_WORTH_A_READ = 12 << 10;

    private static final byte[] NOTHING = {};

    private final List<String> files = new ArrayList<>();
    private final CacheMessage.Catalogue catalogue;
    private final int mostSlots;
    private long[] table = new long[2 * 16];
    private int size;

    /** Reads the heads of all the segments, and leaves out other callers' replies, and those for which {@code mostBytes} of the heap are too little. */
    ReplyIndex(CacheDisk.Bases disk, long mostBytes, IntPredicate isWantedCaller) {
        mostSlots = Math.clamp(mostBytes / SLOT_BYTES, 16, MOST_SLOTS);
        Map<Long, Long> costNsByFunction = new TreeMap<>();
        Set<Integer> callers = new HashSet<>();
        for (String file : disk.files()) {
            Segment.readHead(disk, file, isWantedCaller)
                    .filter(head ->
                            files.size() < MOST_FILES && makeRoom(head.rows().size()))
                    .ifPresent(head -> {
                        head.costNsByFunction().forEach((code, ns) -> costNsByFunction.merge(code, ns, Long::sum));
                        for (Segment.Row row : head.rows()) {
                            callers.add(row.caller());
                            put(row.prefix(), placeOf(files.size(), row));
                        }
                        files.add(file);
                    });
        }
        catalogue = new CacheMessage.Catalogue(
                costNsByFunction,
                callers.stream().mapToInt(Integer::intValue).sorted().toArray());
    }

    CacheMessage.Catalogue catalogue() {
        return catalogue;
    }

    CacheMessage.Answer answer(CacheMessage.Question question, CacheDisk.Bases disk) {
        long[] places = new long[question.prefixes().length];
        int count = 0;
        for (int bytes = 0; count < places.length && bytes < FULL_ANSWER_BYTES; count++) {
            places[count] = table[slotOf(question.prefixes()[count]) + 1];
            bytes += bytesOf(places[count]);
        }
        long[] sorted = Arrays.copyOf(places, count);
        Arrays.sort(sorted);
        byte[][] read = new byte[count][];
        for (int from = 0; from < count; ) {
            from = readNeighbours(sorted, from, read, disk);
        }
        List<byte[]> replies = new ArrayList<>(count);
        for (int at = 0; at < count; at++) {
            replies.add(read[Arrays.binarySearch(sorted, places[at])]);
        }
        return new CacheMessage.Answer(question.number(), replies);
    }

    private static long placeOf(int file, Segment.Row row) {
        return ((long) file << (2 * FIELD_BITS))
                | ((long) row.position() << FIELD_BITS)
                | (row.bytes() / Integer.BYTES);
    }

    private static int fileOf(long place) {
        return (int) (place >>> (2 * FIELD_BITS));
    }

    private static int startOf(long place) {
        return (int) (place >>> FIELD_BITS) & FIELD;
    }

    private static int bytesOf(long place) {
        return Integer.BYTES * (int) (place & FIELD);
    }

    /** Reads one reply, and at once those after it that are small and lie close by. Returns the number of the first that it has left. */
    private int readNeighbours(long[] places, int from, byte[][] replies, CacheDisk.Bases disk) {
        if (places[from] == 0) {
            replies[from] = NOTHING;
            return from + 1;
        }
        int start = startOf(places[from]);
        int end = start + bytesOf(places[from]);
        int to = from + 1;
        while (to < places.length && areNeighbours(places[to - 1], places[to])) {
            end = Math.max(end, startOf(places[to]) + bytesOf(places[to]));
            to++;
        }
        byte[] all = disk.read(files.get(fileOf(places[from])), start, end - start);
        for (int at = from; at < to; at++) {
            int offset = startOf(places[at]) - start;
            int after = offset + bytesOf(places[at]);
            replies[at] = after > all.length ? NOTHING : to == from + 1 ? all : Arrays.copyOfRange(all, offset, after);
        }
        return to;
    }

    private static boolean areNeighbours(long place, long next) {
        return fileOf(place) == fileOf(next) && startOf(next) + bytesOf(next) - startOf(place) <= BYTES_WORTH_A_READ;
    }

    private boolean makeRoom(int more) {
        long needed = 4L * (size + more) / 3 + 1;
        if (needed > table.length / 2 && needed <= mostSlots) {
            long[] old = table;
            table = new long[2 * (int) Math.min(2 * needed, mostSlots)];
            size = 0;
            for (int at = 0; at < old.length; at += 2) {
                if (old[at + 1] != 0) {
                    put(old[at], old[at + 1]);
                }
            }
        }
        return needed <= table.length / 2;
    }

    private void put(long prefix, long place) {
        int at = slotOf(prefix);
        size += table[at + 1] == 0 ? 1 : 0;
        table[at] = prefix;
        table[at + 1] = place;
    }

    /** Slots are in the order of their prefixes, so a larger table is filled from one end to the other. */
    private int slotOf(long prefix) {
        int at = 2 * (int) Math.unsignedMultiplyHigh(prefix, table.length / 2);
        while (table[at + 1] != 0 && table[at] != prefix) {
            at = at + 2 == table.length ? 0 : at + 2;
        }
        return at;
    }
}
