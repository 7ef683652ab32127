package idem.cluster.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.protocol.Leader;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.VoterReport;
import idem.cluster.time.Tasks;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A follower holds an entry of term 1. The leader of term 2 sends another in its place, and the thread that has accepted
 * it stalls just before it changes the log.
 */
@Timeout(60)
class StalledAppendTest {
    private static final LogPosition OLD_ENTRY = new LogPosition(1, 0);

    @TempDir
    Path folder;

    private final CompletableFuture<Void> stalled = new CompletableFuture<>();
    private final CompletableFuture<Void> wakes = new CompletableFuture<>();
    private LoneFollower follower;
    private CompletableFuture<Boolean> replacement;

    @BeforeEach
    void stallTheReplacement() throws IOException, ReflectiveOperationException {
        follower = new LoneFollower(folder);
        while (!follower.append(1).join()) {
            Thread.onSpinWait();
        }
        stallAppends();
        replacement = follower.append(2);
        stalled.join();
    }

    @AfterEach
    void stop() throws IOException {
        wakes.complete(null);
        follower.close();
    }

    @Test
    void anEntryThatALaterLeaderHasCommittedIsNotReplaced() {
        CompletableFuture<Boolean> committed = follower.send(follower.heartbeat(3)
                .setPreviousLog(TermIndexProto.newBuilder().setTerm(1).setIndex(0))
                .setLeaderCommit(0));
        wakeAfter(committed);

        boolean kept = follower.voter.report().log().equals(OLD_ENTRY);
        assertThat(committed.join()).isEqualTo(kept);
    }

    @Test
    void aReplicaStandsForElectionWithTheLogThatItWillKeep() {
        Leader leader = follower.voter.followed().orElseThrow();
        CompletableFuture<VoterReport> standing = Tasks.call(
                () -> {
                    follower.voter.succeed(leader);
                    return follower.voter.report();
                },
                Thread::startVirtualThread);
        wakeAfter(standing);

        assertThat(standing.join().log()).isEqualTo(follower.voter.report().log());
    }

    /** Gives a call time to overtake the append. */
    private void wakeAfter(CompletableFuture<?> call) {
        call.copy().completeOnTimeout(null, 1, TimeUnit.SECONDS).join();
        wakes.complete(null);
        replacement.join();
    }

    /** Ratis has no hook at this point, so its log is wrapped. */
    private void stallAppends() throws ReflectiveOperationException {
        Object holder = follower.voter;
        for (String name : new String[] {"division", "state", "log"}) {
            holder = field(holder.getClass(), name).get(holder);
        }
        Field value = field(holder.getClass().getSuperclass(), "value");
        Object log = value.get(holder);
        value.set(
                holder,
                Proxy.newProxyInstance(
                        RaftLog.class.getClassLoader(), new Class<?>[] {RaftLog.class}, (_, method, arguments) -> {
                            if (method.getName().equals("append")) {
                                stalled.complete(null);
                                wakes.join();
                            }
                            method.setAccessible(true);
                            return method.invoke(log, arguments);
                        }));
    }

    private static Field field(Class<?> type, String name) throws NoSuchFieldException {
        Field field = type.getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
