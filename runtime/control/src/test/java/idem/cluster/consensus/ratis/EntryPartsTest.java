package idem.cluster.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.junit.jupiter.api.Test;

class EntryPartsTest {
    private static final long INDEX = 7;
    private static final int PARTS = 3;

    private final EntryParts leader = new EntryParts();
    private final List<LogEntryProto> appended = new ArrayList<>();
    private EntryParts follower = new EntryParts();

    /** The follower's log goes on with an earlier leader's entries, as its answer to a heartbeat says. */
    @Test
    void nothingIsConfirmedBeforeTheLastPart() throws IOException {
        AppendEntriesRequestProto request = request(1);

        for (int part = 1; part < PARTS; part++) {
            EntryParts.Exchange sent = leader.send(request, this::deliver);
            assertThat(sent.request().getEntriesList()).isEmpty();
            assertThat(sent.reply().getNextIndex()).isEqualTo(INDEX);
        }

        assertThat(leader.send(request, this::deliver).reply().getNextIndex()).isEqualTo(INDEX + 1);
        assertThat(appended).isEqualTo(request.getEntriesList());
    }

    @Test
    void aLostAnswerARestartAndAnotherLeadersPartsCostOnlyTime() throws IOException {
        AppendEntriesRequestProto request = request(1);
        leader.send(request, this::deliver);
        assertThatThrownBy(() -> leader.send(request, part -> {
                    deliver(part);
                    throw new IOException("no answer");
                }))
                .hasMessage("no answer");
        leader.send(request, this::deliver);
        follower = new EntryParts();
        leader.send(request, this::deliver);
        leader.send(request, this::deliver);
        new EntryParts().send(request(2), this::deliver);

        for (int call = 0; call <= PARTS; call++) {
            assertThat(appended).isEmpty();
            leader.send(request, this::deliver);
        }

        assertThat(appended).isEqualTo(request.getEntriesList());
    }

    private byte[] deliver(MessageLite part) throws IOException {
        return follower.receive(part.toByteArray(), request -> {
                    appended.addAll(request.getEntriesList());
                    return AppendEntriesReplyProto.newBuilder()
                            .setResult(AppendEntriesReplyProto.AppendResult.SUCCESS)
                            .setNextIndex(INDEX + (request.getEntriesCount() == 0 ? 5 : 1))
                            .build();
                })
                .toByteArray();
    }

    private static AppendEntriesRequestProto request(long seed) {
        byte[] content = new byte[PARTS * RatisSettings.CALL_BYTES - 1000];
        new Random(seed).nextBytes(content);
        return AppendEntriesRequestProto.newBuilder()
                .setLeaderTerm(2)
                .addEntries(LogEntryProto.newBuilder()
                        .setTerm(2)
                        .setIndex(INDEX)
                        .setStateMachineLogEntry(
                                StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFrom(content))))
                .build();
    }
}
