package idem.testkit.simulation;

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
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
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
