package idem.engine.skipping;

import static java.util.Objects.requireNonNull;

import idem.engine.reuse.CacheRoom;
import idem.engine.reuse.Hashing;
import idem.engine.reuse.Lookup;
import idem.engine.reuse.Query;
import idem.engine.reuse.SealedReply;
import idem.engine.reuse.StoredReply;
import idem.engine.reuse.TaskCache;
import idem.engine.reuse.Zeros;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Stores and fetches the pieces of one shard's tapes. They are filed among the remembered tasks, and sealed as those are, so a piece that is
 * damaged or another's is never used.
 */
public final class TapeDeck {
    /** Stands for a function in a {@link Query}. */
    private static final long TAPES = 0;

    private static final int MOST_SCRATCH_WORDS = 1 << 14;

    private final @Nullable TaskCache cache;
    private final CacheRoom.@Nullable Share room;
    private final byte[] salt;
    private final Executor shard;
    private final Consumer<String> failure;

    /** It is null until a piece needs a key, which in most shards none does. */
    private @Nullable Hashing hashing;

    private int fetches;
    private int[] scratch = {};
    private int[] unpacked = {};

    /**
     * Makes a deck.
     *
     * @param salt that of the run whose tapes it stores or fetches
     * @param shard runs an action later, as the shard's thread
     * @param failure ends the shard, and throws
     */
    public TapeDeck(@Nullable TaskCache cache, byte[] salt, Executor shard, Consumer<String> failure) {
        this.cache = cache;
        room = cache == null ? null : cache.room().new Share();
        this.salt = salt;
        this.shard = shard;
        this.failure = failure;
    }

    /** Counts the fetches that are under way. The run can't end before they have. */
    public int fetches() {
        return fetches;
    }

    public void worked(long ns) {
        if (cache != null) {
            cache.tapeBudget().worked(ns);
        }
    }

    /** Encodes a shard's profiles, and has the last pieces of their tapes written. */
    public byte[] finish(List<Profile> profiles) {
        if (cache == null) {
            return new byte[0];
        }
        cache.flush();
        return new Profiles(cache.tapeBudget().runsWorkNs(), profiles).encode();
    }

    /** Gives back all that the shard has of its host's room. */
    public void close() {
        if (room != null) {
            room.close();
        }
    }

    /** As {@link CacheRoom.Share#takes}. */
    boolean reserves(int words, double part) {
        return room != null && room.takes((long) Integer.BYTES * words, part);
    }

    void release(int words) {
        if (room != null && words > 0) {
            room.giveBack((long) Integer.BYTES * words);
        }
    }

    void addReader() {
        if (room != null) {
            room.addReader();
        }
    }

    /** Returns how far each of the host's readers may be ahead. */
    long wordsPerReader() {
        return room == null ? 0 : room.bytesPerReader() / Integer.BYTES;
    }

    /** Returns an array that begins with the {@code count} words of which some are packed, until it is next called. All the shard's readers share it. */
    int[] unpack(int[] words, int from, int to, int count) {
        if (unpacked.length < count) {
            unpacked = new int[count];
        } else {
            Arrays.fill(unpacked, 0, count, 0);
        }
        Zeros.unpack(words, from, to, unpacked);
        return unpacked;
    }

    /** Ends the smaller plan, so that the whole one takes its place. It does not return. */
    void giveUp(String why) {
        failure.accept(why);
    }

    boolean affords(long moreWords, long ownWords, int share, boolean isValuable, Taping taping) {
        return cache != null
                && cache.tapeBudget()
                        .grants(Integer.BYTES * moreWords, Integer.BYTES * ownWords, share, isValuable, taping);
    }

    /** A tape that has no cache is given up at its first entry. */
    Digests digests() {
        return cache == null ? new Digests(0) : cache.digests();
    }

    /** Returns room for so many words or more, until it is next called. */
    int[] scratch(int words) {
        if (words > MOST_SCRATCH_WORDS) {
            return new int[words];
        } else if (words > scratch.length) {
            scratch = new int[words];
        }
        return scratch;
    }

    void store(String object, Tape tape, int piece, int[] words, int count) {
        if (cache != null) {
            byte[] key = keyOf(object, tape, piece);
            cache.keepPieceOfTape(new StoredReply(queryOf(object, key), SealedReply.of(key, words, count, 0)));
        }
    }

    /** Hands the first few of some pieces to an action, later and as the shard's thread. It gives up if one is lost. */
    void fetch(String object, Tape tape, int first, int count, Consumer<List<SealedReply>> action) {
        if (cache == null) {
            giveUp("a node has no cache for the run");
            return;
        }
        List<byte[]> keys = IntStream.range(first, first + count)
                .mapToObj(piece -> keyOf(object, tape, piece))
                .toList();
        fetches++;
        var _ = cache.find(keys.stream().map(key -> queryOf(object, key)).toList())
                .thenApply(lookup -> open(keys, lookup))
                .whenComplete((pieces, failure) -> shard.execute(() -> {
                    fetches--;
                    if (failure != null || pieces.isEmpty()) {
                        giveUp("a part of the tape of " + object + " is lost or out of reach");
                    }
                    action.accept(pieces);
                }));
    }

    /** This runs where the answer has come, since the shard's thread may be the run's critical path. An answer always reaches the first key. */
    private static List<SealedReply> open(List<byte[]> keys, Lookup lookup) {
        @Nullable SealedReply[] found = new SealedReply[keys.size()];
        for (Lookup.Offer offer : lookup.offers()) {
            if (found[offer.place()] == null && offer.reply().isSealedWith(keys.get(offer.place()))) {
                found[offer.place()] = offer.reply();
            }
        }
        List<SealedReply> pieces = new ArrayList<>();
        while (pieces.size() < found.length && found[pieces.size()] != null) {
            pieces.add(found[pieces.size()]);
        }
        return pieces;
    }

    private byte[] keyOf(String object, Tape tape, int piece) {
        if (hashing == null) {
            hashing = new Hashing();
        }
        return hashing.add(requireNonNull(cache).build())
                .add(salt)
                .add(object)
                .add(tape.name())
                .add(new int[] {piece})
                .finish();
    }

    private static Query queryOf(String object, byte[] key) {
        return new Query(Hashing.prefixOf(key), TAPES, object.hashCode());
    }
}
