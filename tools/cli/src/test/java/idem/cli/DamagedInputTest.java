package idem.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.api.InvalidInputException;
import idem.api.Table;
import idem.bugs.OpenBug;
import idem.verifier.MemoryInput;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

/** Damage that leaves the bytes of another sound file. */
class DamagedInputTest {
    @Test
    @OpenBug(name = "damaged-input-can-look-whole", symptom = "Expecting code to raise a throwable")
    void aGzipFileThatIsCutBetweenTwoMembersIsRefused() throws IOException {
        var file = new ByteArrayOutputStream();
        addMember(file, "value\n40\n");
        byte[] cut = file.toByteArray();
        addMember(file, "60\n");
        assertThat(values(file.toByteArray())).containsExactly(40, 60);

        assertThatThrownBy(() -> values(cut)).isInstanceOf(InvalidInputException.class);
    }

    @Test
    @OpenBug(name = "damaged-input-can-look-whole", symptom = "Expecting code to raise a throwable")
    void soIsACsvFileThatIsCutInItsLastField() throws IOException {
        var file = new ByteArrayOutputStream();
        addMember(file, "value\n40\n6");

        assertThatThrownBy(() -> values(file.toByteArray())).isInstanceOf(InvalidInputException.class);
    }

    @Test
    @OpenBug(name = "damaged-input-can-look-whole", symptom = "Expecting code to raise a throwable")
    void andOneThatEndsInARowOfTotals() throws IOException {
        var file = new ByteArrayOutputStream();
        addMember(file, "region,value\nnorth,40\nsouth,60\nall,100\n");

        assertThatThrownBy(() -> values(file.toByteArray())).isInstanceOf(InvalidInputException.class);
    }

    @Test
    @OpenBug(name = "damaged-input-can-look-whole", symptom = "Expecting code to raise a throwable")
    void orBeginsWithARowThatIsWrittenJustAsANoteIs() throws IOException {
        var file = new ByteArrayOutputStream();
        addMember(file, "East,20\n\nregion,date,value\nNorth,2027-01-01,40\n");

        assertThatThrownBy(() -> values(file.toByteArray())).isInstanceOf(InvalidInputException.class);
    }

    private static void addMember(ByteArrayOutputStream file, String rows) throws IOException {
        try (var member = new GZIPOutputStream(file)) {
            member.write(rows.getBytes(UTF_8));
        }
    }

    private static double[] values(byte[] file) {
        return Table.open(new MemoryInput(Map.of("t.csv.gz", file)), "t.csv", "value")
                .numbers("value");
    }
}
