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
 * @param merges by object: the merge that it feeds and stays with, or -1
 * @param parents by object: that merge, or else its only sender, or -1
 */
record Roles(Role[] roles, int[] merges, int[] parents) {
    private static final int LEAST_DEGREE = 32;
    private static final int TIMES_USUAL_DEGREE = 8;
    private static final int SHARDS_FED = 4;

    /** A test that more than one object in this many pass has found the graph's ordinary workers, not its hubs. */
    private static final int RARITY = 16;

    /** Objects of different roles never share a shard, since nothing says how their work compares. */
    enum Role {
        WORKER(1),
        /** A few calls upstream or downstream of most of the graph, like a source of events or a final total. */
        CENTRAL(16),
        /** The only sender of objects that have mostly gone to be with their merges. */
        DISPATCHER(8),
        /** With far more senders than is usual, or with receivers enough to fill several shards. */
        HUB(4);

        private final int workerShardsEach;

        Role(int workerShardsEach) {
            this.workerShardsEach = workerShardsEach;
        }

        int mostShards(int workerShards) {
            return Math.ceilDiv(workerShards, workerShardsEach);
        }
    }

    static Roles of(Graph graph, int shards) {
        Role[] roles = new Role[graph.size()];
        Arrays.fill(roles, Role.WORKER);
        int[] downstream = graph.paths(3, true);
        // One hop fewer, or each collector of a wide layer would count the few sources above it again and again.
        int[] upstream = graph.paths(2, false);
        int most = graph.size() / 2;
        markIfRare(roles, Role.CENTRAL, object -> downstream[object] > most || upstream[object] > most);

        int[] merges = new int[graph.size()];
        int[] parents = new int[graph.size()];
        int[] departed = new int[graph.size()];
        for (int object = 0; object < graph.size(); object++) {
            int receiver = graph.soleReceiver(object);
            int sender = graph.soleSender(object);
            // Everything feeds a central merge, so nothing can be near it. And a reply is no reason to go anywhere.
            boolean feeds =
                    receiver >= 0 && receiver != sender && graph.fanIn(receiver) > 1 && roles[receiver] != Role.CENTRAL;
            merges[object] = feeds ? receiver : -1;
            parents[object] = feeds ? receiver : sender;
            if (feeds && sender >= 0 && roles[sender] == Role.WORKER && 2 * ++departed[sender] > graph.fanOut(sender)) {
                roles[sender] = graph.fanIn(sender) == 1 && graph.fanOut(sender) == 1 ? Role.WORKER : Role.DISPATCHER;
            }
        }

        long manySenders = Math.max(LEAST_DEGREE, TIMES_USUAL_DEGREE * graph.edges() / graph.size());
        long manyReceivers = Math.max(manySenders, (long) SHARDS_FED * graph.size() / shards);
        markIfRare(
                roles, Role.HUB, object -> graph.fanIn(object) >= manySenders || graph.fanOut(object) >= manyReceivers);
        return new Roles(roles, merges, parents);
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
