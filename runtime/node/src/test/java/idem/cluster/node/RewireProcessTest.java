package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import idem.cluster.node.subprocess.CheckProcess;
import idem.cluster.node.subprocess.RewireProcess;
import idem.cluster.node.subprocess.Rewirer;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.transport.Build;
import idem.engine.ports.BlobRef;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@SuppressWarnings("NullAway") // No process here gets as far as a blob.
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RewireProcessTest {
    private static final BlobRef BLOB = new BlobRef("a".repeat(64), 1, List.of());

    private final Process process = CheckProcess.start(Rewirer.class, List.of());

    RewireProcessTest() throws IOException {}

    @AfterEach
    void endTheProcess() {
        process.destroyForcibly();
    }

    @Test
    void aProcessThatHasBeenStoppedIsGivenUp() throws Exception {
        assertThat(new ProcessBuilder("sh", "-c", "kill -STOP " + process.pid())
                        .start()
                        .waitFor())
                .isZero();

        assertThatIOException().isThrownBy(() -> RewireProcess.serve(process, requestFor(Build.id()), null));
    }

    @Test
    void aProcessOfAnotherBuildThanItsNodeWiresNothing() throws IOException {
        assertThat(RewireProcess.serve(process, requestFor("the node's"), null)).isInstanceOf(Reply.NotYet.class);
    }

    private static Request.Rewire requestFor(String build) {
        return new Request.Rewire(
                build, BLOB, BLOB, false, new Request.WiringTerms(new Request.Cut(1, 1), false, List.of()), null);
    }
}
