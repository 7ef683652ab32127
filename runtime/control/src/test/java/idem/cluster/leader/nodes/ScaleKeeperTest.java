package idem.cluster.leader.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.NodeIdentity;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.engine.ports.ClusterScale;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ScaleKeeperTest {
    private static final List<Address> VOTERS = addresses(5);

    private Ledger ledger = Ledger.EMPTY;
    private ScaleKeeper keeper = keeperOf(VOTERS);
    private long nowMs;

    @Test
    void nodesThatAreAwayCountTowardsAHundred() {
        join(0, 99);
        suspect(90, 99);
        assertThat(scaleAfter(100)).isEqualTo(ClusterScale.SMALL);

        join(99, 100);
        assertThat(scaleAfter(0)).isEqualTo(ClusterScale.LARGE);
    }

    @Test
    void oneThatIsFoundedLargeIsSoFromItsFirstNode() {
        keeper = keeperOf(addresses(100));
        join(0, 1);

        assertThat(scaleAfter(0)).isEqualTo(ClusterScale.LARGE);
    }

    @Test
    void itShrinksAfterAWholeMinuteUnderHalfAndGrowsAgainAtThreeQuarters() {
        join(0, 100);
        suspect(50, 100);
        assertThat(scaleAfter(600)).isEqualTo(ClusterScale.LARGE);

        suspect(49, 50);
        assertThat(scaleAfter(55)).isEqualTo(ClusterScale.LARGE);
        revive(49, 50);
        assertThat(scaleAfter(1)).isEqualTo(ClusterScale.LARGE);
        suspect(49, 50);
        assertThat(scaleAfter(55)).isEqualTo(ClusterScale.LARGE);
        assertThat(scaleAfter(6)).isEqualTo(ClusterScale.SHRUNK);

        revive(49, 74);
        assertThat(scaleAfter(600)).isEqualTo(ClusterScale.SHRUNK);
        revive(74, 75);
        assertThat(scaleAfter(1)).isEqualTo(ClusterScale.LARGE);
    }

    @Test
    void aRunThatCanUseOnlyVotersGetsThemWhileOthersAreInService() {
        join(0, 100);
        assertThat(scaleAfter(1)).isEqualTo(ClusterScale.LARGE);

        assertThat(SparedVoters.inRunOn(node -> node.node() < 6, ledger.roster(), VOTERS))
                .isTrue();
        assertThat(SparedVoters.inRunOn(node -> node.node() < 5, ledger.roster(), VOTERS))
                .isFalse();
        suspect(5, 100);
        assertThat(SparedVoters.inRunOn(node -> node.node() < 5, ledger.roster(), VOTERS))
                .isTrue();
    }

    private ScaleKeeper keeperOf(List<Address> founders) {
        return new ScaleKeeper(ClusterConfig.onLoopback(founders), this::apply);
    }

    private ClusterScale scaleAfter(int seconds) {
        keeper.tick(ledger.roster(), VOTERS, nowMs);
        for (long endMs = nowMs + 1_000L * seconds; nowMs < endMs; nowMs += 100) {
            keeper.tick(ledger.roster(), VOTERS, nowMs);
        }
        return ledger.roster().scale();
    }

    private void join(int from, int to) {
        for (int node = from; node < to; node++) {
            var _ = apply(
                    new Entry.Join(new NodeIdentity(node + 1, "folder " + node, Address.loopback(node + 1), "", 1)));
        }
    }

    private void suspect(int from, int to) {
        var _ = apply(new Entry.Suspect(IntStream.range(from, to).boxed().toList()));
    }

    private void revive(int from, int to) {
        var _ = apply(new Entry.Revive(IntStream.range(from, to).boxed().toList()));
    }

    private CompletableFuture<?> apply(Entry entry) {
        ledger = ledger.apply(entry);
        return CompletableFuture.completedFuture(ledger);
    }

    private static List<Address> addresses(int count) {
        return IntStream.rangeClosed(1, count).mapToObj(Address::loopback).toList();
    }
}
