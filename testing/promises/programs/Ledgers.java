package probe;

import idem.api.*;
import idem.api.data.*;
import java.util.List;

/**
 * Parallel collections over claims, of which a third have one policy. It joins, groups, sorts, reduces and writes them
 * in several passes, and throws if a join has lost or repeated a row, or a group has its rows out of order.
 */
public final class Ledgers implements Program {
    record Claim(long id, long policy, double loss) {}

    record Policy(long id, String region) {}

    record Share(long claim, String region, double loss) {}

    record Total(String region, double loss) {}

    record Account(long policy, int claims, long digest) {}

    /** Joining two spans is associative, and does not commute. */
    record Span(long from, long to) {
        Span then(Span next) {
            Kit.inTurn(to, next.from);
            return new Span(from, next.to);
        }
    }

    static Account account(Keyed<Long, List<Claim>> group) {
        long last = -1;
        long digest = 0;
        for (Claim claim : group.value()) {
            last = Kit.inTurn(Math.max(last + 1, claim.id()), claim.id()) - 1;
            digest = Kit.mix(digest + claim.id());
        }
        return new Account(group.key(), group.value().size(), digest);
    }

    @Override
    public void wire(Wiring w) {
        int rows = Kit.setting(w, "rows");
        int work = Kit.setting(w, "work");
        Pipeline data = Pipeline.of(w).withWorkers(Kit.setting(w, "workers")).withMemory(Kit.setting(w, "memory"));
        Dataset<Claim> claims = data.read("claims", Claim.class);
        Dataset<Policy> policies =
                data.range(0, Kit.setting(w, "policies")).map(id -> new Policy(id, "region" + Kit.below(id, 40)));
        Dataset<Share> shares = claims.join(policies, Claim::policy, Policy::id, (claim, policy) ->
                new Share(claim.id(), policy.region(), claim.loss() / (3 + Kit.below(Kit.spin(claim.id(), work), 7))));

        shares.reduceByKey(Share::region, Share::loss, Double::sum)
                .map(region -> new Total(region.key(), region.value()))
                .sortBy(Total::region)
                .write("totals.csv", Total.class);
        claims.groupBy(Claim::policy).map(Ledgers::account).write("accounts.csv.gz", Account.class);
        shares.sortByDescending(Share::loss).write("shares.parquet", Share.class);

        Deferred<Span> all = shares.sortBy(Share::claim)
                .map(share -> new Span(share.claim(), share.claim() + 1))
                .reduce(new Span(0, 0), Span::then);
        Deferred<Double> total = claims.map(Claim::loss).reduce(0.0, Double::sum);
        Deferred<Long> large = claims.filter(claim -> claim.loss() > total.get() / rows).count();
        data.publish(results -> {
            Kit.inTurn(rows, all.get().to());
            results.publish("summary", large.get() + " of " + total.get() + "\n");
        }, "summary");
    }
}
