package idem.testkit.simulation;

import idem.engine.channels.EntryCodec;
import idem.engine.links.Batch;
import idem.engine.links.Links;
import idem.engine.run.Owner;
import idem.engine.wire.ByteSource;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** What patched code calls. Each patched copy of Idem has a copy of this class, and so of its fields. */
public final class Hooks {
    /** A number that nothing but a test's program sends. */
    static final long MARK = 0x1234_5678_9ABCL;

    static final Coverage REACHED = new Coverage();
    static volatile int skew;

    private Hooks() {}

    /** Stands for a call that finds nothing. */
    public static Object nothing(Object receiver) {
        return null;
    }

    /** Stands for a question that is always answered with yes. */
    public static boolean yes(Object receiver) {
        return true;
    }

    /** Stands for a call that is left out. */
    public static void ignore(Object receiver, int argument) {}

    /** Overlooks a recovery that a handover has followed. */
    public static int latestReplayNotHandedOn(List<Owner> owners) {
        return Owner.latestReplay(
                owners.stream().filter(owner -> !owner.wasHandedOver()).toList());
    }

    public static void reach(String place) {
        REACHED.count(place);
    }

    public static void resend(Links links, int receiver, Batch batch) {
        reach("batches in flight restored from a checkpoint");
        links.send(receiver, batch);
    }

    public static long skewed(long x) {
        return x + skew;
    }

    public static long skewedMark(long x) {
        return x == MARK ? skewed(x) : x;
    }

    public static String skewedName(String name) {
        return name + "x".repeat(skew);
    }

    /** Puts a loop's counter back once it has got some way. */
    public static long putBack(long word) {
        return word > 1_000 && word < 100_000 ? 0 : word;
    }

    /** Fails the unpacking of a segment, if that is for an operator who is looking at the run. */
    public static void noMemoryForLooking() {
        List<String> methods = StackWalker.getInstance()
                .walk(frames ->
                        frames.map(StackWalker.StackFrame::getMethodName).toList());
        if (methods.contains("objectSummary")) {
            throw new OutOfMemoryError("simulated");
        }
    }

    public static Map<Integer, List<Long>> noLayers() {
        return Map.of();
    }

    public static List<?> withoutFirst(List<?> members) {
        return members.size() > 1 ? members.subList(1, members.size()) : members;
    }

    public static int noIncarnation(Object packetOrOwner) {
        return 0;
    }

    /** Unpacks a segment, but swaps its first two requests if they are for one method, and of one length. */
    public static void unpackSwapped(ByteSource in, int[] words, int at, int end) {
        EntryCodec.unpack(in, words, at, end);
        int length = end - at;
        if (length > 0 && words[at] < 0) {
            int stride = words[at] >>> 16 & 0x3FFF;
            int first = at + ((words[at] & 1 << 30) == 0 ? 2 : 4);
            if (first + 2 * stride <= at + 2 + words[at + 1]) {
                swap(words, first, stride);
            }
            return;
        }
        int entry = length == 0 ? 1 : 1 + (words[at] >>> 16);
        if (2 * entry <= length && words[at] == words[at + entry] && (short) words[at] >= 0) {
            swap(words, at, entry);
        }
    }

    private static void swap(int[] words, int at, int length) {
        int[] first = Arrays.copyOfRange(words, at, at + length);
        System.arraycopy(words, at + length, words, at, length);
        System.arraycopy(first, 0, words, at + length, length);
    }
}
