package idem.engine.partition;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * What each object seems to be for, and which neighbour it should stay with.
 *
 * <p>A merge waits for all its senders, while a queue from one sender can run ahead and travel in bulk. So the cheap
 * place to cut is above an object that feeds a merge, and not below it:
 *
 * <pre>
 * central --> dispatcher --/--> worker --> hub --> central
 * </pre>
 *
 * That holds where most objects feed merges, unless a few nodes would exchange them all in bulk. Otherwise objects stay with
 * their only sender, which keeps requests from queueing on two nodes. Where many nodes exchange them in bulk, their links set
 * the pace. A merge then shares its senders' shard if it fits, so that no recovery can part them.
 *
 * @param merges by object: the merge that it feeds and stays with, or -1
 * @param parents by object: that merge, or else its only sender, or -1
 * @param joinsMerges whether merges that fit are in their senders' shards
 */
record Roles(Role[] roles, int[] merges, int[] parents, boolean joinsMerges) {
    private static final int LEAST_DEGREE = 32;
    private static final int TIMES_USUAL_DEGREE = 8;
    private static final int SHARDS_FED = 4;

    /** Two nodes with this many references between them fill large packets, wherever the graph is cut. */
    private static final int REFERENCES_IN_BULK = 32;

    /** Among so many, some node's link is slow in every round, and a merge with senders on all of them waits for it. */
    private static final int MANY_NODES = 16;

    /** A test that more than one object in this many pass has found the graph's ordinary workers, not its hubs. */
    private static final int RARITY = 16;

    /** Objects of different roles never share a shard, since nothing says how their work compares. */
    enum Role {
        WORKER(1),
        /** The only sender of objects that have mostly gone to be with their merges. */
        DISPATCHER(8),
        /** A few calls upstream or downstream of most of the graph, like a source of events or a final total. */
        CENTRAL(16),
        /** With far more senders than is usual, or with receivers enough to fill several shards. */
        HUB(4);

        private final int workerShardsEach;

        Role(int workerShardsEach) {
            this.workerShardsEach = workerShardsEach;
        }
    }

    /** Dispatchers whose requests are nearly all that crosses get twice their usual shards, which halves their turns and replays. */
    int mostShards(Role role, int workerShards) {
        return Math.ceilDiv((joinsMerges && role == Role.DISPATCHER ? 2 : 1) * workerShards, role.workerShardsEach);
    }

    /** Returns those of some objects that have a role, in the same order. */
    int[] having(Role role, int[] objects) {
        int[] found = new int[objects.length];
        int count = 0;
        for (int object : objects) {
            if (roles[object] == role) {
                found[count++] = object;
            }
        }
        return Arrays.copyOf(found, count);
    }

    static Roles of(Graph graph, int shards, int nodes) {
        Role[] roles = new Role[graph.size()];
        Arrays.fill(roles, Role.WORKER);
        markIfRare(roles, Role.CENTRAL, graph::isCentral);

        int[] merges = mergesFed(graph, roles, nodes);
        int[] parents = new int[graph.size()];
        int[] departed = new int[graph.size()];
        for (int object = 0; object < graph.size(); object++) {
            int sender = graph.soleSender(object);
            parents[object] = merges[object] >= 0 ? merges[object] : sender;
            boolean leavesWorker = merges[object] >= 0 && sender >= 0 && roles[sender] == Role.WORKER;
            if (leavesWorker && 2 * ++departed[sender] > graph.fanOut(sender)) {
                roles[sender] = Role.DISPATCHER;
            }
        }

        long manySenders = Math.max(LEAST_DEGREE, TIMES_USUAL_DEGREE * graph.edges() / graph.size());
        long manyReceivers = Math.max(manySenders, (long) SHARDS_FED * graph.size() / shards);
        int[] feeders = new int[graph.size()];
        IntStream.of(merges).filter(merge -> merge >= 0).forEach(merge -> feeders[merge]++);
        int mostFitting = isInBulk(IntStream.of(feeders).sum(), nodes) ? graph.size() / shards : 0;
        IntPredicate fitsWithFeeders =
                object -> 2 * feeders[object] > graph.fanIn(object) && feeders[object] <= mostFitting;
        markIfRare(
                roles,
                Role.HUB,
                object -> (graph.fanIn(object) >= manySenders && !fitsWithFeeders.test(object))
                        || graph.fanOut(object) >= manyReceivers);
        return new Roles(roles, merges, parents, mostFitting > 0);
    }

    private static int[] mergesFed(Graph graph, Role[] roles, int nodes) {
        int[] merges = new int[graph.size()];
        long feeders = 0;
        for (int object = 0; object < merges.length; object++) {
            int receiver = graph.soleReceiver(object);
            // Everything feeds a central merge, so nothing can be near it. And a reply is no reason to move.
            boolean feeds = receiver >= 0
                    && receiver != graph.soleSender(object)
                    && graph.fanIn(receiver) > 1
                    && roles[receiver] != Role.CENTRAL;
            merges[object] = feeds ? receiver : -1;
            feeders += feeds ? 1 : 0;
        }
        if (2 * feeders < graph.size() || (isInBulk(feeders, nodes) && nodes < MANY_NODES)) {
            Arrays.fill(merges, -1);
        }
        return merges;
    }

    private static boolean isInBulk(long references, int nodes) {
        return references >= (long) REFERENCES_IN_BULK * nodes * nodes;
    }

    private static void markIfRare(Role[] roles, Role role, IntPredicate test) {
        int[] found = IntStream.range(0, roles.length)
                .filter(object -> roles[object] == Role.WORKER && test.test(object))
                .toArray();
        if (found.length <= roles.length / RARITY) {
            IntStream.of(found).forEach(object -> roles[object] = role);
        }
    }
}
