package idem.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Input;
import idem.api.InputFile;
import idem.api.Program;
import idem.api.Table;
import idem.api.Wiring;
import idem.api.data.Dataset;
import idem.api.data.Pipeline;
import idem.reference.Rehearsal;
import idem.testkit.simulation.Claims.Claim;
import idem.testkit.simulation.Claims.Policy;
import idem.verifier.MemoryInput;
import idem.verifier.outcome.History;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Parallel collections give what plain loops do, and the same bytes however their input and their work are divided. */
class CollectionsTest {
    private static final long PLENTY = 1L << 30;

    @ParameterizedTest
    @CsvSource({"0, 3, 1000000", "1, 3, 1000000", "777, 32, 1000000000", "777, 5, 20000", "130, 2, 1"})
    void eachOperationGivesWhatAPlainLoopDoes(int count, int workers, long memoryBytes) {
        Claims tables = new Claims(count);
        List<Claim> claims = tables.claims;
        Rehearsal run =
                rehearse(Claims.EachOperation.class, tables.input(workers, memoryBytes, 12, ".parquet", ".csv"));

        List<String> steps = new ArrayList<>();
        StringBuilder ids = new StringBuilder("ids ");
        Map<String, List<String>> byYear = new HashMap<>();
        Map<String, List<String>> joined = new HashMap<>();
        Map<String, List<String>> leftJoined = new HashMap<>();
        for (Claim claim : claims) {
            for (int at = 0; claim.id() % 3 > 0 && at < claim.id() % 4 % 3; at++) {
                steps.add((at == 0 ? claim.id() : -claim.policy()) + "/" + count);
            }
            ids.append(claim.id()).append(' ');
            byYear.merge("" + claim.year(), List.of(claim.id() + " "), (a, b) -> List.of(a.getFirst() + b.getFirst()));
            List<Policy> matches = having(tables.policies, Policy::policy, claim.policy());
            for (Policy policy : matches) {
                add(joined, claim.policy(), claim.id() + " " + policy.limit());
                add(leftJoined, claim.policy(), claim.id() + " " + Optional.of(policy));
            }
            if (matches.isEmpty()) {
                add(leftJoined, claim.policy(), claim.id() + " " + Optional.empty());
            }
        }
        Map<String, List<String>> byRegion = new HashMap<>();
        claims.stream()
                .map(Claim::region)
                .distinct()
                .forEach(region -> add(byRegion, region, "" + having(claims, Claim::region, region)));
        Map<String, List<String>> both = new HashMap<>();
        Stream.concat(
                        claims.stream().map(Claim::policy),
                        tables.policies.stream().map(Policy::policy))
                .distinct()
                .forEach(key -> add(
                        both,
                        key,
                        having(claims, Claim::policy, key) + " " + having(tables.policies, Policy::policy, key)));
        Comparator<Claim> byYearAndRegion = Comparator.comparing(
                        Claim::year, Comparator.nullsFirst(Comparator.<Integer>naturalOrder()))
                .thenComparing(Claim::region);

        assertThat(run.text("steps")).isEqualTo(steps.toString());
        assertThat(run.text("reduce")).isEqualTo(ids.toString());
        assertThat(run.text("collect"))
                .isEqualTo(claims.stream().map(Claim::id).toList().toString());
        assertThat(lines(run, "groupBy.parquet")).isEqualTo(byRegion);
        assertThat(lines(run, "reduceByKey.parquet")).isEqualTo(byYear);
        assertThat(lines(run, "coGroup.parquet")).isEqualTo(both);
        assertThat(lines(run, "join.parquet")).isEqualTo(joined);
        assertThat(lines(run, "leftJoin.parquet")).isEqualTo(leftJoined);
        assertThat(run.text("distinct"))
                .isEqualTo(claims.stream()
                        .map(Claim::policy)
                        .distinct()
                        .sorted()
                        .toList()
                        .toString());
        assertThat(run.text("sortBy"))
                .isEqualTo(claims.stream()
                        .sorted(Comparator.comparing(Claim::policy))
                        .toList()
                        .toString());
        assertThat(run.text("sortByDescending"))
                .isEqualTo(claims.stream()
                        .sorted(byYearAndRegion.reversed())
                        .toList()
                        .toString());
    }

    @Test
    void bracketsDependOnNeitherTheFilesNorTheWorkersNorThePasses() {
        Claims tables = new Claims(5_000);
        Rehearsal whole = rehearse(Claims.Brackets.class, tables.input(32, PLENTY, 1, ".parquet"));
        long fromTheLeft = 0;
        double sum = 0;
        for (Claim claim : tables.claims) {
            fromTheLeft = Claims.bracket(fromTheLeft, claim.id());
            sum += claim.loss();
        }
        assertThat(whole.text("tree")).as("brackets that show").isNotEqualTo("" + fromTheLeft);
        assertThat(Double.parseDouble(whole.text("sum")) / sum).isBetween(1 - 1e-12, 1 + 1e-12);

        Rehearsal inPasses = rehearse(Claims.Brackets.class, tables.input(32, 60_000, 1, ".parquet"));
        assertThat(requests(inPasses)).as("several passes").isGreaterThan(2 * requests(whole));
        for (Rehearsal other : List.of(
                inPasses,
                rehearse(Claims.Brackets.class, tables.input(32, PLENTY, 23, ".parquet", ".csv.gz", ".csv")),
                rehearse(Claims.Brackets.class, tables.input(1, PLENTY, 2, ".csv")),
                rehearse(Claims.Brackets.class, tables.input(7, 100_000, 150, ".parquet")))) {
            assertThat(other.results()).containsExactlyEntriesOf(whole.results());
        }
    }

    @ParameterizedTest
    @CsvSource({"4, 1000000000, 8", "2, 9000, 3"})
    void aChainOfShufflesSurvivesFaults(int workers, long memoryBytes, int schedules) {
        Claims tables = new Claims(120);
        Subject subject = new Workload(
                        Claims.Chain.class, tables.input(workers, memoryBytes, 3, ".parquet", ".csv"), "")
                .subject();

        assertThat(subject.outcome().reportWithTraces()).isEmpty();
        assertThat(new String(subject.results().get("totals.csv"), UTF_8)).isEqualTo(chained(tables));
        assertThat(subject.outcome().requestsByMethod().containsKey("Worker.stream"))
                .isEqualTo(memoryBytes < 1_000_000);
        assertThat(Campaign.run(subject, 0, schedules, 2).failures()).isEmpty();
    }

    @Test
    void allThatTheyHoldCanBeRestoredAtEveryWait() {
        Subject subject = new Workload(
                        Claims.EachOperation.class, new Claims(6).input(2, PLENTY, 2, ".parquet", ".csv"), "")
                .subject();
        assertThat(subject.outcome().reportWithTraces()).isEmpty();
        assertThat(Simulation.runWithRoundTrips(subject).violations()).isEmpty();
    }

    /** All the keys with the same exclusive or of their halves have one hash. */
    public static final class SharedHashes implements Program {
        static long keyOf(long number) {
            return number % 40 << Integer.SIZE | number % 37;
        }

        static boolean isOnTheRight(long number) {
            return number < 50 || number % 300 == 0;
        }

        @Override
        public void wire(Wiring wiring) {
            Pipeline data = Pipeline.of(wiring).withWorkers(2);
            Dataset<Long> all = data.range(0, 3_000);
            var sums = all.reduceByKey(SharedHashes::keyOf, number -> number, Long::sum)
                    .map(sum -> sum.key() + "=" + sum.value())
                    .toList();
            var pairs = all.leftJoin(
                            all.filter(SharedHashes::isOnTheRight),
                            SharedHashes::keyOf,
                            SharedHashes::keyOf,
                            (left, right) -> left + "&" + right.orElse(-1L))
                    .toList();
            data.publish(
                    out -> out.publish("all", String.join(" ", sums.get()) + " " + String.join(" ", pairs.get())),
                    "all");
        }
    }

    @Test
    void keysThatShareAHashStayApart() {
        Map<Long, Long> sums = new HashMap<>();
        List<String> expected = new ArrayList<>();
        List<Long> rights = LongStream.range(0, 3_000)
                .filter(SharedHashes::isOnTheRight)
                .boxed()
                .toList();
        for (long left = 0; left < 3_000; left++) {
            sums.merge(SharedHashes.keyOf(left), left, Long::sum);
            List<Long> matches = having(rights, SharedHashes::keyOf, SharedHashes.keyOf(left));
            for (long right : matches.isEmpty() ? List.of(-1L) : matches) {
                expected.add(left + "&" + right);
            }
        }
        sums.forEach((key, sum) -> expected.add(key + "=" + sum));

        assertThat(Stream.of(rehearse(SharedHashes.class, MemoryInput.EMPTY)
                                .text("all")
                                .split(" ", -1))
                        .sorted()
                        .toList())
                .isEqualTo(expected.stream().sorted().toList());
    }

    /** All its keys have one hash, and each fails the run once it has been compared with a quarter as many as there are. */
    public static final class OneHash implements Program {
        static final int KEYS = 2_000;

        record Key(long id, int[] comparisons) implements Comparable<Key> {
            @Override
            public boolean equals(Object other) {
                if (++comparisons[0] > KEYS / 4) {
                    throw new IllegalStateException("the key " + id + " is searched for among all the others");
                }
                return other instanceof Key key && key.id == id;
            }

            @Override
            public int hashCode() {
                return 0;
            }

            @Override
            public int compareTo(Key other) {
                return Long.compare(id, other.id);
            }
        }

        @Override
        public void wire(Wiring wiring) {
            Pipeline data = Pipeline.of(wiring).withWorkers(2);
            var keys = data.range(0, 10 * KEYS)
                    .reduceByKey(number -> new Key(number % KEYS, new int[1]), _ -> 1, Integer::sum)
                    .filter(count -> count.value() == 10)
                    .count();
            data.publish(out -> out.publish("keys", "" + keys.get()), "keys");
        }
    }

    @Test
    void comparableKeysThatShareAHashAreNotSearchedOneByOne() {
        assertThat(rehearse(OneHash.class, MemoryInput.EMPTY).text("keys")).isEqualTo("" + OneHash.KEYS);
    }

    /** The hot key has more than one segment of rows, and the table has several row groups. */
    @Test
    void aHotKeyIsJoinedAlikeWhetherItIsHeldOrStreamed() {
        Claims tables = new Claims(300_000);
        Map<Integer, Long> limits = new HashMap<>();
        tables.policies.forEach(policy -> limits.merge(policy.policy(), policy.limit(), Long::sum));
        long sum = 0;
        for (Claim claim : tables.claims) {
            sum += claim.id() * limits.getOrDefault(claim.policy(), 0L);
        }
        Rehearsal held = rehearse(Claims.HotJoin.class, tables.input(8, PLENTY, 1, ".parquet"));
        Rehearsal streamed = rehearse(Claims.HotJoin.class, tables.input(3, 5 << 20, 3, ".parquet"));

        assertThat(held.text("both")).startsWith("[" + sum + ", ").isEqualTo(streamed.text("both"));
        assertThat(held.text("both")).as("the brackets of earlier releases").endsWith(" 1558422648088427672]");
        assertThat(held.outcome().requestsByMethod()).doesNotContainKey("Worker.stream");
        assertThat(streamed.outcome().requestsByMethod()).containsKey("Worker.stream");
    }

    /**
     * These are not worked out by a judge. They are what users' runs have given, so a change to one is a change to users' results, and
     * needs a step in the changelog.
     */
    @Test
    void bracketsAndTheOrderOfKeysAreThoseOfEarlierReleases() {
        Rehearsal small = rehearse(Claims.Brackets.class, new Claims(5_000).input(4, PLENTY, 1, ".parquet"));
        Rehearsal large = rehearse(Claims.LargeBrackets.class, MemoryInput.EMPTY);
        Map<String, String> pinned = new TreeMap<>();
        Stream.of("sum", "tree", "grouped", "sorted").forEach(name -> pinned.put(name, small.text(name)));
        pinned.put("byKey", "" + small.text("byKey").hashCode());
        large.results().keySet().forEach(name -> pinned.put(name, large.text(name)));

        assertThat(pinned)
                .hasToString("{blocks=7974843762954412153, buckets=7473752863129743875, byKey=566374412,"
                        + " copies=-365516681574334648, fewer=133579091407534023, grouped=-707454988386215199,"
                        + " sorted=3239985525299194853, sum=6.597712131890008E13, tree=5041084722699931302}");
    }

    private static String chained(Claims tables) {
        long[] shares = new SplittableRandom(1).longs(500, 0, 9).toArray();
        Map<Integer, Long> limits = new HashMap<>();
        tables.policies.forEach(policy -> limits.merge(policy.policy(), policy.limit(), Long::sum));
        Map<Integer, Long> totals = new TreeMap<>();
        for (Claim claim : tables.claims) {
            if (limits.containsKey(claim.policy())) {
                totals.merge(claim.id() % 7, limits.get(claim.policy()) * shares[claim.id() % 500], Long::sum);
            }
        }
        StringBuilder text = new StringBuilder("policy,limit\n");
        totals.forEach((key, total) -> text.append(key + "," + total + "\n"));
        return text.toString();
    }

    private static Rehearsal rehearse(Class<? extends Program> program, Input input) {
        Rehearsal run = Rehearsal.of(program, input);
        assertThat(run.outcome().reportWithTraces()).isEmpty();
        return run;
    }

    private static long requests(Rehearsal run) {
        return run.outcome().histories().stream().mapToLong(History::served).sum();
    }

    private static <T> List<T> having(List<T> rows, Function<T, Object> key, Object wanted) {
        return rows.stream().filter(row -> key.apply(row).equals(wanted)).toList();
    }

    private static void add(Map<String, List<String>> lines, Object key, String value) {
        lines.computeIfAbsent(key.toString(), _ -> new ArrayList<>()).add(value);
    }

    /** The order of the keys is left open, but not that of each key's lines. */
    private static Map<String, List<String>> lines(Rehearsal run, String name) {
        Map<String, List<String>> lines = new HashMap<>();
        for (Table table = Table.open(InputFile.of(name, run.results().get(name))); table.next(); ) {
            add(lines, table.text("key"), table.text("value"));
        }
        return lines;
    }
}
