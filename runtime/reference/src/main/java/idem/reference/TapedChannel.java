package idem.reference;

import idem.verifier.program.ObjectIds;
import java.nio.IntBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One sender's requests on the tape of their receiver, with their replies. It is read once, from the front. */
final class TapedChannel {
    private static final int NO_REPLY = -1;

    final int sender;
    final int receiver;

    private final IntBuffer tape;

    /** For each request, where it starts, and where its reply does. */
    private int[] places = new int[2];

    private int size;
    private int taken;
    private @Nullable TapeEntry lastOfAnySender;

    private TapedChannel(int sender, int receiver, IntBuffer tape) {
        this.sender = sender;
        this.receiver = receiver;
        this.tape = tape;
    }

    /** Finds the channels of some senders, in one pass. */
    static Collection<TapedChannel> into(int receiver, IntBuffer tape, int[] senders) {
        Map<Integer, TapedChannel> bySender = new HashMap<>();
        IntStream.of(senders).forEach(sender -> bySender.put(sender, new TapedChannel(sender, receiver, tape)));
        Deque<IntConsumer> unanswered = new ArrayDeque<>();
        TapeEntry last = null;
        for (var entry = new TapeEntry(tape, 0); entry.exists(); entry = entry.next()) {
            if (entry.isReply()) {
                unanswered.pop().accept(entry.at());
                continue;
            }
            if (entry.sender() != receiver && entry.sender() != (int) ObjectIds.WIRING) {
                last = entry;
            }
            TapedChannel channel = bySender.get(entry.sender());
            int index = channel == null ? 0 : channel.add(entry.at());
            if (entry.hasFuture()) {
                unanswered.push(channel == null ? _ -> {} : reply -> channel.places[2 * index + 1] = reply);
            }
        }
        for (TapedChannel channel : bySender.values()) {
            channel.lastOfAnySender = last;
        }
        return bySender.values();
    }

    /** Returns the last request that the receiver took from another object. */
    Optional<TapeEntry> lastOfAnySender() {
        return Optional.ofNullable(lastOfAnySender);
    }

    Stream<TapeEntry> replies() {
        return IntStream.range(0, size).mapToObj(this::replyTo).flatMap(Optional::stream);
    }

    boolean hasMore() {
        return taken < size;
    }

    TapeEntry take() {
        return new TapeEntry(tape, places[2 * taken++]);
    }

    int taken() {
        return taken;
    }

    Optional<TapeEntry> replyTo(int index) {
        int at = places[2 * index + 1];
        return at == NO_REPLY ? Optional.empty() : Optional.of(new TapeEntry(tape, at));
    }

    private int add(int request) {
        if (2 * size == places.length) {
            places = Arrays.copyOf(places, 4 * size);
        }
        places[2 * size] = request;
        places[2 * size + 1] = NO_REPLY;
        return size++;
    }
}
