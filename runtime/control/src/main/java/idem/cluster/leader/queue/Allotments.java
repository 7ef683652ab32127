package idem.cluster.leader.queue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Gives concurrent runs nodes of their own, where there are enough. Nodes are named by their disks, so one that restarts goes back to
 * its run. Growing costs a run little, but to shrink it must be placed again. So nodes are taken from runs only for one that has under
 * two thirds of its share.
 */
final class Allotments {
    static final int LEAST_NODES_PER_RUN = 4;

    /** The nodes of a run that has ended are kept so long for the next in the queue. A shortage must last as long, unless it is a newcomer's. */
    static final long STEADY_MS = 3000;

    /**
     * A run that should have nodes of its own.
     *
     * @param weight its claim against the others
     * @param mostNodes how many it could use
     * @param owners the nodes that have its shards
     */
    record Tenant(long run, int weight, int mostNodes, Set<Integer> owners) {}

    private final Map<Long, Set<Integer>> byRun = new TreeMap<>();
    private List<Long> tenantsBefore = List.of();
    private long steadySinceMs;
    private long contentAtMs;

    /** Returns the nodes of a run, or none if it may use all. */
    Set<Integer> of(long run) {
        return Set.copyOf(byRun.getOrDefault(run, Set.of()));
    }

    /** Says whether no run has come or gone for a while. */
    boolean isSteady(long nowMs) {
        return nowMs - steadySinceMs >= STEADY_MS;
    }

    /**
     * Takes the tenants, the earliest first, and the nodes that may be allotted, in the grid's order. A node that is not among
     * those stays with its run, and does not count.
     */
    void review(List<Tenant> tenants, List<Integer> nodes, long nowMs) {
        List<Long> runs = tenants.stream().map(Tenant::run).toList();
        if (!runs.equals(tenantsBefore)) {
            tenantsBefore = runs;
            steadySinceMs = nowMs;
        }
        byRun.keySet().retainAll(runs);
        boolean isSteady = isSteady(nowMs);
        boolean isAlone = tenants.size() < 2;
        if (nodes.size() < LEAST_NODES_PER_RUN * Math.max(2, tenants.size()) || (isAlone && isSteady)) {
            byRun.clear();
        } else if (!isAlone) {
            divide(tenants, nodes, isSteady, nowMs);
        }
    }

    private void divide(List<Tenant> tenants, List<Integer> nodes, boolean isSteady, long nowMs) {
        Map<Tenant, Integer> shares = shares(tenants, nodes.size());
        Set<Integer> usable = Set.copyOf(nodes);
        List<Tenant> newcomers =
                tenants.stream().filter(run -> !byRun.containsKey(run.run())).toList();
        newcomers.forEach(run -> byRun.put(run.run(), new TreeSet<>(run.owners())));
        growTo(shares, isSteady ? tenants : newcomers, nodes, usable);

        Map<Integer, Long> holders = byRun.values().stream()
                .flatMap(Set::stream)
                .collect(Collectors.groupingBy(node -> node, Collectors.counting()));
        boolean anyIsShort = tenants.stream().anyMatch(run -> {
            long own = nodesOf(run).stream()
                    .filter(node -> usable.contains(node) && holders.getOrDefault(node, 0L) == 1)
                    .count();
            return 3 * own < 2L * shares.getOrDefault(run, 0);
        });
        if (anyIsShort && (!newcomers.isEmpty() || (isSteady && nowMs - contentAtMs >= STEADY_MS))) {
            shrinkTo(shares, tenants, nodes, usable);
            growTo(shares, tenants, nodes, usable);
            anyIsShort = false;
        }
        contentAtMs = anyIsShort ? contentAtMs : nowMs;
    }

    private void growTo(Map<Tenant, Integer> shares, List<Tenant> growing, List<Integer> nodes, Set<Integer> usable) {
        Set<Integer> taken = byRun.values().stream().flatMap(Set::stream).collect(Collectors.toSet());
        for (Tenant run : growing) {
            Set<Integer> own = nodesOf(run);
            long lacking = shares.getOrDefault(run, 0)
                    - own.stream().filter(usable::contains).count();
            nodes.stream()
                    .filter(node -> !taken.contains(node))
                    .limit(Math.max(0, lacking))
                    .forEach(own::add);
            taken.addAll(own);
        }
    }

    /** Those with the fewest nodes choose first, and a run keeps the nodes that have its shards, so that fewer are placed again. */
    private void shrinkTo(Map<Tenant, Integer> shares, List<Tenant> tenants, List<Integer> nodes, Set<Integer> usable) {
        Set<Integer> taken = new HashSet<>();
        List<Tenant> smallestFirst = new ArrayList<>(tenants);
        smallestFirst.sort(Comparator.comparingInt(run -> nodesOf(run).size()));
        for (Tenant run : smallestFirst) {
            Set<Integer> own = nodesOf(run);
            int share = shares.getOrDefault(run, 0);
            boolean keepsOwners = run.owners().stream().filter(usable::contains).count() <= share;
            Set<Integer> kept = nodes.stream()
                    .filter(node -> own.contains(node) && !taken.contains(node))
                    .sorted(Comparator.comparing(
                            node -> keepsOwners && !run.owners().contains(node)))
                    .limit(share)
                    .collect(Collectors.toSet());
            own.retainAll(kept);
            taken.addAll(kept);
        }
    }

    /** Deals the nodes one at a time, each to the run that has fewest for its weight and can use another. */
    private static Map<Tenant, Integer> shares(List<Tenant> tenants, int nodes) {
        int[] counts = new int[tenants.size()];
        List<Integer> places = new ArrayList<>();
        for (int place = 0; place < counts.length; place++) {
            counts[place] = LEAST_NODES_PER_RUN;
            places.add(place);
        }
        Comparator<Integer> neediest = Comparator.comparing(
                        (Integer place) -> counts[place] >= tenants.get(place).mostNodes())
                .thenComparingDouble(
                        place -> (double) counts[place] / tenants.get(place).weight());
        for (int left = nodes - LEAST_NODES_PER_RUN * counts.length; left > 0; left--) {
            counts[Collections.min(places, neediest)]++;
        }
        return places.stream()
                .collect(Collectors.toMap(tenants::get, place -> counts[place], Integer::sum, HashMap::new));
    }

    private Set<Integer> nodesOf(Tenant run) {
        return Objects.requireNonNull(byRun.get(run.run()));
    }
}
