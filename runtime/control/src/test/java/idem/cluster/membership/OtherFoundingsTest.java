package idem.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.LeaderHistory;
import idem.cluster.ledger.NodeIdentity;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.View;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.Transport;
import idem.engine.ports.ClusterScale;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A node hears gossip of a recovered founding, whose leader claims it. */
class OtherFoundingsTest {
    private static final long THEIRS = 5;
    private static final LeaderHistory FRESH = LeaderHistory.EMPTY;
    private static final LeaderHistory RECOVERED = new LeaderHistory(List.of(), new LeaderHistory.Point(1, 2), null);

    private final ClusterConfig config;
    private final Address leader;

    OtherFoundingsTest() throws IOException {
        config = ClusterConfig.onLoopback(FreePorts.onLoopback(1));
        leader = config.founders().getFirst();
    }

    @Test
    void ofTwoRecoveredFoundingsOnlyTheLowerGivesWay() throws Exception {
        assertThat(changesOver(view(THEIRS - 1, RECOVERED))).isTrue();
        assertThat(changesOver(view(THEIRS + 1, RECOVERED))).isFalse();
    }

    @Test
    void oneThatWasNeverRecoveredGivesWayThoughItIsHigher() throws Exception {
        assertThat(changesOver(view(THEIRS + 1, FRESH))).isTrue();
    }

    @Test
    void aNodeWithoutALeaderGivesWay() throws Exception {
        assertThat(changesOver(null)).isTrue();
    }

    /** Returns false if the node answers the gossip instead. */
    private boolean changesOver(@Nullable View own) throws Exception {
        var changed = new CompletableFuture<Boolean>();
        try (Transport other = Transport.listen(config, leader, 1, false);
                Transport node = Transport.client(config)) {
            new Calls(other).serve(_ -> CompletableFuture.completedFuture(new Reply.Superseded()));
            var calls = new Calls(node);
            var applicant = new Applicant(changed);
            // The meeting's own call has little time, which the first handshake must not use up.
            calls.send(leader, applicant.application(), Duration.ofMinutes(1)).join();
            var foundings = new OtherFoundings(calls, node.loop(), applicant, () -> own);
            node.loop()
                    .execute(() ->
                            foundings.meet(leader, view(THEIRS, RECOVERED).stamp(), () -> changed.complete(false)));
            return changed.get(1, TimeUnit.MINUTES);
        }
    }

    private View view(long history, LeaderHistory leaderHistory) {
        return new View(
                new View.Stamp(history, new Leader(1, leader), 0, 2),
                0,
                List.of(),
                0,
                List.of(),
                List.of(),
                ClusterScale.SMALL,
                Map.of(),
                Map.of(),
                Map.of(),
                Map.of(),
                Map.of(),
                Map.of(),
                Map.of(),
                0,
                LogPosition.EMPTY,
                leaderHistory);
    }

    private record Applicant(CompletableFuture<Boolean> changed) implements Joiner.Candidate {
        @Override
        public Request.WhoLeads question() {
            return new Request.WhoLeads();
        }

        @Override
        public Request.Join application() {
            return new Request.Join(
                    new NodeIdentity(1, "folder", Address.loopback(1000), "machine", 1), 1, CommitWatermark.NONE);
        }

        @Override
        public boolean accepts(Reply reply) {
            changed.complete(reply instanceof Reply.Superseded);
            return false;
        }

        @Override
        public int crowd() {
            return 0;
        }
    }
}
