import idem.api.Program;
import idem.api.Wiring;
import idem.api.data.Dataset;
import idem.api.data.Pipeline;

/** The two queries of {@code claims.Peers}, with Idem's parallel collections. */
public final class Queries {
    record Claim(long policy, double loss) {}

    record Policy(long id, long region, double share) {}

    record Total(long id, double loss) {}

    public static final class GroupBy implements Program {
        @Override
        public void wire(Wiring wiring) {
            pipeline(wiring)
                    .read("claims.parquet", Claim.class)
                    .reduceByKey(Claim::policy, Claim::loss, Double::sum)
                    .map(policy -> new Total(policy.key(), policy.value()))
                    .write("totals.parquet", Total.class);
        }
    }

    public static final class Join implements Program {
        @Override
        public void wire(Wiring wiring) {
            Pipeline data = pipeline(wiring);
            Dataset<Policy> policies = data.read("policies.parquet", Policy.class);
            data.read("claims.parquet", Claim.class)
                    .join(policies, Claim::policy, Policy::id, (claim, policy) -> new Total(policy.region(), claim.loss() * policy.share()))
                    .reduceByKey(Total::id, Total::loss, Double::sum)
                    .map(region -> new Total(region.key(), region.value()))
                    .write("totals.parquet", Total.class);
        }
    }

    private static Pipeline pipeline(Wiring wiring) {
        return Pipeline.of(wiring).withMemory(wiring.setting("memory_gib", 1L) << 30);
    }
}
