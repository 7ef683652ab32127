package idem.testkit.cluster;

import idem.cluster.transport.Address;
import idem.cluster.transport.Label;
import idem.cluster.transport.LinkListener;
import idem.cluster.transport.Service;
import idem.cluster.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReceiptsTest {
    /** The receiver has never heard from the sender, so its broken connection gives it no cause to tell that one. */
    @Test
    void anUrgentFrameThatIsLostBeyondTheCornerIsMissedSoonerThanItsReceiptIs() {
        var scene = new Scene(Periods.on(2, 2), 36, 0, 1);
        scene.finish();
        scene.pass(5);
        Server sender = scene.spares().getFirst();
        Transport transport = sender.node.transport;
        Server receiver = scene.spares().stream()
                .filter(other -> !transport.grid().areNeighbours(sender.address, other.address))
                .findFirst()
                .orElseThrow();
        List<Address> resets = new ArrayList<>();
        transport.addListener(new LinkListener() {
            @Override
            public void reset(Address peer) {
                resets.add(peer);
            }
        });

        scene.world.cut(scene.world.others(List.of(receiver)), List.of(receiver), Scene.seconds(0.15));
        transport.send(receiver.address, Service.HOST, Label.NONE, new byte[8]);
        scene.pass(0.05);
        scene.world.reset(receiver);

        scene.await("the news of the loss", 1.5, () -> resets.contains(receiver.address));
    }
}
