package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.api.Column;
import idem.api.InvalidInputException;
import idem.api.Program;
import idem.api.Table;
import idem.api.Wiring;
import idem.api.data.Deferred;
import idem.api.data.Pipeline;
import idem.reference.Rehearsal;
import idem.verifier.MemoryInput;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** How parallel collections read and write records, and what they say of a table that does not fit. */
class RecordTablesTest {
    private static final String HEADER = "Annual Limit,n,f,paid,name,peril,day,at,note,spare,price\n";

    enum Peril {
        WIND,
        FLOOD
    }

    /** The program never constructs one itself. */
    record Row(
            long annualLimit,
            int n,
            float f,
            boolean paid,
            String name,
            Peril peril,
            LocalDate day,
            Instant at,
            Optional<String> note,
            Double spare,
            BigDecimal price) {
        Row {
            if (n < 0) {
                throw new IllegalArgumentException("n is negative");
            }
            n *= 2;
        }
    }

    record Price(String name, BigDecimal price) {}

    public static final class Copies implements Program {
        @Override
        public void wire(Wiring wiring) {
            Pipeline.of(wiring)
                    .withWorkers(2)
                    .read("rows-*.csv", Row.class)
                    .sortBy(Row::peril)
                    .write(
                            "out.csv",
                            Row.class,
                            Column.int64("limit"),
                            Column.int32("n"),
                            Column.float32("f"),
                            Column.bool("paid"),
                            Column.text("name"),
                            Column.text("peril"),
                            Column.date("day"),
                            Column.timestamp("at"),
                            Column.text("note"),
                            Column.float64("spare"),
                            Column.decimal("price", 9, 2));
        }
    }

    public static final class GetsTooSoon implements Program {
        @Override
        public void wire(Wiring wiring) {
            Deferred<Long> count = Pipeline.of(wiring).range(0, 3).count();
            System.out.println(count.get());
        }
    }

    public static final class WritesDecimals implements Program {
        @Override
        public void wire(Wiring wiring) {
            Pipeline.of(wiring)
                    .range(0, 3)
                    .map(n -> new Price("", BigDecimal.valueOf(n)))
                    .write("out.csv", Price.class);
        }
    }

    @Test
    void everyTypeIsReadAndWrittenAndTheConstructorRunsOnce() {
        Rehearsal run = Rehearsal.of(
                Copies.class,
                MemoryInput.ofText(Map.of(
                        "rows-10.csv", HEADER + "3,3,0.25,0,c,FLOOD,2027-01-03,2027-01-03T00:00:00Z,,,3\n",
                        "rows-9.csv",
                                HEADER + "1,1,0.5,true,a,flood,2027-01-01,2027-01-01T10:00:00Z,x,1.5,1.25\n"
                                        + "2,2,1.5,false,b,Wind,2027-01-02,2027-01-02T00:00:00Z,,,2\n",
                        "other.csv", "not,these\n")));

        assertThat(run.text("out.csv")).isEqualTo("""
                limit,n,f,paid,name,peril,day,at,note,spare,price
                2,4,1.5,false,b,WIND,2027-01-02,2027-01-02T00:00:00Z,,,2.00
                1,2,0.5,true,a,FLOOD,2027-01-01,2027-01-01T10:00:00Z,x,1.5,1.25
                3,6,0.25,false,c,FLOOD,2027-01-03,2027-01-03T00:00:00Z,,,3.00
                """);
    }

    public static final class WritesByAccessors implements Program {
        record Capped(long loss) {
            @Override
            public long loss() {
                return Math.min(loss, 1);
            }
        }

        @Override
        public void wire(Wiring wiring) {
            Pipeline.of(wiring).range(0, 3).map(Capped::new).write("out.csv", Capped.class);
        }
    }

    @Test
    void aRowIsWrittenAsItsAccessorsShowIt() {
        assertThat(Rehearsal.of(WritesByAccessors.class).text("out.csv")).isEqualTo("loss\n0\n1\n1\n");
    }

    @Test
    void aFloatComponentIsRoundedOnce() {
        String row = "1,1,7.038531E-26,true,a,wind,2027-01-01,2027-01-01T10:00:00Z,x,1.5,1\n";

        assertThat(Rehearsal.of(Copies.class, MemoryInput.ofText(Map.of("rows-1.csv", HEADER + row)))
                        .text("out.csv"))
                .contains(",7.038531E-26,");
    }

    @Test
    void aBadFieldFailsTheRunWithItsLine() {
        assertThat(reportOf("1,1,0.5,true,a,hail,2027-01-01,2027-01-01T10:00:00Z,x,1.5,1"))
                .contains("rows-1.csv:2: peril must be one of WIND, FLOOD");
        assertThat(reportOf("1,,0.5,true,a,wind,2027-01-01,2027-01-01T10:00:00Z,x,1.5,1"))
                .contains("rows-1.csv:2: n must be");
        assertThat(reportOf("1,-1,0.5,true,a,wind,2027-01-01,2027-01-01T10:00:00Z,x,1.5,1"))
                .contains("InvalidInputException: rows-1.csv:2: n is negative");
    }

    @Test
    void theWiringRefusesWhatItCanSee() {
        assertThatThrownBy(() -> Rehearsal.of(Copies.class, MemoryInput.ofText(Map.of("rows-1.csv", "n\n1\n"))))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("has no column annualLimit");
        assertThatThrownBy(() -> Rehearsal.of(Copies.class))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("rows-*.csv");
        assertThatThrownBy(() -> Table.files(MemoryInput.ofText(Map.of("t/_temporary/0/part-0.csv", "n\n")), "t"))
                .hasMessageContaining("a write that did not finish");
        assertThatThrownBy(() -> Rehearsal.of(GetsTooSoon.class)).hasMessageContaining("use Pipeline.publish");
        assertThatThrownBy(() -> Rehearsal.of(WritesDecimals.class))
                .hasMessageContaining("Price.price is a BigDecimal");
    }

    private static String reportOf(String row) {
        Rehearsal run = Rehearsal.of(Copies.class, MemoryInput.ofText(Map.of("rows-1.csv", HEADER + row + "\n")));
        assertThat(run.results()).isEmpty();
        return String.join("\n", run.outcome().report());
    }
}
