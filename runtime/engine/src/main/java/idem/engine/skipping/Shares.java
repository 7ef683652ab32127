package idem.engine.skipping;

import idem.engine.calls.Requests;
import idem.verifier.classes.ApiLibrary;
import idem.verifier.program.WiredObject;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Divides a run's {@link TapeBudget} among its objects, by the work that each one's tape would save: that of the objects upstream, and if ids
 * shift, its own. Nobody knows yet what they will cost, so each counts the same, and is split among the objects that it sends to.
 *
 * @param history of each object, in parts of {@link #WHOLE}
 * @param digesting the objects that also write a tape of {@link Tape#DIGESTS}, as the longs of a bit set
 */
public record Shares(int[] history, long[] digesting) {
    static final int WHOLE = 1 << 24;

    /** An object's own work is saved only if its senders' ids shift. */
    private static final double OWN_WORK = 1.0 / 64;

    /** In a deep graph, each layer's tapes would save nearly all the work again. */
    private static final double MOST_LAYERS = 3;

    /** An object whose tape saves less than so much of one other has senders with many receivers, and is likely to lose that tape. */
    private static final double LITTLE = 0.25;

    public static Shares of(List<WiredObject> objects) {
        var upstream = new Edges(objects.size(), id -> objects.get(id).senders());
        Edges downstream = upstream.reversed();
        int[] order = upstream.targetsFirst();
        int[] components = componentsOf(order, downstream);
        double[] saved = new double[order.length];
        BitSet useless = withinReplyCycles(objects, upstream, downstream);
        var digesting = new BitSet();
        for (int id : order) {
            boolean isInCycle = false;
            for (int sender : objects.get(id).senders()) {
                // The others in its cycle run whenever it has changed.
                isInCycle |= components[sender] == components[id];
                saved[id] += components[sender] == components[id] ? 0 : (1 + saved[sender]) / downstream.count(sender);
            }
            // A stage's worker replies to its driver, which reaches all the others.
            if ((isInCycle && saved[id] < 1)
                    || ApiLibrary.isStageWorker(objects.get(id).type().getName())) {
                useless.set(id);
            }
            digesting.set(id, saved[id] > 0 && saved[id] < LITTLE && !useless.get(id));
        }
        Arrays.setAll(saved, id -> useless.get(id) ? 0 : saved[id] + OWN_WORK);
        double all = Math.max(saved.length, Arrays.stream(saved).sum() / MOST_LAYERS);
        return new Shares(
                Arrays.stream(saved)
                        .mapToInt(own -> (int) Math.ceil(own / all * WHOLE))
                        .toArray(),
                digesting.toLongArray());
    }

    /** It is negative if the object is to have no such tape. Results save their object's work, and digests that of those downstream too. */
    int of(int id, Tape tape) {
        int ownWork = Math.max(history[id], WHOLE / history.length);
        return switch (tape) {
            case HISTORY -> history[id];
            case RESULTS -> ownWork;
            case DIGESTS -> digests(id) ? ownWork : -1;
        };
    }

    boolean digests(int id) {
        return id / Long.SIZE < digesting.length && (digesting[id / Long.SIZE] & (1L << id)) != 0;
    }

    /** Lists the objects that a reply may reach, and that lead to one that may reply. No tape can feed those while a {@link Cut} guesses. */
    private static BitSet withinReplyCycles(List<WiredObject> objects, Edges upstream, Edges downstream) {
        Map<Class<?>, Boolean> mayReply = new HashMap<>();
        int[] repliers = IntStream.range(0, objects.size())
                .filter(id -> mayReply.computeIfAbsent(objects.get(id).type(), Shares::mayReply))
                .toArray();
        BitSet within = upstream.reachedFrom(Arrays.stream(repliers));
        within.and(downstream.reachedFrom(Arrays.stream(repliers).flatMap(upstream::from)));
        Arrays.stream(repliers).forEach(within::clear);
        return within;
    }

    private static boolean mayReply(Class<?> type) {
        return Requests.signaturesOf(type).stream().anyMatch(request -> !request.endsWith(")V"));
    }

    /** Numbers the strongly connected components, as Kosaraju does. Takes the order in which a walk upstream has left the objects. */
    private static int[] componentsOf(int[] order, Edges downstream) {
        int[] components = new int[order.length];
        var unvisited = new ArrayDeque<Integer>();
        for (int place = order.length; place > 0; place--) {
            for (Integer id = order[place - 1]; id != null; id = unvisited.poll()) {
                if (components[id] == 0) {
                    components[id] = place;
                    for (int target : downstream.targetsOf(id)) {
                        if (components[target] == 0) {
                            unvisited.push(target);
                        }
                    }
                }
            }
        }
        return components;
    }
}
