package idem.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a title is passed over above a header, and no header is read as a row. */
class CsvTitleTest {
    private static final String CLAIMS = "region,date,loss/nnorth,2027-01-01,100.00/nsouth,2027-01-03,3.00";

    private static Table open(String text, String columns) {
        return Table.open(InputFile.of("t.csv", text.replace("/n", "\n").getBytes(UTF_8)), columns.split(" "));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', quoteCharacter = '`', textBlock = """
            region loss      ! 1 ! east,2027-01-02,20.00/nregion,date,loss/nsouth,2027-01-03,3.00
            region loss      ! 1 ! east,20/nnorth,100/nregion,loss
            region loss      ! 1 ! east,20/n/nregion,loss/nsouth,3
            region loss      ! 1 ! east,20,/nregion,loss/nsouth,3
            region loss      ! 1 ! east, 20/nregion, loss/nsouth, 3
            region loss      ! 1 ! east, 20/nregion,loss/nsouth, 3
            region loss      ! 1 ! #7,20/nregion,loss/nsouth,3
            region loss      ! 1 ! east;1.020,5/nregion;loss/nsouth;3
            region loss      ! 2 ! Claims,/neast,20/nregion,loss/nsouth,3
            region date loss ! 1 ! east,2027-01-02,/nregion,date,loss/nsouth,2027-01-03,3.00
            region date loss ! 1 ! east,2027-01-02,unknown/nregion,date,loss/nsouth,2027-01-03,3.00
            region loss      ! 1 ! east,/nregion,loss/nsouth,/nwest,3
            account loss     ! 1 ! ,500/nAccount,Loss/nClark,2/nBaker,1
            name town land   ! 1 ! ,Leeds,UK/nname,town,land/nolga,Kiel,DE/nrui,Faro,PT
            region loss      ! 1 ! north,/nregion,loss/nsouth,1/nwest,3
            region loss      ! 1 ! west,/nregion,loss/nnorth,1/neast,3
            region loss      ! 1 ! west,/nregion,loss/nsouth,/neast,3/nwest,1
            loss             ! 1 ! ,20/nregion,loss/nsouth,3
            loss             ! 1 ! 20/nloss/n3
            region           ! 1 ! east/nregion/nsouth
            policy peril     ! 1 ! P-1,flood/npolicy,peril/nq,wind
            zip town         ! 1 ! SW1A,London/nzip,town/n10115,Berlin
            key value        ! 1 ! currency,EUR/nkey,value/nrate,0.5
            region date loss ! 2 ! region,date,amount/nnorth,2027-01-01,100/nregion,date,loss/nsouth,2027-01-03,3
            region date loss ! 2 ! region,loss/nnorth,100/n/nregion,date,loss/nsouth,2027-01-03,3
            region loss      ! 2 ! region;amount/nnorth;100/nregion,loss/nsouth,3
            region loss      ! 2 ! amount,region/n100,north/n/nid,region,loss/n7,south,3
            policy peril     ! 2 ! policy,hazard/na,flood/n/npolicy,peril/nb,wind
            region loss      ! 1 ! east;20/nregion,loss/nsouth,3
            region loss      ! 1 ! east,20/nregion;loss/nsouth;3
            policy peril     ! 1 ! a|flood/npolicy,peril/nb,wind
            region loss      ! 2 ! zone;amount/neast;20,5/nregion,loss/nsouth,3
            region loss      ! 1 ! south,20/nregion,date,loss/nsouth,2027-01-03,3
            region loss      ! 1 ! south, 20/nregion,loss/nsouth,3
            policy loss      ! 1 ! P-1,20/n/npolicy,date,loss/nP-27,2027-01-03,3
            policy loss      ! 1 ! 1001;20/npolicy,date,loss/n1002,2027-01-03,3
            region loss      ! 1 ! east,2027-01-02,20/nregion,date,unit,loss/nsouth,2027-01-03,EUR,3
            region loss      ! 2 ! zone,amount/neast,20/nnorth,7/nwest,1/nregion,date,loss/nsouth,2027-01-03,3
            region loss      ! 1 ! New York,/nregion,loss/nTexas,1/nUtah,3
            region loss      ! 1 ! east,20/nregion,date,loss/nsouth,2027-01-03,3
            region loss      ! 1 ! East,20/nWest,7/nregion,date,loss/nSouth,2027-01-03,3
            region loss      ! 1 ! New York,20/nregion,date,loss/nTX,2027-01-03,3
            region loss      ! 2 ! Rows,2/neast,20/nregion,date,loss/nsouth,2027-01-03,3
            region date loss ! 1 ! East,20/nregion,date,loss/nSouth,2027-01-03,3
            region date loss ! 1 ! east,2027-01-02/nregion,date,loss/nsouth,2027-01-03,3
            region loss      ! 1 ! east,20/n/nregion,date,loss/nsouth,2027-01-03,3
            region loss      ! 1 ! UT,20/n/nregion,date,loss/nTX,2027-01-03,3
            region loss      ! 1 ! east;20/nregion,date,loss/nsouth,2027-01-03,3
            region loss      ! 1 ! 20,east/nregion,date,loss/nsouth,2027-01-03,3
            region loss      ! 1 ! east,20/nid,region,loss/nP-1,south,3
            policy peril     ! 1 ! a,flood/npolicy,zone,peril/nb,north,wind
            region loss      ! 1 ! P002,north,/npolicy,region,loss/nP005,north,3/nP003,south,20
            region loss      ! 1 ! P002,,late/npolicy,region,loss/nP005,north,3/nP003,south,20
            region loss      ! 1 ! 1002,,/npolicy,region,loss/n1001,south,100/n1000,west,4
            region loss      ! 1 ! Ann,East,/nname,region,loss/nCy,North,3/nBo,South,20
            region loss      ! 1 ! East,/nregion,loss/nWest,1/nNorth,3/nSouth,4/nCentre,20
            region loss      ! 1 ! East,2027-01-02,20/nregion,loss/nSouth,3
            region loss      ! 1 ! east,20/nregion,date,loss
            region loss      ! 2 ! loss/n20/n7/nregion,loss/nsouth,3
            metric value     ! 1 ! Count,5,/nmetric,value,unit/nYear,2027,a/nLoss,3,EUR
            """)
    void refusesARowThatCouldBeData(String columns, int line, String text) {
        assertThatThrownBy(() -> open(text, columns))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageStartingWith("t.csv:" + line + ": this could be a row of data, but the header is on line");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Claims",
                "Claims,,",
                "2027,,",
                "Claims 2027,,/n,,",
                "Claims report, January 8, 2027",
                "\"Claims, all regions\",,",
                "Exported,2027-01-08/nRows,2",
                "Exported:,2027-01-08,/nBy:,the claims desk,",
                "Exported,2027-01-08,/n",
                "Region,North/nYear,2027",
                "Where,When,How much",
                "Policy,,Amounts in EUR",
                "# east,2027-01-02,20.00",
                "Region,north",
                "Years,10000/nSamples,100/nSeed,7/n",
                "Years:,10000/nSamples:,100/nSeed:,7",
                "Period,2027-01-01,2027-12-31/n",
                "Claims;2027",
                "Q1,2027",
                "Claims;all of them;2027"
            })
    void passesOverATitleOrNotes(String title) {
        assertThat(open(title + "/n" + CLAIMS, "region date loss").numbers("loss"))
                .containsExactly(100, 3);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Rows,20",
                "Year,2027/nExported at,2027-01-08",
                "Claims report/nVersion,3",
                "Analyst,Ann",
                "Checked,2027-01-08",
                "Deductible,500/n",
                "Deductible:,500",
                "Claims,,",
                ",Claims report,",
                "Claims,,/nDeductible,500,/n,,",
                "Year,2027,/nAnalyst,Ann,",
                "CLAIMS,,",
                "Generated,2027-01-08,/nRows,40,",
                "#generated,by the desk,",
                "Claims;2027"
            })
    void alsoIfTheirLabelsAreWrittenLikeTheTablesValues(String notes) {
        assertThat(open(notes + "/nregion,date,loss/nNorth,2027-01-01,100", "region loss")
                        .numbers("loss"))
                .containsExactly(100);
    }

    @Test
    void alsoAboveOneColumnOrNoRows() {
        assertThat(open("Losses of 2027/nloss/n3", "loss").numbers("loss")).containsExactly(3);
        assertThat(open("Our regions/n/nregion/neast", "region").texts("region"))
                .containsExactly("east");
        assertThat(open("Settings,/nkey,value/nrate,2", "key value").texts("key"))
                .containsExactly("rate");
        assertThat(open("Claims,,/nregion,date,loss", "region loss").next()).isFalse();
    }

    @Test
    void alsoAboveRowsWithOneCell() {
        assertThat(open("Claims 2027,/nregion,loss/nnorth,/nsouth,3", "region loss")
                        .texts("region"))
                .containsExactly("north", "south");
        assertThat(open("Settings,/nkey,value/nrate,2/nseed,", "key value").texts("key"))
                .containsExactly("rate", "seed");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Annual losses,/npolicy,loss/nTX,1/nUT,2/nWA,3",
                "Annual Losses,/npolicy,loss/nsouth,1/ntexas,2/nwest,3",
                "Top claims,/npolicy,loss/nP-3,1/nP-2,2/nP-1,3",
                "Losses, 2027/npolicy; loss/nTX; 1/nUT; 2/nWA; 3"
            })
    void alsoIfItHappensToBeInOrderWithRowsThatAreWrittenOtherwise(String text) {
        assertThat(open(text, "policy loss").numbers("loss")).containsExactly(1, 2, 3);
    }

    @Test
    void aTableInAnyOrderOfItsLinesIsReadWholeOrRefused() {
        List<List<String>> kinds = List.of(
                List.of("north", "East Anglia", "\"a,b\"", "#3"),
                List.of("1", "20.5", "-3e2", "\"1,000.5\""),
                List.of("2027-01-02", "2027/1/3 10:00"),
                List.of("P-1", "17", "X9"),
                List.of("true", "false"));
        for (int seed = 0; seed < 3_000; seed++) {
            var random = new Random(seed);
            List<List<String>> columns = new ArrayList<>(kinds);
            Collections.shuffle(columns, random);
            columns = columns.subList(0, 1 + random.nextInt(kinds.size()));
            List<String> names = List.of("a", "b", "c", "d", "e").subList(0, columns.size());
            List<String> lines = new ArrayList<>(List.of(String.join(",", names)));
            for (int rows = random.nextInt(6); rows > 0; rows--) {
                lines.add(String.join(
                        ",",
                        columns.stream()
                                .map(values -> values.get(random.nextInt(values.size())))
                                .toList()));
            }
            Collections.shuffle(lines, random);
            String text = String.join("\n", lines);
            try {
                Table table = open(text, String.join(" ", names.subList(0, 1 + random.nextInt(names.size()))));
                assertThat(table.remainingRows()).as("seed %d: %s", seed, text).isEqualTo(lines.size() - 1);
            } catch (InvalidInputException refusal) {
                assertThat(lines.getFirst()).as("seed %d", seed).isNotEqualTo(String.join(",", names));
            }
        }
    }

    @Test
    void soIsOneWithEmptyCellsThatIsSortedByAnyColumn() {
        List<List<String>> kinds = List.of(
                List.of("north", "south", "east", "west"),
                List.of("Leeds", "York", "Bath", "Hull"),
                List.of("1", "20.5", "300", "7"),
                List.of("2027-01-02", "2027-03-01"),
                List.of("P001", "P002", "P013"));
        for (int seed = 0; seed < 3_000; seed++) {
            var random = new Random(seed);
            List<List<String>> columns = new ArrayList<>(kinds);
            Collections.shuffle(columns, random);
            List<String> names = List.of("policy", "Region", "loss", "day").subList(0, 2 + random.nextInt(3));
            List<List<String>> rows = new ArrayList<>(List.of(names));
            for (int row = 0; row < 40; row++) {
                int whole = random.nextInt(names.size());
                rows.add(IntStream.range(0, names.size())
                        .mapToObj(at -> at != whole && random.nextInt(8) == 0
                                ? ""
                                : columns.get(at)
                                        .get(random.nextInt(columns.get(at).size())))
                        .toList());
            }
            int key = random.nextInt(names.size());
            Comparator<String> order = random.nextBoolean()
                    ? Comparator.naturalOrder()
                    : Comparator.comparingDouble(cell -> cell.matches("[\\d.]+") ? Double.parseDouble(cell) : 0);
            rows.sort(Comparator.<List<String>, String>comparing(row -> row.get(key), order)
                    .thenComparing(row -> String.join(",", row)));
            String text = rows.stream().map(row -> String.join(",", row)).collect(Collectors.joining("\n"));
            try {
                assertThat(open(text, String.join(" ", names)).remainingRows())
                        .as("seed %d: %s", seed, text)
                        .isEqualTo(40);
            } catch (InvalidInputException refusal) {
                assertThat(rows.getFirst()).as("seed %d", seed).isNotEqualTo(names);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "policy,peril/na,flood/npolicy,peril/nb,wind",
                ",policy,peril/n0,a,flood/nUnnamed: 0,policy,peril/n0,b,wind",
                "policy,peril,note/na,flood,/nPolicy,Peril,comment/nb,wind,",
                "policy,Peril Code/na,flood/nperil_code, policy/nwind,b",
                "policy,peril/na,flood/nPeril,Policy/nwind,b",
                "policy,peril/na,flood/n_policy,peril_/nb,wind",
                "policy,peril/na,flood/npolicy\t,\u00a0peril\u00a0/nb,wind",
                "policy,peril/na,flood/n\"policy\",\"peril\"/nb,wind",
                "policy,peril/na,flood/n\uFEFF\"peril\",\"policy\"/nwind,b",
                "policy,риск/na,flood/nPOLICY,РИСК/nb,wind",
                "\uFEFFpolicy,peril\r\na,flood\r\n\uFEFFpolicy,peril\r\nb,wind",
                "\"policy\",\"peril\"\r\na,flood\r\n\uFEFF\"policy\",\"peril\"\r\nb,wind"
            })
    void refusesTheHeaderOfASecondFile(String text) {
        assertThatThrownBy(() -> open(text, "policy").texts("policy"))
                .hasMessageStartingWith("t.csv:3: this is the header again");
    }

    @Test
    void butReadsARowOfDataThatHasItsWords() {
        assertThat(open("word/nword", "word").texts("word")).containsExactly("word");
        assertThat(open("0,1/n1,0", "0 1").texts("0")).containsExactly("1");

        TableWriter terms = TableWriter.of("t.csv", Column.text("name"), Column.text("type"), Column.text("note"));
        terms.add("name").add("type").add("a, b").endRow();
        terms.add("name").add("type").add("c").endRow();
        assertThat(open(new String(terms.finish(), UTF_8), "name").texts("note"))
                .containsExactly("a, b", "c");

        TableWriter pairs = TableWriter.of("t.csv", Column.text("from"), Column.text("to"));
        pairs.add("to").add("from").endRow();
        pairs.add("go").add("home").endRow();
        String written = new String(pairs.finish(), UTF_8);
        assertThat(written).isEqualTo("from,to\nto,\"from\"\ngo,home\n");
        assertThat(open(written, "from to").texts("to")).containsExactly("from", "home");
    }
}
