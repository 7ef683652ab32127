package idem.engine.skipping;

import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * What makes a plan a smaller one.
 *
 * @param salt the base's {@link Taping#salt}
 * @param roles the ordinal of each wired object's {@link Role}, by id
 * @param idOfBase the id that each of the base's objects has now, or {@link #GONE}
 * @param homes the shard that each object has in the whole plan, whose first image has it
 * @param cues by id, for each object that reads a tape
 */
public record Skips(byte[] salt, byte[] roles, int[] idOfBase, int[] homes, Map<Integer, Cue> cues) {
    static final int GONE = Integer.MAX_VALUE;

    private static final Role[] ROLES = Role.values();

    /**
     * How an object uses one of its tapes.
     *
     * @param words the length of that tape
     * @param requests how many of the requests on it are to be fed or examined
     * @param isHub whether it is guessed to reply as it did in the base
     * @param ends of the senders of those
     */
    public record Cue(Tape tape, long words, long requests, boolean isHub, List<ChannelEnd> ends) {}

    /** The last that an object heard of a sender. Only a merged one hears of keys and closes. */
    public record ChannelEnd(int sender, long key, boolean isClosed) {
        ChannelEnd of(int senderNow) {
            return new ChannelEnd(senderNow, key, isClosed);
        }
    }

    /** Takes any id. */
    public Role roleOf(long id) {
        return id >= 0 && id < roles.length ? ROLES[roles[(int) id]] : Role.RUNS;
    }

    public boolean isSkipped(long id) {
        return roleOf(id) != Role.RUNS;
    }

    /** Says whether what is sent to an object is dropped. */
    public boolean isMuted(long id) {
        return isSkipped(id) && roleOf(id) != Role.EXAMINES;
    }

    /** Lists the shards from whose first images one takes its objects. The first shard's also has all the wiring's futures. */
    public int[] imagesFor(int shard, int[] shardOf) {
        var images = new BitSet();
        images.set(0, shard == 0);
        for (int id = 0; id < homes.length; id++) {
            if (shardOf[id] == shard && roleOf(id) != Role.ABSENT) {
                images.set(homes[id]);
            }
        }
        return images.stream().toArray();
    }

    /** Takes the sender of a request on a tape, which may be the wiring. */
    public int idNow(int inBase) {
        return inBase < 0 ? inBase : idOfBase[inBase];
    }
}
