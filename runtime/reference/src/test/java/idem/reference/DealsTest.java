package idem.reference;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.examples.deals.Deals;
import idem.verifier.MemoryInput;
import idem.workloads.DealBook;
import java.util.Map;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(300)
class DealsTest {
    @ParameterizedTest
    @EnumSource
    void anEditedBookHasThePlainLoopsAnswer(DealBook.Edit edit) {
        DealBook book = DealBook.small(edit.toString().hashCode());
        Map<String, String> before = book.answer();
        book.edit(edit, 1);

        Ran ran = Ran.of(Ran.reference(Deals.class, new MemoryInput(book.files())));

        assertThat(ran.report()).isEmpty();
        assertThat(ran.results()).isEqualTo(book.answer()).isNotEqualTo(before);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            deals.csv     | IN0,0,1,1,1,1,1  | a new name
            deals.csv     | X,0,1,1,1,1,1    | X has no exposure, and covers no deal
            exposures.csv | X,0,1,1          | must be in deals.csv
            exposures.csv | IN0,8,1,1        | from 0 to 7
            covers.csv    | QS0,AG0,1        | above the deal
            covers.csv    | IN1,IN0,1        | one without exposures
            covers.csv    | AG0,QS0,2        | from -1 to 1
            """)
    void aBadRowIsRefused(String file, String row, String message) {
        Map<String, byte[]> files = DealBook.small(1).files();
        files.compute(file, (_, bytes) -> (new String(bytes, UTF_8) + row + "\n").getBytes(UTF_8));
        assertThatThrownBy(() -> Ran.reference(Deals.class, new MemoryInput(files)))
                .hasMessageContainingAll(file, message);
    }
}
