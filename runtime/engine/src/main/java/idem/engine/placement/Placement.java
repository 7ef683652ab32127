package idem.engine.placement;

import idem.engine.errors.Errors;
import idem.engine.ports.Member;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers where one run's shards belong, as the methods of {@link Rebalancer} do. That is only advice. So one that throws is dropped with
 * all that it has learnt, and {@link PlainPlacement} answers until it is {@linkplain #renew renewed}.
 */
public final class Placement {
    private static final String WHAT = "the placement of a run";

    private final int shards;
    private @Nullable Rebalancer rebalancer;

    public Placement(int shards) {
        this.shards = shards;
    }

    /** Takes a new rebalancer, unless it has one. */
    public void renew(Supplier<Rebalancer> fresh) {
        if (rebalancer == null) {
            Errors.survive(WHAT, () -> rebalancer = fresh.get());
        }
    }

    /** Gives the rebalancer news. */
    public void tell(Consumer<Rebalancer> news) {
        Rebalancer adviser = rebalancer;
        if (adviser != null && !Errors.survive(WHAT, () -> news.accept(adviser))) {
            rebalancer = null;
        }
    }

    public Map<Integer, Integer> start(List<Member> members, int lot, double turn) {
        return ask(adviser -> adviser.start(members, lot, turn), () -> PlainPlacement.deal(shards, members));
    }

    public Map<Integer, Integer> deal(List<Member> members) {
        return ask(adviser -> adviser.deal(members), () -> PlainPlacement.deal(shards, members));
    }

    public Map<Integer, Integer> house(int[] owners, List<Member> members, Map<Integer, Integer> successors) {
        return ask(
                adviser -> adviser.house(owners, members, successors),
                () -> PlainPlacement.house(owners, members, members));
    }

    public Map<Integer, Integer> successors(
            int[] owners, List<Member> members, Set<Integer> asking, Map<Integer, Integer> known) {
        return ask(adviser -> adviser.successors(owners, members, asking, known), Map::of);
    }

    /** Even without advice, a node that is being drained gives up its shards. */
    public Map<Integer, Integer> improve(int[] owners, List<Member> members, long nowNs) {
        return ask(
                adviser -> adviser.improve(owners, members, nowNs),
                () -> PlainPlacement.house(owners, Rebalancer.willing(members), members));
    }

    public boolean wouldPart(List<Integer> some, List<Member> members) {
        return ask(
                adviser -> adviser.wouldPart(some, members),
                () -> some.stream()
                                .map(PlainPlacement.deal(shards, members)::get)
                                .distinct()
                                .count()
                        > 1);
    }

    private <T> T ask(Function<Rebalancer, T> question, Supplier<T> plainly) {
        Rebalancer adviser = rebalancer;
        return adviser == null
                ? plainly.get()
                : Errors.orElse(WHAT, () -> question.apply(adviser), () -> {
                    rebalancer = null;
                    return plainly.get();
                });
    }
}
