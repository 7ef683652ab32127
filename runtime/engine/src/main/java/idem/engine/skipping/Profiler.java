package idem.engine.skipping;

import idem.engine.calls.Protocol;
import idem.engine.calls.WordList;
import idem.engine.channels.Inbox;
import idem.engine.channels.Merge;
import idem.engine.errors.Errors;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gathers one wired object's {@link Profile}, and writes its tapes. It is part of the object's checkpoint. */
public final class Profiler {
    private static final long[] NONE = {};

    private final int id;
    private final Protocol protocol;
    private final Inbox[] inboxes;
    private final int[] senders;
    private final TapeRecorder history;
    private final TapeRecorder results;
    private final TapeRecorder digests;

    private long costNs;
    private long[] served;

    /** These two are by the place among the senders. */
    private long[] requests;

    private BitSet callers = new BitSet(0);
    /** It repeats what the recorders know, which most objects' turns would wait for the memory to say. */
    private boolean isTaping = true;

    private boolean calledItself;
    private boolean sawIds;
    private boolean metFutures;
    private @Nullable Runnable beforeResult;

    /** Takes the object's inboxes in wiring order. */
    public Profiler(int id, String name, Protocol protocol, Inbox[] inboxes, Taping taping, TapeDeck deck) {
        this.id = id;
        this.protocol = protocol;
        this.inboxes = inboxes;
        senders = Arrays.stream(inboxes).mapToInt(inbox -> (int) inbox.sender()).toArray();
        history = new TapeRecorder(deck, id, name, Tape.HISTORY, taping);
        results = new TapeRecorder(deck, id, name, Tape.RESULTS, taping);
        digests = new TapeRecorder(deck, id, name, Tape.DIGESTS, taping);
        served = new long[protocol.methods()];
        requests = new long[senders.length];
    }

    /** Says whether it must be told of each {@link #request}. */
    public boolean isTaping() {
        return isTaping;
    }

    /** Counts requests that have begun, of which the last is from {@code sender}. Requests to itself come from no one else at once. */
    public void served(long sender, int method, int count) {
        served[method] += count;
        calledItself |= sender == id;
    }

    public void request(long sender, int method, int[] words, int from, int to) {
        if (isTaping()) {
            int place = Arrays.binarySearch(senders, (int) sender);
            if (place >= 0) {
                requests[place]++;
            }
            add(history, (int) sender, method, words, from, to);
            add(digests, (int) sender, method, words, from, to);
            isTaping = hasTape();
        }
    }

    public void reply(long caller, WordList reply, int wordsInHistory) {
        int place = Arrays.binarySearch(senders, (int) caller);
        if (place >= 0) {
            callers.set(place);
        }
        if (!reply.futures().isEmpty()) {
            metFuture();
        }
        add(history, Tape.REPLY, 0, reply.array(), 0, wordsInHistory);
    }

    /** Takes what tells it of the requests that have begun, while it is not told of each at once. */
    public void beforeResult(@Nullable Runnable catchUp) {
        beforeResult = catchUp;
    }

    /** Takes {@link Tape#PUBLICATION} or {@link Tape#APPENDING}, and the words of the name and the bytes. */
    public void result(int event, WordList words) {
        if (beforeResult != null) {
            beforeResult.run();
        }
        add(history, event, 0, words.array(), 0, words.size());
        add(results, event, 0, words.array(), 0, words.size());
    }

    /** Only those that made a future and filled it could give its value, so a tape that names one is of no use. */
    public void metFuture() {
        if (!metFutures) {
            metFutures = true;
            history.drop();
            digests.drop();
        }
    }

    /** Gives up the tapes that hold memory, and says whether there were any. */
    public boolean dropTails() {
        boolean hasDropped = false;
        for (TapeRecorder tape : List.of(history, results, digests)) {
            if (tape.holdsMemory()) {
                tape.drop();
                hasDropped = true;
            }
        }
        isTaping = hasTape();
        return hasDropped;
    }

    public void sawId() {
        sawIds = true;
    }

    public void spent(long ns) {
        costNs += ns;
    }

    /** Call it once the run has ended, with the object's merge if it has one. */
    public Profile finish(@Nullable Merge merge) {
        Map<String, Long> byMethod = new TreeMap<>();
        for (int method = 0; method < served.length; method++) {
            if (served[method] > 0) {
                byMethod.merge(protocol.reportedName(method), served[method], Long::sum);
            }
        }
        List<Skips.ChannelEnd> ends = hasTape() && merge != null
                ? IntStream.range(0, senders.length)
                        .mapToObj(rank ->
                                new Skips.ChannelEnd(senders[rank], merge.nextKeyOf(rank), inboxes[rank].isClosed()))
                        .toList()
                : List.of();
        return new Profile(
                id,
                costNs,
                byMethod,
                callers.stream().map(place -> senders[place]).toArray(),
                calledItself,
                sawIds,
                metFutures,
                history.finish(),
                results.finish(),
                digests.finish(),
                hasTape() ? requests : NONE,
                ends);
    }

    public void write(ImageWriter out) {
        out.writeLong(costNs);
        out.writeLongs(served);
        out.writeLongs(hasTape() ? requests : NONE);
        out.writeLongs(callers.toLongArray());
        out.writeBoolean(calledItself);
        out.writeBoolean(sawIds);
        out.writeBoolean(metFutures);
        history.write(out);
        results.write(out);
        digests.write(out);
    }

    public void read(ImageReader in) {
        costNs = in.readLong();
        served = in.readLongs();
        requests = in.readLongs();
        callers = BitSet.valueOf(in.readLongs());
        calledItself = in.readBoolean();
        sawIds = in.readBoolean();
        metFutures = in.readBoolean();
        history.read(in);
        results.read(in);
        digests.read(in);
        isTaping = hasTape();
    }

    /** Some calls come from under the program's frames, where an error would pass for the program's own. */
    private static void add(TapeRecorder tape, int sender, int method, int[] words, int from, int to) {
        try {
            if (tape.isOn()) {
                tape.add(sender, method, words, from, to);
            }
        } catch (RuntimeException e) {
            tape.drop();
            Errors.report("the recording of a tape", e);
        }
    }

    private boolean hasTape() {
        return history.isOn() || digests.isOn();
    }
}
