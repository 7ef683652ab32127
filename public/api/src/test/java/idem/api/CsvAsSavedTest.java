package idem.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.api.spi.FileNames;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file as people and spreadsheets save it gives a clean file's rows, or a message that names the cause. */
class CsvAsSavedTest {
    private static Table open(String text, String... columns) {
        return Table.open(InputFile.of("t.csv", text.getBytes(UTF_8)), columns);
    }

    private static Table atLast(String text) {
        Table rows = open(text.replace("/n", "\n"));
        for (int left = rows.remainingRows(); left > 0; left--) {
            rows.next();
        }
        return rows;
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,the_loss,name\n1,1000.5,a\n2,3,b\n",
                "id,the_loss,name\r1,1000.5,a\r2,3,b",
                "\n\nid,the_loss,name\n\n1,1000.5,a\n  \n2,3,b\n\n\n",
                "id,the_loss,name\r\n1,1000.5,a\r\n,,\r\n2,3,b\r\n,,\r\n , ,\r\n",
                "id, the_loss, name\n1, 1000.5, \"a\"\n2, 3, b\n",
                "id ,the_loss ,name \n 1 , 1000.5 ,a\n2,3,b\n",
                "ID,The Loss,Name\n1,1000.5,a\n2,3,b\n",
                "name,notes,the_loss,id,,\na,\"x\ny\",1000.5,1,,\nb,,3,2,,\n",
                "id;the_loss;name\n1;1000.5;a\n2;3;b\n",
                "\"id\";\"the_loss\";\"name\"\n1;1000,5;a\n2;3;b\n",
                "id;the_loss;name\n1;1.000,5;a\n2;3,000;b\n",
                "id;the_loss;name\n1;1\u00a0000,5;a\n2;3;b\n",
                "id\tthe_loss\tname\n1\t1000.5\ta\n\t\t\n2\t3.000\tb\n",
                "id|the_loss|name\n1|1,000.5|a\n2|3|b\n",
                "sep=;\nid;the_loss;name\n1;1000.5;a\n2;3;b\n",
                "sep=,\nid,the_loss,name\n1,\"1,000.5\",a\n2,3,b\n",
                "id,the_loss,name\n1.0,1.0005E+03,a\n2e0,3.,b\n"
            })
    void givesTheCleanFilesRows(String text) {
        for (String[] columns : new String[][] {{}, {"id", "the_loss", "name"}}) {
            assertThat(rowsOf(open(text, columns))).containsExactly("1 1000.5 a", "2 3.0 b");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"Losses,,\n,,\n", "Losses; all of them\n\n", "# Exported: today\n# Source: x\n"})
    void passesOverATitleIfTheColumnsAreNamed(String title) {
        Table rows = open(title + "id,the_loss,name\n1,2,a\nx,3,b\n", "id", "name");
        assertThat(rows.next()).isTrue();
        assertThat(rows.text("name")).isEqualTo("a");
        rows.next();
        assertThatThrownBy(() -> rows.longInteger("id")).hasMessageStartingWith("t.csv:5: id must be");
    }

    @Test
    void otherwiseSaysThatItTookTheTitleForTheHeader() {
        assertThatThrownBy(() -> open("Losses\nid,loss\n1,2\n").next()).hasMessageEndingWith("title above the header");
        assertThatThrownBy(() -> open("Losses,\nid,loss\n1,2\n").numbers("loss"))
                .hasMessage("t.csv:1: the header has no column loss, only Losses,");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            x;y/n1.234;1          | nothing shows whether that has decimals or thousands
            x;y/n1,234;1          | nothing shows whether that has decimals or thousands
            x;y/n1.5;1/n1,5;1/n1.234;1 | nothing shows whether that has decimals or thousands
            x,y/n"1,234",1        | nothing shows whether that has decimals or thousands
            x,y/n"12,5",1         | with a decimal point, since commas separate the fields
            x,y/n"1,23,4",1       | must be a finite decimal number
            x,y/nn/a,1            | must be a finite decimal number
            """)
    void refusesANumberThatCouldBeMisread(String text, String cause) {
        assertThatThrownBy(() -> atLast(text).number("x")).hasMessageContaining(cause);
    }

    @Test
    void refusesADecimalMarkThatChangesAfterTheFirstRows() {
        assertThatThrownBy(
                        () -> open("x;y\n" + "1,5;0\n".repeat(2_000) + "1.5;0").numbers("x"))
                .hasMessageContainingAll("t.csv:2002:", "with a decimal comma, as in the first rows");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1.23457E+11        | may have lost its last ones
            9007199254740992.0 | may have lost its last ones
            1.000              | decimals or thousands
            """)
    void refusesAnIdThatCouldBeAnother(String id, String cause) {
        assertThatThrownBy(() -> atLast("x/n" + id).longInteger("x")).hasMessageContaining(cause);
    }

    @Test
    void keepsTextAsItIsWritten() {
        Table rows = open("a,b\n 007 ,\"x\r\n\"\"y\"\"\"\n\"\",\n");
        assertThat(rows.texts("a")).containsExactly(" 007 ", "");
        assertThat(rows.texts("b")).containsExactly("x\r\n\"y\"", "");
        rows.next();
        assertThat(rows.trimmed("a")).isEqualTo("007");
        assertThat(rows.isEmpty("a")).isFalse();
        rows.next();
        assertThat(rows.isEmpty("a")).isTrue();
        assertThat(rows.invalid("no")).hasMessage("t.csv:4: no");
    }

    @Test
    void anEmptyNumberIsRefusedUnlessSomethingStandsForIt() {
        Table rows = open("a,b\n1,x\n ,x\n2,x\n");
        assertThat(rows.numbers("a", -1)).containsExactly(1, -1, 2);
        assertThatThrownBy(() -> rows.numbers("a")).hasMessageStartingWith("t.csv:3: a must be");
    }

    @Test
    void prefersTheExactNameAndRefusesToChooseAmongOthers() {
        Table rows = atLast("Loss,loss,a_b,A B/n1,2,3,4");
        assertThat(rows.longInteger("loss")).isEqualTo(2);
        assertThat(rows.has("AB")).isTrue();
        assertThat(rows.has("c")).isFalse();
        assertThatThrownBy(() -> rows.text("ab"))
                .hasMessage("t.csv:1: the header has several columns that could be ab: a_b, A B");
    }

    @Test
    void readsDecimalsDatesTimesAndTruthValues() {
        Table rows = atLast("a;b;c;d;e/n-1.234,50;2027/1/31;2027-01-31 18:30:00.5+01;TRUE;01/02/2027");
        assertThat(rows.decimal("a")).isEqualTo(new BigDecimal("-1234.50"));
        assertThat(rows.date("b")).isEqualTo("2027-01-31");
        assertThat(rows.instant("c")).isEqualTo("2027-01-31T17:30:00.5Z");
        assertThat(rows.bool("d")).isTrue();
        assertThatThrownBy(() -> rows.date("e")).hasMessageContaining("e must be a date with its year first");
        assertThatThrownBy(() -> rows.date("c")).hasMessageContaining("c must be a date");
    }

    @Test
    void findsAFileWhoseNameHasOtherCapitals() {
        assertThat(FileNames.choose(List.of("T.CSV", "u.csv"), "t.csv")).isEqualTo("T.CSV");
        assertThat(FileNames.choose(List.of("T.CSV", "t.csv", "t.csv.gz"), "t.csv"))
                .isEqualTo("t.csv");
        assertThatThrownBy(() -> FileNames.choose(List.of("T.CSV", "t.CSV"), "t.csv"))
                .hasMessage("t.csv: could be any of T.CSV, t.CSV; keep only one");
    }

    private static List<String> rowsOf(Table rows) {
        int expected = rows.remainingRows();
        List<String> seen = new ArrayList<>();
        while (rows.next()) {
            seen.add(rows.longInteger("id") + " " + rows.unsigned("the_loss", 1e6) + " " + rows.text("name"));
        }
        assertThat(seen).hasSize(expected);
        return seen;
    }
}
