package idem.cluster.leader;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.NodeIdentity;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.time.VirtualLoop;
import idem.cluster.transport.Address;
import idem.cluster.transport.Peer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The test decides when the control thread has its turns, and when each request that has begun ends. */
@SuppressWarnings("FutureReturnValueIgnored")
class RequestQueueTest {
    private static final Peer CLIENT = new Peer(null, 1);
    private static final Peer VOTER = new Peer(Address.loopback(1), 2);
    private static final Reply DONE = new Reply.Done();

    private static final class StallingLoop extends VirtualLoop {
        void standStill(long ms) {
            nowNs += ms * 1_000_000;
        }
    }

    private final StallingLoop loop = new StallingLoop();
    private final RequestQueue queue = new RequestQueue(loop, node -> node.equals(VOTER.address()));
    private final List<Request> begun = new ArrayList<>();
    private final List<CompletableFuture<Reply>> ends = new ArrayList<>();

    @Test
    void votersAndClientsPassACrowdOfJoins() {
        IntStream.range(100, 600).forEach(port -> add(VOTER, join(port)));
        add(CLIENT, new Request.Cancel(1));
        add(VOTER, join(1));

        loop.pass(1);

        assertThat(begun)
                .startsWith(join(1), new Request.Cancel(1))
                .hasSize(2 + RequestQueue.Priority.JOINS.mostUnderWay);
        for (int next = 0; next < ends.size(); next++) {
            ends.get(next).complete(DONE);
            loop.pass(1);
        }
        assertThat(begun).hasSize(502);
    }

    @Test
    void aCrowdOfClientsDoesNotStarveAJoin() {
        IntStream.range(0, 1000).forEach(client -> add(new Peer(null, client), new Request.Trace(1)));
        add(VOTER, join(100));

        loop.pass(1);

        assertThat(begun.indexOf(join(100))).isEqualTo(RequestQueue.Priority.CLIENTS.mostInATurn);
    }

    @Test
    void aRepeatedChangeIsBegunOnceAndEachRepeatIsAnswered() {
        var replies = new ArrayList<CompletableFuture<Reply>>();
        for (int repeat = 0; repeat < 10; repeat++) {
            replies.add(add(CLIENT, new Request.Cancel(1)));
            loop.pass(repeat / 5);
        }
        ends.getFirst().complete(DONE);
        loop.pass(1);

        assertThat(begun).hasSize(1);
        assertThat(replies).allSatisfy(reply -> assertThat(reply).isCompletedWithValue(DONE));
    }

    @Test
    void aReadIsNeverAnsweredByOneThatBeganBeforeIt() {
        add(CLIENT, new Request.Status());
        loop.pass(1);
        CompletableFuture<Reply> later = add(CLIENT, new Request.Status());
        loop.pass(1);

        ends.getFirst().complete(DONE);
        loop.pass(1);

        assertThat(later).isNotDone();
        assertThat(begun).hasSize(2);
    }

    @Test
    void aVotersLaterReportTakesThePlaceOfItsEarlierOne() {
        CompletableFuture<Reply> earlier = add(VOTER, report("0-1"));
        add(VOTER, report("0-2"));

        loop.pass(1);

        assertThat(earlier).isCompletedWithValue(Reply.NotYet.BUSY);
        assertThat(begun).containsExactly(report("0-2"));
    }

    @Test
    void anExpiredRequestIsNeverBegun() {
        CompletableFuture<Reply> expired = add(CLIENT, new Request.Cancel(1));
        add(CLIENT, new Request.Cancel(2));
        loop.standStill(RequestQueue.LIFETIME.toMillis() + 1);
        add(CLIENT, new Request.Cancel(2));

        loop.pass(1);

        assertThat(expired).isCompletedWithValue(Reply.NotYet.BUSY);
        assertThat(begun).containsExactly(new Request.Cancel(2));
    }

    @Test
    void whatWaitsIsBoundedForEachCallerAndInAll() {
        assertThat(IntStream.range(0, 5000).mapToObj(run -> add(CLIENT, new Request.Trace(run))))
                .filteredOn(reply -> !reply.isDone())
                .hasSize(RequestQueue.MOST_WAITING_PER_CALLER);
        assertThat(IntStream.range(2, 5000).mapToObj(client -> add(new Peer(null, client), new Request.Trace(1))))
                .filteredOn(reply -> !reply.isDone())
                .hasSize(RequestQueue.MOST_WAITING - RequestQueue.MOST_WAITING_PER_CALLER);
    }

    @Test
    void aLeaderThatEndsSendsAllOnTheirWay() {
        CompletableFuture<Reply> waiting = add(CLIENT, new Request.Cancel(1));

        queue.close();
        loop.pass(1);

        assertThat(List.of(waiting, add(CLIENT, new Request.Cancel(2))))
                .allSatisfy(reply -> assertThat(reply).isCompletedWithValue(new Reply.Redirect(null)));
        assertThat(begun).isEmpty();
    }

    private CompletableFuture<Reply> add(Peer caller, Request request) {
        return queue.add(caller, request, () -> {
            begun.add(request);
            ends.add(new CompletableFuture<>());
            return ends.getLast();
        });
    }

    private static Request join(int port) {
        return new Request.Join(
                new NodeIdentity(port, "f" + port, Address.loopback(port), "m", 1), 0, CommitWatermark.NONE);
    }

    private static Request report(String replica) {
        return new Request.HoldsReplica(Address.loopback(1), List.of(replica), List.of(), CommitWatermark.NONE);
    }
}
