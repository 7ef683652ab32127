package idem.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.Account;
import idem.cluster.ledger.Applicant;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.Standing;
import idem.cluster.transport.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacesTest {
    private final List<NodeRecord> disks = new ArrayList<>(
            IntStream.range(0, 100).mapToObj(i -> disk(i, i, Standing.LIVE)).toList());
    private final List<Address> before = Places.of(disks);

    @Test
    void nobodyMovesWhenANodeDiesIsWipedIsRemovedOrJoins() {
        disks.set(3, disk(3, 3, Standing.SUSPECTED));
        disks.set(5, disk(5, 5, Standing.REPLACED));
        disks.add(disk(100, 5, Standing.LIVE));
        disks.set(7, disk(7, 7, Standing.REMOVED));
        disks.add(disk(101, 100, Standing.LIVE));
        assertThat(Places.of(disks)).hasSize(101).startsWith(before.toArray(Address[]::new));
    }

    @Test
    void manyVacatedPlacesAreClosedUpTogether() {
        IntStream.range(0, 40).forEach(i -> disks.set(i, disk(i, i, Standing.REMOVED)));
        assertThat(Places.of(disks)).isEqualTo(before.subList(32, 100));
    }

    private static NodeRecord disk(int number, int host, Standing standing) {
        Applicant who = new Applicant(number, "folder" + number, new Address("host" + host, 7000), "host" + host, 1);
        return new NodeRecord(number, number, number, who, standing, false, 0, Account.OPEN, number);
    }
}
