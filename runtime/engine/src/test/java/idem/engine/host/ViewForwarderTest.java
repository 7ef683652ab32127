package idem.engine.host;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.ports.Network;
import idem.engine.ports.Retention;
import idem.engine.protocol.Direction;
import idem.engine.protocol.NewOwners;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ViewForwarderTest implements Network {
    private final List<Integer> told = new ArrayList<>();
    private final ViewForwarder forwarder = new ViewForwarder(this);

    @Test
    void eachAnnouncementIsPassedOnOnce() {
        forwarder.forward(views(7, 1, 2));
        forwarder.forward(views(7, 1, 2));
        forwarder.forward(views(8, 2));

        assertThat(told).containsExactly(1, 2, 2);
    }

    @Test
    void theLatestIsSentAgainIfItMayHaveBeenLost() {
        forwarder.forward(views(7, 1, 2));
        told.clear();

        forwarder.connectionReset(2);
        forwarder.connectionReset(3);

        assertThat(told).containsExactly(2);
    }

    private static Direction.Views views(long announcement, Integer... followers) {
        var own = new Direction.View(
                1,
                Direction.Standing.UNKNOWN,
                NewOwners.since(1, List.of()),
                List.of(),
                Direction.Intake.AT_ONCE,
                List.of(),
                Retention.EVERYTHING,
                List.of());
        return new Direction.Views(
                announcement,
                own,
                Stream.of(followers)
                        .map(node -> new Direction.Follower(node, List.of(), Retention.EVERYTHING))
                        .toList());
    }

    @Override
    public void toHost(int node, byte[] packet) {
        told.add(node);
    }

    @Override
    public void toCoordinator(byte[] packet) {}
}
