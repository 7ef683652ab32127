package idem.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.coordinator.Rivals.Company;
import idem.engine.coordinator.Shortage.Relief;
import idem.engine.coordinator.Shortage.Remedy;
import idem.engine.protocol.Report.OutOfMemory.Strain;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShortageTest {
    /** The first row that matches applies. A star matches anything. */
    private static final String TABLE = """
            *              NEEDLESS *       *     *    DISREGARD
            SPARE_ROOM     *        *       *     *    ECONOMIZE
            STOPPED_THREAD *        NONE    *     *    RESTART_IN_PLACE
            STOPPED_THREAD *        GONE    *     *    RESTART_IN_PLACE
            SHELTER        *        *       false *    DEAL_TO_THE_BRIM
            SHELTER        NONE     *       *     *    DEAL_TO_THE_BRIM
            *              AT_HAND  *       *     *    DEAL
            *              *        GONE    *     *    MAKE_ROOM
            SHELTER        *        *       *     *    WAIT
            *              *        PRESENT *     *    MAKE_ROOM
            *              *        *       *     true STOP_SKIPPING
            *              AWAITED  *       *     *    WAIT
            *              *        *       *     *    FAIL
            """;

    @Test
    void everyShortageHasTheRemedyOfTheTable() {
        assertThat(all()).allSatisfy(shortage -> assertThat(shortage.remedy()).isEqualTo(listedFor(shortage)));
    }

    @Test
    void aRunFailsOnlyWhenNothingIsLeftToTry() {
        assertThat(all())
                .filteredOn(shortage -> shortage.remedy() == Remedy.FAIL)
                .containsExactly(
                        new Shortage(Strain.NONE, Relief.NONE, Company.NONE, false, false),
                        new Shortage(Strain.NONE, Relief.NONE, Company.NONE, true, false));
    }

    @Test
    void aRunWaitsOnlyForNodesThatWouldHelpAndARunThatIsAloneNeverGoesToTheQueue() {
        assertThat(all())
                .filteredOn(shortage -> shortage.remedy() == Remedy.WAIT)
                .allMatch(shortage -> shortage.relief() == Relief.AWAITED);
        assertThat(all())
                .filteredOn(shortage -> shortage.remedy() == Remedy.MAKE_ROOM)
                .noneMatch(shortage -> shortage.company() == Company.NONE);
    }

    private static Remedy listedFor(Shortage shortage) {
        String facts = "%s %s %s %s %s"
                .formatted(
                        shortage.strain(),
                        shortage.relief(),
                        shortage.company(),
                        shortage.expectsNodes(),
                        shortage.skipsObjects());
        return TABLE.lines()
                .map(line -> List.of(line.split(" +", -1)))
                .filter(row -> facts.matches(String.join(" ", row.subList(0, 5)).replace("*", "\\w+")))
                .map(row -> Remedy.valueOf(row.getLast()))
                .findFirst()
                .orElseThrow();
    }

    private static List<Shortage> all() {
        List<Shortage> all = new ArrayList<>();
        for (Strain strain : Strain.values()) {
            for (Relief relief : Relief.values()) {
                for (Company company : Company.values()) {
                    Stream.of(false, true)
                            .forEach(expects -> Stream.of(false, true)
                                    .forEach(skips -> all.add(new Shortage(strain, relief, company, expects, skips))));
                }
            }
        }
        return all;
    }
}
