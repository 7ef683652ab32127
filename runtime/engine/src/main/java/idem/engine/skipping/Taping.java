package idem.engine.skipping;

import idem.engine.reuse.Hashing;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a whole plan needs to be a base for skipping.
 *
 * @param salt the SHA-256 of its {@link Fingerprints}, which decide every word of its tapes
 * @param shares of the run's {@link TapeBudget} that each object's tapes may take, in parts of {@link #WHOLE}
 * @param pooledBytes objects don't get on evenly, so none is held to its share while all the tapes together are this small
 */
public record Taping(byte[] salt, int[] shares, long pooledBytes) {
    public static final long POOLED_BYTES = 64 << 20;

    static final int WHOLE = 1 << 24;

    /** An object's own work is saved only if its senders' ids shift. */
    private static final double OWN_WORK = 1.0 / 64;

    /** In a deep graph, each layer's tapes would save nearly all the work again. */
    private static final double MOST_LAYERS = 3;

    /**
     * A tape saves the work of the objects upstream, and if ids shift, that of its own. Nobody knows yet what they will cost, so each
     * counts the same, and is split among the objects that it sends to.
     */
    public static Taping of(Fingerprints wiring, byte[] encoded, long pooledBytes) {
        double[] saved = objectsSaved(wiring);
        Arrays.setAll(saved, id -> saved[id] - 1 + OWN_WORK);
        withinCycles(wiring).forEach(id -> saved[id] = 0);
        double all = Math.max(saved.length, Arrays.stream(saved).sum() / MOST_LAYERS);
        return new Taping(
                new Hashing().add(encoded).finish(),
                Arrays.stream(saved)
                        .mapToInt(objects -> (int) Math.ceil(objects / all * WHOLE))
                        .toArray(),
                pooledBytes);
    }

    /** A tape of results saves at least the work of its own object. */
    int shareOfResults(int id) {
        return Math.max(shares[id], WHOLE / shares.length);
    }

    /** Lists the objects that a reply may reach, and that lead to one that may reply. No tape can feed those while a {@link Cut} guesses. */
    private static IntStream withinCycles(Fingerprints wiring) {
        var upstream = new Edges(wiring.size(), id -> wiring.of(id).senders());
        List<Boolean> mayReply =
                wiring.kinds().stream().map(Fingerprints.Kind::mayReply).toList();
        int[] repliers = IntStream.range(0, wiring.size())
                .filter(id -> mayReply.get(wiring.of(id).kind()))
                .toArray();
        BitSet within = upstream.reachedFrom(Arrays.stream(repliers));
        within.and(upstream.reversed().reachedFrom(Arrays.stream(repliers).flatMap(upstream::from)));
        return within.stream().filter(id -> !mayReply.get(wiring.of(id).kind()));
    }

    /** Walks upstream, depth first. A sender that closes a cycle counts only for itself. */
    private static double[] objectsSaved(Fingerprints wiring) {
        int[] receivers = new int[wiring.size()];
        wiring.objects().forEach(object -> Arrays.stream(object.senders()).forEach(sender -> receivers[sender]++));
        double[] saved = new double[receivers.length];
        int[] done = new int[receivers.length];
        int[] path = new int[receivers.length];
        for (int first = 0; first < saved.length; first++) {
            int depth = saved[first] == 0 ? 0 : -1;
            path[0] = first;
            saved[first] = Math.max(1, saved[first]);
            while (depth >= 0) {
                int id = path[depth];
                int[] senders = wiring.of(id).senders();
                if (done[id] == senders.length) {
                    depth--;
                } else if (saved[senders[done[id]]] == 0) {
                    path[++depth] = senders[done[id]];
                    saved[path[depth]] = 1;
                } else {
                    int sender = senders[done[id]++];
                    boolean isWhole = done[sender] == wiring.of(sender).senders().length;
                    saved[id] += (isWhole ? saved[sender] : 1) / receivers[sender];
                }
            }
        }
        return saved;
    }
}
