package idem.cluster.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.Entry;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader of Ratis falls in a change of replicas, and leaves the longest log on a replica that can't be elected. */
@Execution(ExecutionMode.CONCURRENT)
class RelayedLogTest extends RatisGroup {
    /** With enough entries, the leaving replica has trimmed those that the other lacks. */
    @ParameterizedTest
    @ValueSource(ints = {1, 1300})
    void oneOfThreeIsLeavingAndTheOneThatStaysIsBehind(int missed) throws Exception {
        found(3, 0);
        Member leader = members.get(0);
        Member leaving = members.get(1);
        members.get(2).holdAt(leader.end());
        var bulky = new Entry.Suspect(Collections.nCopies(8000, 0));
        IntStream.range(1, missed).mapToObj(_ -> leader.propose(bulky)).toList().forEach(CompletableFuture::join);
        leader.propose(new Entry.SkipRuns(7)).join();

        leader.reconfigureWithout(leaving);
        await(() -> leaving.voter().configuration().isChanging());

        assertThat(successorOf(leader).ledger().lastRun()).isEqualTo(7);
    }

    @Test
    void oneOfFourIsLeaving() throws Exception {
        found(4, 0);
        Member leader = members.get(0);
        Member leaving = members.get(1);
        leader.propose(new Entry.SkipRuns(7)).join();
        members.subList(2, 4).forEach(staying -> staying.holdAt(leader.end()));

        leader.reconfigureWithout(leaving);
        await(() -> leaving.voter().configuration().isChanging());

        assertThat(successorOf(leader).ledger().lastRun()).isEqualTo(7);
    }

    @Test
    void aFourthIsComingInOfWhichOneFollowerHasHeard() throws Exception {
        found(3, 1);
        Member leader = members.get(0);
        Member told = members.get(1);
        Member incoming = members.get(3);
        leader.propose(new Entry.SkipRuns(7)).join();
        long end = leader.end();
        told.holdAt(end + 1);
        members.get(2).holdAt(end);

        var _ = leader.reconfigureWith(incoming);
        await(() -> told.end() == end + 1);
        var _ = leader.propose(new Entry.SkipRuns(0));
        await(() -> incoming.end() == end + 2);

        assertThat(successorOf(leader).ledger().lastRun()).isEqualTo(7);
    }
}
