package idem.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Column;
import idem.api.Future;
import idem.api.Idem;
import idem.api.Input;
import idem.api.InputFile;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Split;
import idem.api.Table;
import idem.api.TableWriter;
import idem.api.Wiring;
import idem.examples.rollup.Rollup;
import idem.testkit.junit.Answer;
import idem.testkit.junit.SimulatedTest;
import idem.testkit.junit.Simulator;
import idem.verifier.FolderInput;
import idem.verifier.MemoryInput;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Files and splits travel, and open tables and writers are restored from checkpoints, with the reference's bytes. */
class TablesTest {
    private static final Input CLAIMS = new FolderInput(Path.of("src/test/inputs/rollup"));

    /** DuckDB wrote the claims, and worked out {@code expected.csv} from them. */
    @SimulatedTest(schedules = 10)
    void theRollupGivesDuckDbsTotals(Simulator simulator) {
        Answer answer = simulator.run(Rollup.class, CLAIMS);
        assertThat(rowsOf(Table.open(
                        InputFile.of("totals.parquet", answer.results().get("totals.parquet")))))
                .hasSizeGreaterThan(10)
                .isEqualTo(rowsOf(Table.open(CLAIMS, "expected.csv")));
    }

    @SimulatedTest(schedules = 10)
    void objectsKeepTablesAndWritersThroughFaults(Simulator simulator) {
        Answer answer = simulator.run(Copies.class, CLAIMS);
        for (int copy = 0; copy < Copies.SOURCES.size(); copy++) {
            String name = Copies.COPIES.get(copy);
            Table source = Table.open(CLAIMS, Copies.SOURCES.get(copy));
            Table written =
                    Table.open(new MemoryInput(Map.of(name, answer.results().get(name))), name);
            assertThat(written.texts("region")).isEqualTo(source.texts("region"));
            assertThat(written.texts("date")).isEqualTo(source.texts("date"));
        }
        assertThat(answer.text("seen.txt")).matches("5000( ?java.lang.Object@1 1)+");
    }

    @Test
    void theyAreRestoredAtEveryPoll() {
        assertThat(Simulation.runWithRoundTrips(new Workload(Copies.class, CLAIMS, "").subject())
                        .violations())
                .isEmpty();
    }

    @SimulatedTest(schedules = 3)
    void aDamagedPageFailsAlikeOnBothExecutors(Simulator simulator) {
        byte[] damaged = CLAIMS.bytes("claims-1.parquet");
        damaged[5] ^= 0x55;
        Answer answer = simulator.runToAnyEnd(Rollup.class, new MemoryInput(Map.of("claims.parquet", damaged)));
        assertThat(answer.outcome().failures().toString())
                .contains("claims.parquet: the page of the column region at byte 4 is damaged");
    }

    /** A restored cursor reads its window or its page again, where the reference's has been left half way by the exception. */
    @Test
    void aProgramThatReadsOnAfterARefusalSeesTheSameAcrossRestores() {
        Map<String, byte[]> files = new TreeMap<>();
        for (int place : new int[] {5, 150, 700, 1_500, 3_000, 6_000, 12_000}) {
            byte[] damaged = CLAIMS.bytes("claims-1.parquet");
            Arrays.fill(damaged, place, place + 40, (byte) -1);
            files.put(place + ".parquet", damaged);
        }
        String rows = ("n".repeat(200) + ",2027-01-01\n").repeat(309);
        for (String bad : List.of("a\n", "a,b,c\n", "a,\"b\"c\n", "long" + "g".repeat(99) + ",\"open\n")) {
            files.put(files.size() + ".csv", ("region,date\n" + rows + bad + rows).getBytes(UTF_8));
        }
        Subject subject = new Workload(ReadsOn.class, new MemoryInput(files), "").subject();

        assertThat(new String(subject.results().get("seen.txt"), UTF_8))
                .contains(
                        "column region at",
                        "column date at",
                        "found 1",
                        "found 3",
                        "after its closing quote",
                        "never closed");
        assertThat(Simulation.runWithRoundTrips(subject).violations()).isEmpty();
    }

    @Test
    void aNestedSplitTravelsAndAListsElementsAreRestored() {
        byte[] file = new FolderInput(Path.of("../../runtime/codecs/src/test/files")).bytes("pyarrow-nested.parquet");
        Subject subject = new Workload(Lists.class, new MemoryInput(Map.of("year=7/t.parquet", file)), "").subject();

        assertThat(new String(subject.results().get("seen.txt"), UTF_8))
                .isEqualTo("[7 10 1970-01-02, 7 20 1970-01-03, 7 21 1970-01-03]");
        assertThat(Simulation.runWithRoundTrips(subject).violations()).isEmpty();
    }

    /** Lists the claims in the first rows. */
    public static final class Lists implements Program {
        public interface Reader {
            void read(Split split);
        }

        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("seen.txt");
            Reader reader = split -> {
                List<String> seen = new ArrayList<>();
                for (Table rows = Table.open(split); rows.next() && rows.row() < 4; ) {
                    for (Table claims = rows.elements("claims"); claims.next(); ) {
                        seen.add(rows.longInteger("year") + " " + claims.longInteger("claims.id") + " "
                                + claims.date("claims.day"));
                    }
                }
                results.publish("seen.txt", seen.toString());
            };
            wiring.create("reader", Reader.class, reader)
                    .read(Table.splits(wiring.input().file("year=7/t.parquet"), 1, "claims", "year")
                            .getFirst());
        }
    }

    /** Notes all that it sees in each file, and carries on whatever is thrown. */
    public static final class ReadsOn implements Program {
        @Override
        public void wire(Wiring wiring) {
            List<InputFile> files =
                    wiring.input().files().stream().map(wiring.input()::file).toList();
            Publisher results = wiring.publisher("seen.txt");
            wiring.create("reader", Copies.Copier.class, () -> {
                        Set<String> problems = new TreeSet<>();
                        long hash = 0;
                        for (InputFile file : files) {
                            hash += readOn(Table.open(file), file.name().endsWith(".csv") ? 1 : 50, problems);
                        }
                        results.publish("seen.txt", hash + " " + problems);
                    })
                    .copy();
        }

        private static long readOn(Table rows, int stride, Set<String> problems) {
            long hash = 0;
            for (int step = 0; step < (stride == 1 ? 1_000 : 300); step++) {
                String seen;
                try {
                    seen = step % 3 == 0
                            ? "moved "
                                    + IntStream.range(0, stride)
                                            .filter(_ -> rows.next())
                                            .count()
                            : rows.text(step % 3 == 1 ? "region" : "date");
                } catch (RuntimeException e) {
                    seen = e.toString();
                    problems.add(seen);
                }
                hash = 31 * hash + seen.hashCode();
            }
            return hash;
        }
    }

    private static List<String> rowsOf(Table table) {
        List<String> rows = new ArrayList<>();
        while (table.next()) {
            rows.add(table.columns().stream().map(table::text).collect(Collectors.joining(",")));
        }
        return rows;
    }

    /** Each copier is wired with an open table and a writer, and copies some rows in each request. */
    public static final class Copies implements Program {
        static final List<String> SOURCES = List.of("claims-1.parquet", "claims-2.csv.gz", "claims-1.parquet");
        static final List<String> COPIES = List.of("copy.csv.gz", "copy.parquet", "copy.csv");
        private static final Column[] COLUMNS = {Column.text("region"), Column.date("date")};

        public interface Copier {
            void copy();
        }

        public interface Counter {
            void count(InputFile file);
        }

        record Part(Split[] splits) {}

        @Override
        public void wire(Wiring wiring) {
            for (int copy = 0; copy < COPIES.size(); copy++) {
                String name = COPIES.get(copy);
                Table rows = Table.open(wiring.input(), SOURCES.get(copy));
                wiring.create(
                                name,
                                Copier.class,
                                new Copying(rows, TableWriter.of(name, COLUMNS), name, wiring.publisher(name)))
                        .copy();
            }
            Publisher results = wiring.publisher("seen.txt");
            wiring.create("counter", Counter.class, file -> results.publish("seen.txt", seen(file)))
                    .count(wiring.input().file(SOURCES.getFirst()));
        }

        /** Nothing that a program can ask of these objects may show an address. */
        private static String seen(InputFile file) {
            int rows = 0;
            StringBuilder seen = new StringBuilder();
            for (Split split : Table.splits(file, 1, "region")) {
                Future<Integer> count = Idem.task(Copies::count, new Part(new Split[] {split}));
                rows += count.get();
                for (Object object :
                        List.of(file, split, Table.open(split), COLUMNS[0], TableWriter.of("t.csv", COLUMNS))) {
                    seen.append(" ").append(object).append(" ").append(object.hashCode());
                }
                seen.append(split.toString()).append(" ").append(file.hashCode());
            }
            return rows + seen.toString();
        }

        private static Integer count(Part part) {
            return Table.open(part.splits()[0]).texts("region").length;
        }

        private record Copying(Table rows, TableWriter table, String name, Publisher results) implements Copier {
            @Override
            public void copy() {
                for (int row = 0; row < 100; row++) {
                    if (!rows.next()) {
                        results.publish(name, table.finish());
                        return;
                    }
                    table.add(rows.text("region")).add(rows.date("date")).endRow();
                }
                Idem.self(Copier.class).copy();
            }
        }
    }
}
