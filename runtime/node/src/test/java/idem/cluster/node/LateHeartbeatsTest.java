package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.protocol.Leader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes, whose leader answers all else while none of its heartbeats gets through for several of Raft's timeouts. */
class LateHeartbeatsTest {
    private static final String APPEND_STARTS = "RaftServerImpl.appendEntries";

    @TempDir
    Path root;

    @Test
    void theLeaderStays() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            Leader leader = cluster.client.status().leader();
            var released = new CompletableFuture<Boolean>();
            CodeInjectionForTesting.put(APPEND_STARTS, (_, _, _) -> released.join());
            try {
                Thread.sleep(Duration.ofSeconds(4));
            } finally {
                CodeInjectionForTesting.remove(APPEND_STARTS);
                released.complete(true);
            }

            cluster.record("afterwards");
            assertThat(cluster.client.status().leader()).isEqualTo(leader);
        }
    }
}
