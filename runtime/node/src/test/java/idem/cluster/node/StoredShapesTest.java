package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.input.WiringFiles;
import idem.verifier.outcome.Outcome;
import idem.verifier.program.Originals;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Holds the stored records to {@code stored-shapes.txt}, which has a line for each field, kind and constant. Lines are added
 * to it, and a name in it may change. A number, or the type that goes with it, never does.
 */
class StoredShapesTest {
    /** The packages whose codecs write to a data folder. */
    private static final List<String> STORING = List.of("access", "consensus", "index", "ledger", "logs", "node");

    private static final Path LIST = Path.of("src/test/resources/idem/cluster/node/stored-shapes.txt");
    private static final String RETIRED = " retired";

    private final RecordShapes shapes = new RecordShapes();
    private final List<String> found = shapes.found;
    private List<String> listed = List.of();

    @BeforeEach
    void describeWhatIsStored() throws Exception {
        listed = Files.readAllLines(LIST);
        shapes.describe(Outcome.class);
        shapes.describe(Originals.class);
        shapes.describe(WiringFiles.class);
        for (String part : STORING) {
            Path sources = Path.of("..", part.equals("node") ? "node" : "control", "src/main/java/idem/cluster", part);
            for (Path source : RecordShapes.sourcesIn(sources)) {
                // One only talks to the node that started it, and the other to other voters.
                if (!source.endsWith("Rewirer.java") && !source.endsWith("EntryParts.java")) {
                    shapes.describeCodecsIn(source);
                }
            }
        }
    }

    @Test
    void everythingStoredHasANumber() {
        assertThat(shapes.faults).isEmpty();
    }

    @Test
    void noNumberIsGivenTwice() {
        assertThat(found.stream().map(StoredShapesTest::numberIn)).doesNotHaveDuplicates();
        assertThat(listed.stream().map(StoredShapesTest::numberIn)).doesNotHaveDuplicates();
    }

    @Test
    void everyNumberKeepsItsMeaningAndItsType() {
        assertThat(listed.stream().filter(line -> !line.endsWith(RETIRED) && !found.contains(line)))
                .as(
                        "lines of %s that no longer hold. After a rename, change the name there. Otherwise stored bytes would"
                                + " be misread: use a new number, end the old line with '%s', and if a released build wrote it,"
                                + " raise FolderFormat.CURRENT and extend the importer",
                        LIST, RETIRED)
                .isEmpty();
    }

    @Test
    void everyNumberIsListed() throws IOException {
        List<String> added =
                found.stream().filter(line -> !listed.contains(line)).toList();
        Path copy = Files.write(Path.of("target/stored-shapes-to-add.txt"), added);

        assertThat(added)
                .as("lines to add to %s; they are also in %s", LIST, copy)
                .isEmpty();
    }

    private static String numberIn(String line) {
        return line.replaceFirst("(\\S+ \\d+).*", "$1");
    }
}
