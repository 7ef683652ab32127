package idem.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Where a file has two readings, only sound evidence chooses one, and it chooses alike for the file and its splits. */
class CsvReadingsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '!', quoteCharacter = '`', textBlock = """
            zone;value/n4.10;250.000/nsouth;120.000               ! t.csv:2: value is "250.000"
            day;value/n31.12;250.000                              ! t.csv:2: value is "250.000"
            perils;value/n1,2;1.250                               ! t.csv:2: value is "1.250"
            host|value/n192.168.100.200|1.250                     ! t.csv:2: value is "1.250"
            zone,value/n4.10,"1,250"/nsouth,7                     ! t.csv:2: value is "1,250"
            day,value/n04.10,"1,250"/n31.12,7                     ! t.csv:2: value is "1,250"
            share,value/n"0,25",250.000                           ! t.csv:2: value is "250.000"
            rate,value/n"1,5",7/n"12,05",-1.250                   ! t.csv:3: value is "-1.250"
            tiv,value/n"1.234,5", 250.000 /n7,8                   ! t.csv:2: value is
            key;value/nversion;4.10/nlimit;250.000                ! t.csv:3: value is "250.000"
            key;value/nshare;0.5/nload;1,125                      ! t.csv:3: value is "1,125"
            key;value/nlayers;1,2/nlimit;250,000                  ! t.csv:3: value is "250,000"
            Key;Value/nrate;1,5/nfactor;1.125                     ! t.csv:3: value is "1.125"
            name;value/nlimit;250.000/nversion;4.10/nzone;north   ! t.csv:2: value is "250.000"
            value/n250.000/n120.000                               ! t.csv:2: value is "250.000"
            sep=,/nvalue/n1.250                                   ! t.csv:3: value is "1.250"
            value/n"1,250"                                        ! t.csv:2: value is "1,250"
            zone,value/n4.10,"1,250"                              ! t.csv:2: value is "1,250"
            value,share/n"250,000",0.25/n"120,000",1              ! t.csv:2: value is "250,000"
            day,value,share/n04.10,"1,250",0.5                    ! t.csv:2: value is "1,250"
            rate,value/n"12,5",1.250/n"0,1",2.500                 ! t.csv:2: value is "1.250"
            zone,share,value/n4.10,"0,25",250.000                 ! t.csv:2: value is "250.000"
            key,value/nlimit,250.000/nzone,north/nshare,"0,25"    ! t.csv:2: value is "250.000"
            sep=;/nvalue/n250.000                                 ! t.csv:3: value is "250.000"
            Value, EUR;Zone/n1,5;north/n2,5;south                 ! t.csv:1: either "," or ";" could separate the fields
            Sum of,Value,/nvalue,id,name/n1,2,a                   ! t.csv:1: either this line or line 2 could be the header
            Value,,/n,,/nid,value,name/n1,2,a                     ! t.csv:1: either this line or line 3 could be the header
            Value/nid;value/n1;2                                  ! t.csv:1: either this line or line 2 could be the header
            sep=:/nvalue/n1                                       ! t.csv:1: sep= must name a comma
            """)
    void refusesWhatCouldBeMisread(String text, String message) {
        assertThatThrownBy(() -> whole(text)).hasMessageStartingWith(message);
        assertThatThrownBy(() -> inSplits(text)).hasMessageStartingWith(message);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', quoteCharacter = '`', textBlock = """
            key;value/nrate;1,5/nfactor;0.125            ! [1.5, 0.125]
            id;value/n1;1,5/n2;1.234E+05                 ! [1.5, 123400.0]
            value/n1.125/n2.5                            ! [1.125, 2.5]
            value/n250.000/n1.000.000                    ! [250000.0, 1000000.0]
            zone;value/n4.10;250.000/n4.20;1,5           ! [250000.0, 1.5]
            zone,value/n4.10,1.000                       ! [1.0]
            zone;value/nnorth;250.000/nsouth;1,5         ! [250000.0, 1.5]
            zone;value/nnorth;250.000/nsouth;1.000.000   ! [250000.0, 1000000.0]
            zone;value/n4.10;1.250/nsouth;0.5            ! [1.25, 0.5]
            zone;value/n4.10;2,5                         ! [2.5]
            sep=;/nvalue/n1,5                            ! [1.5]
            "sep=,"/nvalue,a;b/n1,2;3                    ! [1.0]
            value,a;b/n1,2                               ! [1.0]
            value,"a;b"/n1,"2;3"                         ! [1.0]
            value;note/n1;a,value,b/n2;c,3,d             ! [1.0, 2.0]
            Value/n/nid,value/n1,2                       ! [2.0]
            ,kind,value/n0,value,100/n1,value,250        ! [100.0, 250.0]
            kind,value,/nvalue,1,x/ncost,2,y             ! [1.0, 2.0]
            value,share/n"250,000",1/n"1,120,000",1      ! [250000.0, 1120000.0]
            perils,value/n"0,12",1.250/n"1,2,3",2.500    ! [1.25, 2.5]
            share,value/n"0,25",1.250/n"0,5",0.125       ! [1.25, 0.125]
            value,kind/n1,value/n2,cost                  ! [1.0, 2.0]
            """)
    void readsWhatHasOneReading(String text, String values) {
        assertThat(Arrays.toString(whole(text))).isEqualTo(values);
        assertThat(Arrays.toString(inSplits(text))).isEqualTo(values);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', quoteCharacter = '`', textBlock = """
            , ! value/n250.000/n1,5                   ! [250000.0, 1.5]
            . ! value/n250.000/n"1,250"               ! [250.0, 1250.0]
            , ! zone,value/n4.10,"1,250"/n4.20,1.000  ! [1.25, 1000.0]
            . ! share,value/n"0,25",250.000           ! [250.0]
            , ! key;value/nlimit;250.000              ! [250000.0]
            , ! zone;value/nnorth;250.000/nsouth;4.10 ! with a decimal comma, as declared
            . ! zone;value/nnorth;1,5                 ! with a decimal point, as declared
            , ! zone,value/nnorth,0.5                 ! with a decimal comma, as declared
            """)
    void aDeclaredMarkIsTheOnlyOne(char mark, String text, String outcome) {
        InputFile file = file(text).withDecimalMark(mark);
        if (outcome.startsWith("[")) {
            assertThat(Arrays.toString(Table.open(file, "value").numbers("value")))
                    .isEqualTo(outcome);
            assertThat(Arrays.toString(inSplits(file))).isEqualTo(outcome);
        } else {
            assertThatThrownBy(() -> inSplits(file)).hasMessageContaining(outcome);
        }
    }

    @Test
    void twoDeclarationsMustAgree() {
        InputFile declared = file("value").withDecimalMark(',');
        assertThat(declared.withDecimalMark(',')).isSameAs(declared);
        assertThatThrownBy(() -> declared.withDecimalMark('.')).isInstanceOf(InvalidInputException.class);
    }

    @ParameterizedTest
    @CsvSource({"0, value", "1500, value", "0, value note", "1500, note value", "0, key value"})
    void whatAWriterWroteReadsBack(int emptyRows, String columns) {
        List<BigDecimal> amounts = Stream.of("250.000", "-1.125", "0.500", "120.000")
                .map(BigDecimal::new)
                .toList();
        for (boolean exact : List.of(true, false)) {
            Column amount = exact ? Column.decimal("value", 9, 3) : Column.float64("value");
            List<String> names = List.of(columns.split(" "));
            TableWriter writer = TableWriter.of(
                    "t.csv",
                    names.stream()
                            .map(name -> name.equals("value") ? amount : Column.text(name))
                            .toArray(Column[]::new));
            for (int row = -emptyRows; row < amounts.size(); row++) {
                for (String name : names) {
                    var _ = !name.equals("value")
                            ? writer.add("0,25")
                            : row < 0
                                    ? writer.addNull()
                                    : exact
                                            ? writer.add(amounts.get(row))
                                            : writer.add(amounts.get(row).doubleValue() + 0.125);
                }
                writer.endRow();
            }
            List<BigDecimal> read = new ArrayList<>();
            for (Table rows = Table.open(InputFile.of("t.csv", writer.finish())); rows.next(); ) {
                if (!rows.isEmpty("value")) {
                    read.add(
                            exact
                                    ? rows.decimal("value")
                                    : BigDecimal.valueOf(rows.number("value") - 0.125)
                                            .setScale(3));
                }
            }
            assertThat(read).isEqualTo(amounts);
        }
    }

    @Test
    void aWriterAddsAnExponentOnlyWhereAReaderNeedsOne() {
        assertThat(written(1.125, 2.375)).isEqualTo("value\n1.125E0\n2.375\n");
        assertThat(written(0.5, 2.375)).isEqualTo("value\n0.5\n2.375\n");
        Table rows = Table.open(file(written(1.125, 2.375, Double.NEGATIVE_INFINITY)));
        assertThat(rows.next() && rows.next() && rows.number("value") == 2.375).isTrue();
    }

    private static String written(double... values) {
        TableWriter writer = TableWriter.of("t.csv", Column.float64("value"));
        Arrays.stream(values).forEach(value -> writer.add(value).endRow());
        return new String(writer.finish(), UTF_8);
    }

    @Test
    void aWholeNumberTakesNoMarkFromAnotherColumn() {
        for (String text : new String[] {"zone;n/n4.10;1.000", "zone,n/n4.10,\"1,000\"", "n/n1.000"}) {
            assertThatThrownBy(() -> Table.open(file(text)).longIntegers("n"))
                    .hasMessageContaining("decimals or thousands");
        }
    }

    @Test
    void aRowOfDataNeverDisplacesTheHeader() {
        assertThat(Table.open(file("flood/nriver/nFlood; other/nsea; tide"), "flood")
                        .texts("flood"))
                .containsExactly("river", "Flood; other", "sea; tide");
        assertThat(Table.open(file("flood/nFlood; other/nriver"), "flood").texts("flood"))
                .containsExactly("Flood; other", "river");
        assertThatThrownBy(() -> Table.open(file("flood/nriver/nFlood,other/nsea,tide"), "flood")
                        .texts("flood"))
                .hasMessageStartingWith("t.csv:3: expected 1 fields");
    }

    @Test
    void aTabBesideTheOnlyNameIsTheSeparator() {
        assertThat(whole("value\t/n1\t")).containsExactly(1);
        assertThat(Table.open(file("\tkind/n0\tx"), "kind").texts("kind")).containsExactly("x");
    }

    @Test
    void aQuoteWithinAQuotedNameDoesNotHideASeparator() {
        assertThatThrownBy(() -> whole("Value, EUR;\"Pipe 12\"\"\"/n1,5;a")).hasMessageContaining("could separate");
    }

    @Test
    void aWordForAMissingNumberLeavesTheColumnOneOfNumbers() {
        Table rows = Table.open(file("id\tx/n1\t1.250/n2\tNA/n3\t/n4\t0.5"));
        rows.next();
        assertThat(rows.number("x")).isEqualTo(1.25);
    }

    @Test
    void aCommaInAColumnsNameIsNoSeparatorIfTheRowsLackIt() {
        assertThat(Table.open(file("Zone;Loss, net/nnorth;2")).columns()).containsExactly("Zone", "Loss, net");
    }

    /** A split's components are in the history of the object that gets it, and so in released receipts. */
    @Test
    void aSplitIsTheValueThatItWasInTheLastRelease() {
        assertThat(Table.splits(file("sep=;/nzone;value/n4.10;7"), 1).getFirst().toString())
                .endsWith("header=CsvHeader[columns=[zone, value], separator=59, spaced=false, line=2, lastLine=2,"
                        + " end=17], decimalMark=46, start=17, end=23, linesBefore=2, firstRow=0, rows=1]");
    }

    private static double[] whole(String text) {
        return Table.open(file(text), "value").numbers("value");
    }

    private static double[] inSplits(String text) {
        return inSplits(file(text));
    }

    private static double[] inSplits(InputFile file) {
        return Table.splits(file, 1, "value").stream()
                .flatMapToDouble(split -> Arrays.stream(Table.open(split).numbers("value")))
                .toArray();
    }

    private static InputFile file(String text) {
        return InputFile.of("t.csv", text.replace("/n", "\n").getBytes(UTF_8));
    }
}
