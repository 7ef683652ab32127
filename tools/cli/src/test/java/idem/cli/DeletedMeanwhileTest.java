package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.client.ClusterClient;
import idem.cluster.transport.ClusterConfig;
import idem.engine.trace.RunTrace;
import org.junit.jupiter.api.Test;

/** Commands that have no need of a run that has been deleted. */
class DeletedMeanwhileTest extends ArchivedClusterFixture {
    /** Both {@code status} and {@code wait} ask for a trace last, of a run that they have just seen. */
    @Test
    void itsTraceIsEmpty() throws Exception {
        found(1, archive());
        idem(0, "submit", "hello");
        idem(0, "delete", 1);

        try (ClusterClient client = ClusterClient.connect(ClusterConfig.load(cluster()))) {
            assertThat(client.trace(1)).isEqualTo(RunTrace.EMPTY);
        }
    }

    @Test
    void aRetryWithAKeyGoesOnWithItsRunThoughTheRunThatItReadIsGone() throws Exception {
        found(1, archive());
        idem(0, "submit", "hello");
        idem(0, "submit", "hello");
        idem(0, "submit", "hello", "--input-from=a=1,b=2", "--key=nightly", "--out", folder.resolve("first"));
        idem(0, "submit", "hello");
        idem(0, "delete", 1);
        idem(0, "delete", 4);

        idem(0, "submit", "hello", "--input-from=a=1,b=2", "--key=nightly", "--out", folder.resolve("again"));

        assertThat(folder.resolve("again.manifest")).hasSameTextualContentAs(folder.resolve("first.manifest"));
        idem(2, "submit", "hello", "--input-from=c=1,b=2", "--key=nightly");
        idem(2, "submit", "hello", "--input-from=a=4,b=2", "--key=nightly");
        idem(2, "submit", "hello", "--input-from=a=1", "--key=nightly");
        idem(2, "submit", "tree", "--input-from=a=1,b=2", "--key=nightly");
        idem(2, "submit", "hello", "--input-from=a=1,b=2", "--key=another");
    }
}
