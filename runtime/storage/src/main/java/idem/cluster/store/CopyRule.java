package idem.cluster.store;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One demand that a {@link ReplicationPolicy} makes of a blob's holders, which are named by their disks' numbers. */
public final class CopyRule {
    /**
     * Asks for copies in so many failure domains, on disks of one kind.
     *
     * @param domainOf names a site's failure domain; two copies in one count as one
     * @param reachable how many failure domains have a live disk of that kind
     * @param lack says what to do when too few such disks have room; it is a format for the count and the cause
     */
    record Goal(Predicate<Site> kind, Function<Site, String> domainOf, int domains, int reachable, String lack) {}

    private final Map<Integer, Site> sites;

    private final List<Goal> goals;

    /** The narrowest goals must come first, so that the disks which are chosen for them also serve the wider ones. */
    CopyRule(Map<Integer, Site> sites, Goal... goals) {
        this.sites = sites;
        this.goals = Stream.of(goals).filter(goal -> goal.domains > 0).toList();
    }

    /** Counts holders whether or not they are live, but none that is retired. */
    public boolean isMetBy(Collection<Integer> holders) {
        return goals.stream().allMatch(goal -> isMet(goal, holders));
    }

    /** Says whether a copy on some further live disk would bring the holders nearer to meeting it. */
    public boolean wantsMoreThan(Collection<Integer> holders) {
        return goals.stream()
                .anyMatch(goal -> !isMet(goal, holders)
                        && domains(goal, holders, Site::live).size() < goal.reachable);
    }

    /** Picks the disks to add to some holders, from candidates of which the best come first. */
    List<Disk> additions(Collection<Integer> holders, List<Disk> candidates) {
        List<Integer> all = new ArrayList<>(holders);
        List<Disk> added = new ArrayList<>();
        for (Goal goal : goals) {
            Set<String> covered = domains(goal, all, _ -> true);
            for (int i = 0; i < candidates.size() && covered.size() < goal.domains; i++) {
                Site site = sites.get(candidates.get(i).id());
                if (site != null && goal.kind.test(site) && covered.add(goal.domainOf.apply(site))) {
                    all.add(site.disk().id());
                    added.add(site.disk());
                }
            }
        }
        return added;
    }

    /** Says why it can't be met without the disks that have refused a copy, if it can't. */
    Optional<String> shortage(Set<Integer> refusing, String cause) {
        List<Integer> able =
                sites.keySet().stream().filter(disk -> !refusing.contains(disk)).toList();
        return goals.reversed().stream()
                .filter(goal -> !isMet(goal, able))
                .findFirst()
                .map(goal -> goal.lack.formatted(goal.domains, cause));
    }

    private boolean isMet(Goal goal, Collection<Integer> holders) {
        return domains(goal, holders, _ -> true).size() >= goal.domains;
    }

    private Set<String> domains(Goal goal, Collection<Integer> holders, Predicate<Site> counted) {
        Set<String> domains = new HashSet<>();
        for (int holder : holders) {
            Site site = sites.get(holder);
            if (site != null && goal.kind.test(site) && counted.test(site)) {
                domains.add(goal.domainOf.apply(site));
            }
        }
        return domains;
    }
}
