package idem.testkit.simulation;

import idem.api.Column;
import idem.api.Input;
import idem.api.Program;
import idem.api.Table;
import idem.api.TableWriter;
import idem.api.Wiring;
import idem.api.data.Dataset;
import idem.api.data.Deferred;
import idem.api.data.Keyed;
import idem.api.data.Pipeline;
import idem.verifier.MemoryInput;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Two tables with a hot key, the ways to cut one of them into files, and programs that use parallel collections on them. */
final class Claims {
    record Claim(int id, int policy, String region, double loss, Integer year) {}

    record Policy(int policy, long limit) {}

    record Line(String key, String value) {}

    /** Half of them are for policy 0. The first two regions have one hash. */
    final List<Claim> claims = new ArrayList<>();

    /** Some policies have no row and some have two, and the last few have no claim. */
    final List<Policy> policies = new ArrayList<>();

    Claims(int count) {
        var random = new SplittableRandom(count);
        List<String> regions = List.of("Aa", "BB", "north", "süd", "");
        for (int id = 0; id < count; id++) {
            claims.add(new Claim(
                    id,
                    random.nextBoolean() ? 0 : random.nextInt(1 + count / 4),
                    regions.get(random.nextInt(regions.size())),
                    Math.scalb(random.nextDouble(), random.nextInt(40)),
                    random.nextInt(10) == 0 ? null : 2020 + random.nextInt(5)));
        }
        for (int policy = 0; count > 0 && policy < count / 4 + 5; policy++) {
            for (int copy = 0; copy < (policy + 2) % 3; copy++) {
                policies.add(new Policy(policy, random.nextInt(1_000)));
            }
        }
    }

    /** Cuts the claims into files of uneven lengths, which take the endings in turn. */
    Input input(int workers, long memoryBytes, int parts, String... endings) {
        Map<String, byte[]> files = new TreeMap<>();
        int[] ends = new SplittableRandom(parts)
                .ints(parts - 1, 0, claims.size() + 1)
                .sorted()
                .toArray();
        for (int part = 0; part < parts; part++) {
            String name = "claims/part-" + part + endings[part % endings.length];
            TableWriter table = TableWriter.of(
                    name,
                    Column.int32("id"),
                    Column.int32("policy"),
                    Column.text("region"),
                    Column.float64("loss"),
                    Column.int32("year"));
            for (Claim claim :
                    claims.subList(part == 0 ? 0 : ends[part - 1], part == parts - 1 ? claims.size() : ends[part])) {
                table.add(claim.id).add(claim.policy).add(claim.region).add(claim.loss);
                (claim.year == null ? table.addNull() : table.add(claim.year)).endRow();
            }
            files.put(name, table.finish());
        }
        files.put("claims/_SUCCESS", new byte[0]);
        TableWriter table = TableWriter.of("policies.parquet", Column.int32("policy"), Column.int64("limit"));
        policies.forEach(policy -> table.add(policy.policy).add(policy.limit).endRow());
        files.put("policies.parquet", table.finish());
        files.put(
                "settings.csv",
                ("workers,memory\n" + workers + "," + memoryBytes + "\n").getBytes(StandardCharsets.UTF_8));
        return new MemoryInput(files);
    }

    private abstract static class OnClaims implements Program {
        abstract void describe(Pipeline data, Dataset<Claim> claims, Dataset<Policy> policies);

        @Override
        public void wire(Wiring wiring) {
            Table settings = Table.open(wiring.input(), "settings.csv");
            settings.next();
            Pipeline data = Pipeline.of(wiring)
                    .withWorkers(settings.integer("workers", 1, 100))
                    .withMemory(settings.longInteger("memory"));
            describe(data, data.read("claims", Claim.class), data.read("policies.parquet", Policy.class));
        }

        static void publish(Pipeline data, String name, Deferred<?> value) {
            data.publish(results -> results.publish(name, String.valueOf(value.get())), name);
        }
    }

    /** Uses each operation once, with reducers that are associative and that don't commute. */
    public static final class EachOperation extends OnClaims {
        @Override
        void describe(Pipeline data, Dataset<Claim> claims, Dataset<Policy> policies) {
            Deferred<Long> count = claims.count();
            publish(
                    data,
                    "steps",
                    claims.filter(claim -> claim.id % 3 > 0)
                            .flatMap(claim -> List.of(claim.id, -claim.policy).subList(0, claim.id % 4 % 3))
                            .map(number -> number + "/" + count.get())
                            .toList());
            publish(data, "reduce", claims.map(claim -> claim.id + " ").reduce("ids ", String::concat));
            publish(
                    data,
                    "collect",
                    claims.collect(ArrayList<Integer>::new, (ids, claim) -> ids.add(claim.id), List::addAll));
            claims.groupBy(Claim::region)
                    .map(group -> new Line(group.key(), group.value().toString()))
                    .write("groupBy.parquet", Line.class);
            claims.reduceByKey(Claim::year, claim -> claim.id + " ", String::concat)
                    .map(total -> new Line("" + total.key(), total.value()))
                    .write("reduceByKey.parquet", Line.class);
            claims.coGroup(policies, Claim::policy, Policy::policy)
                    .map(both -> new Line("" + both.key(), both.left() + " " + both.right()))
                    .write("coGroup.parquet", Line.class);
            claims.join(
                            policies,
                            Claim::policy,
                            Policy::policy,
                            (claim, policy) -> new Line("" + claim.policy, claim.id + " " + policy.limit))
                    .write("join.parquet", Line.class);
            claims.leftJoin(
                            policies,
                            Claim::policy,
                            Policy::policy,
                            (claim, policy) -> new Line("" + claim.policy, claim.id + " " + policy))
                    .write("leftJoin.parquet", Line.class);
            publish(
                    data,
                    "distinct",
                    claims.map(Claim::policy)
                            .distinct()
                            .sortBy(policy -> policy)
                            .toList());
            publish(data, "sortBy", claims.sortBy(Claim::policy).toList());
            publish(
                    data,
                    "sortByDescending",
                    claims.sortByDescending(Claim::year, Claim::region).toList());
        }
    }

    /** Everything here shows how the work was bracketed, or where a task began. */
    public static final class Brackets extends OnClaims {
        @Override
        void describe(Pipeline data, Dataset<Claim> claims, Dataset<Policy> policies) {
            publish(data, "sum", claims.map(Claim::loss).reduce(0.0, Double::sum));
            publish(data, "tree", claims.map(claim -> (long) claim.id).reduce(0L, Claims::bracket));
            publish(
                    data,
                    "countedByKey",
                    claims.reduceByKey(Claim::policy, _ -> 1, (first, second) -> first + second + nextNumber())
                            .toList());
            publish(data, "counted", claims.map(_ -> nextNumber()).toList());
            publish(
                    data,
                    "byKey",
                    claims.reduceByKey(Claim::policy, claim -> (long) claim.id, Claims::bracket)
                            .toList());
            publish(
                    data,
                    "grouped",
                    claims.groupBy(Claim::policy)
                            .map(group -> (long) group.value().size())
                            .reduce(0L, Claims::bracket));
            publish(
                    data,
                    "sorted",
                    claims.sortBy(Claim::region).map(claim -> (long) claim.id).reduce(0L, Claims::bracket));
        }
    }

    /** A broadcast, a join, a reduction and a sort, one after another. */
    public static final class Chain extends OnClaims {
        @Override
        void describe(Pipeline data, Dataset<Claim> claims, Dataset<Policy> policies) {
            Deferred<long[]> shares = data.broadcast(
                    () -> new SplittableRandom(1).longs(500, 0, 9).toArray());
            claims.join(
                            policies,
                            Claim::policy,
                            Policy::policy,
                            (claim, policy) -> new Policy(claim.id % 7, policy.limit * shares.get()[claim.id % 500]))
                    .reduceByKey(Policy::policy, Policy::limit, Long::sum)
                    .map(total -> new Policy(total.key(), total.value()))
                    .sortBy(Policy::policy)
                    .write("totals.csv", Policy.class);
        }
    }

    /** Gives a join's sum, and a number that shows its order and its brackets. */
    public static final class HotJoin extends OnClaims {
        record Brief(int id, int policy) {}

        @Override
        void describe(Pipeline data, Dataset<Claim> claims, Dataset<Policy> policies) {
            publish(
                    data,
                    "both",
                    data.read("claims", Brief.class)
                            .join(
                                    policies,
                                    Brief::policy,
                                    Policy::policy,
                                    (claim, policy) -> List.of(claim.id * policy.limit, (long) claim.id))
                            .reduce(
                                    List.of(0L, 0L),
                                    (first, second) -> List.of(
                                            first.getFirst() + second.getFirst(),
                                            bracket(first.getLast(), second.getLast()))));
        }
    }

    /** Reaches the rules for full blocks, for more buckets, and for functions and containers that are large. */
    public static final class LargeBrackets implements Program {
        @Override
        public void wire(Wiring wiring) {
            Pipeline data = Pipeline.of(wiring).withWorkers(4);
            Dataset<Long> many = data.range(0, 9_000_000);
            OnClaims.publish(data, "blocks", many.reduce(0L, Claims::bracket));
            OnClaims.publish(
                    data,
                    "buckets",
                    many.filter(n -> n % 100 == 0)
                            .groupBy(n -> n % 7_001)
                            .map(Keyed::key)
                            .reduce(0L, Claims::bracket));
            Deferred<long[]> large = data.broadcast(() -> new long[1 << 19]);
            OnClaims.publish(
                    data,
                    "copies",
                    data.range(0, 300)
                            .groupBy(n -> n)
                            .map(group -> group.key() + large.get()[0])
                            .reduce(0L, Claims::bracket));
            OnClaims.publish(
                    data,
                    "fewer",
                    data.range(0, 512).map(n -> n + large.get()[0]).reduce(0L, Claims::bracket));
        }
    }

    /** Identity hashes are the only state that a function may have. Idem counts them from 1. */
    static int nextNumber() {
        final class Counted {}
        return new Counted().hashCode();
    }

    static long bracket(long first, long second) {
        return Long.rotateLeft(first * 31 + 7, 13) ^ (second * 0x9E3779B97F4A7C15L + 1);
    }
}
