package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.transport.Frame;
import idem.cluster.transport.Lane;
import idem.cluster.transport.Protocol;
import idem.cluster.transport.Service;
import idem.engine.plan.Plan;
import idem.engine.protocol.Direction;
import idem.engine.protocol.Report;
import idem.engine.reuse.CacheMessage;
import idem.engine.tasks.TaskLoan;
import idem.engine.wire.PacketKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Holds the messages to {@code protocol-N.txt}, where N is the {@link Protocol#VERSION}. That has the shapes of the records that are sent,
 * and the drawings of the formats that are written by hand. A codec refuses what it does not know, so even an addition is incompatible.
 */
class ProtocolShapesTest {
    private static final String LIST = "protocol-" + Protocol.VERSION + ".txt";

    /** The sources whose codecs write only to the node's own disk or processes. */
    private static final Pattern LOCAL =
            Pattern.compile(".*/(DataFolder|StartsFile|Rewirer|VoterFolders|ratis/\\w+File)\\.java");

    private static final Pattern DRAWING = Pattern.compile("(?s)<pre>(.*?)</pre>");

    @Test
    void noMessageChangesWithinAVersion() throws Exception {
        List<String> found =
                Stream.concat(drawings().stream(), shapes().stream()).toList();
        Path copy = Files.write(Path.of("target", LIST), found);
        Path listed = Path.of("src/test/resources/idem/cluster/node", LIST);

        assertThat(copy)
                .as(
                        "the messages have changed. If a release has protocol %d, and more than a field's name is new, raise"
                                + " Protocol.VERSION. Then copy the list from runtime/node/%s to %s",
                        Protocol.VERSION, copy.getParent(), listed.getParent())
                .hasSameTextualContentAs(listed);
    }

    private static List<String> shapes() throws Exception {
        var shapes = new RecordShapes();
        Stream.of(
                        Frame.Kind.class,
                        Service.class,
                        Lane.class,
                        PacketKind.class,
                        Direction.class,
                        Report.class,
                        CacheMessage.class,
                        TaskLoan.class,
                        Plan.class)
                .forEach(shapes::describe);
        for (String module : List.of("transport", "storage", "control", "node")) {
            for (Path source : RecordShapes.sourcesIn(Path.of("..", module, "src/main/java"))) {
                if (!LOCAL.matcher(source.toString()).matches()) {
                    shapes.describeCodecsIn(source);
                }
            }
        }
        return shapes.found.stream()
                .sorted(Comparator.comparing(line -> line.substring(0, line.indexOf(' '))))
                .toList();
    }

    private static List<String> drawings() throws IOException {
        List<String> lines = new ArrayList<>();
        for (Path source : RecordShapes.sourcesIn(Path.of("../transport/src/main/java/idem/cluster/transport"))) {
            DRAWING.matcher(Files.readString(source))
                    .results()
                    .flatMap(drawing -> drawing.group(1).lines())
                    .map(line -> line.replaceFirst("\\s*\\*", "").strip())
                    .filter(line -> !line.isEmpty())
                    .forEach(line -> lines.add(source.getFileName() + " " + line));
        }
        return lines;
    }
}
