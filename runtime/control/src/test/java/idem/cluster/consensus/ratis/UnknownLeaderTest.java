package idem.cluster.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One of the first replicas hears from a leader that its log does not name, which may be of another founding. */
class UnknownLeaderTest {
    @Test
    void itFollowsThatLeaderOnlyOnceItsNodeDoes(@TempDir Path folder) throws IOException {
        try (var replica = new LoneFollower(folder)) {
            assertThat(replica.append(1).join()).isTrue();
            AppendEntriesRequestProto.Builder call = replica.heartbeat(7);
            call.getServerRequestBuilder()
                    .setRequestorId(RaftPeerId.valueOf("1-abc").toByteString());

            assertThat(replica.send(call).join()).isFalse();
            assertThat(replica.voter.report().term()).isEqualTo(1);

            replica.voter.fence().vouchFor(7);
            assertThat(replica.send(call).join()).isTrue();
        }
    }
}
