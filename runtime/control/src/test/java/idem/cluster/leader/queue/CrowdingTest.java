package idem.cluster.leader.queue;

import static idem.cluster.leader.queue.Claims.SHARED;
import static idem.cluster.leader.queue.Claims.queued;
import static idem.cluster.leader.queue.Claims.running;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.QueueTicket;
import idem.cluster.ledger.QueueTicket.Terms;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CrowdingTest {
    private static final QueueTicket EVICTED = SHARED.requeued().withHungerOfAtLeast(Crowding.LEAST_HUNGER);

    @Test
    void aRunWhoseCompanyHasLeftGoesOnAlone() {
        assertThat(tickets(running(1))).isEqualTo(Map.of(1L, EVICTED.admitted(false)));
    }

    @Test
    void theLastToComeGoesBackAndItsVariantsAreTakenToBeHungry() {
        assertThat(tickets(running(2), running(1), queued(3).of("program 2"), queued(4)))
                .isEqualTo(Map.of(
                        2L,
                        EVICTED.on(Terms.PROBATION),
                        3L,
                        QueueTicket.QUEUED.withHungerOfAtLeast(Crowding.LEAST_HUNGER)));
    }

    @Test
    void anEarlierRunThatWasStoppedGoesOnAndHalfOfThoseBehindItMakeRoom() {
        assertThat(tickets(running(2), running(1), running(3), running(4), running(5)))
                .isEqualTo(Map.of(
                        2L, EVICTED.admitted(true), 4L, EVICTED.on(Terms.EVICTED), 5L, EVICTED.on(Terms.EVICTED)));
    }

    @Test
    void atItsThirdStopItIsTriedAloneSoThatNewcomersDoNotExcuseItForEver() {
        QueueTicket twice = EVICTED.requeued().admitted(true);

        assertThat(tickets(running(1).with(twice), running(2)))
                .isEqualTo(Map.of(1L, twice.requeued().withHungerOfAtLeast(70).on(Terms.PROBATION)));
    }

    private static Map<Long, QueueTicket> tickets(Claims stopped, Claims... others) {
        List<Claim> runs = Stream.concat(Stream.of(stopped), Stream.of(others))
                .map(Claims::build)
                .toList();
        return Crowding.makeRoom(runs.getFirst(), runs).stream()
                .collect(Collectors.toMap(QueueTicket.Change::run, QueueTicket.Change::to));
    }
}
