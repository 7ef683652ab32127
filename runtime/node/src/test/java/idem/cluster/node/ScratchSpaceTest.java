package idem.cluster.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.node.subprocess.CheckProcess;
import idem.cluster.node.subprocess.OwnOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A process that wires a program may unpack its input, and must do so where its parent was told to. */
class ScratchSpaceTest {
    @Test
    void aChildProcessUsesItsParentsTemporaryFolder(@TempDir Path chosen) throws IOException {
        List<String> command = CheckProcess.commandOf(Parent.class, 64L << 20);
        command.add(command.indexOf("-cp"), "-Djava.io.tmpdir=" + chosen);

        Process parent = new ProcessBuilder(OwnOutput.keptApart(command)).start();

        assertThat(Path.of(parent.inputReader(UTF_8).readLine())).hasParent(chosen);
    }

    static final class Parent {
        private Parent() {}

        public static void main(String[] arguments) throws IOException {
            CheckProcess.start(Child.class, List.of()).getInputStream().transferTo(OwnOutput.open());
        }
    }

    static final class Child {
        private Child() {}

        public static void main(String[] arguments) throws IOException {
            OwnOutput.open().write(Files.createTempFile("idem", "").toString().getBytes(UTF_8));
        }
    }
}
