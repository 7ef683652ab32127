package idem.testkit.libraries;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.testkit.simulation.Simulation;
import idem.testkit.simulation.Subject;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class DatesAndIdsTest {
    public record Claim(UUID id, Instant reported, Map<LocalDate, Integer> paid) {}

    public interface Desk {
        Future<Claim> file(UUID id, Instant reported, LocalDate[] days);
    }

    public interface Clerk {
        void start(LocalDate day);
    }

    public static final class Claims implements Program {
        @Override
        public void wire(Wiring wiring) {
            Desk desk = wiring.create(
                    "desk", Desk.class, (id, reported, days) -> Future.of(new Claim(id, reported, Map.of(days[1], 1))));
            Publisher results = wiring.publisher("claims");
            wiring.create("clerk", Clerk.class, day -> {
                        Claim claim = desk.file(
                                        new UUID(-1, 2),
                                        Instant.ofEpochSecond(-5_000_000_000L, 7),
                                        new LocalDate[] {day, LocalDate.MIN})
                                .get();
                        results.publish("claims", List.of(day, claim).toString());
                    })
                    .start(LocalDate.of(2024, 2, 29));
        }
    }

    @Test
    void theyTravelAlikeOnBothExecutors() {
        assertThat(LibrariesTest.endOf(LibrariesTest.check(Claims.class)))
                .isEqualTo("[2024-02-29, Claim[id=ffffffff-ffff-ffff-0000-000000000002,"
                        + " reported=1811-07-23T15:06:40.000000007Z, paid={-999999999-01-01=1}]]");
        assertThat(Simulation.runWithRoundTrips(new Subject(() -> LibrariesTest.check(Claims.class)))
                        .violations())
                .isEmpty();
    }
}
