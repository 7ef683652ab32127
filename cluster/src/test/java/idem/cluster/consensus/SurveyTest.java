package idem.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.Seat;
import idem.cluster.protocol.SeatReport;
import idem.cluster.protocol.Seating;
import idem.cluster.transport.Address;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SurveyTest {
    private static final LogPosition OLD = new LogPosition(1, 10);
    private static final LogPosition COMMITTED = new LogPosition(2, 11);

    /** What became of one seat. */
    private enum Fate {
        RUNNING,
        RESTARTED,
        STALE,
        WIPED,
        SILENT
    }

    @Test
    void aGroupIsBeingFoundedOnlyWhileNoSeatShowsAHistoryOrIsLost() {
        Seating seating = new Seating(seats(0, 3), List.of());
        List<Seat> seats = seating.all();
        SeatReport blank = new SeatReport(0, LogPosition.EMPTY, seating, false);
        Survey survey = new Survey(seats.get(0).id(), blank);
        assertThat(survey.isOfNewGroup()).isTrue();
        survey.add(seats.get(1).id(), new SeatReport(1, OLD, seating, false));
        assertThat(survey.isOfNewGroup()).isFalse();

        Survey bereft = new Survey(seats.get(0).id(), blank);
        bereft.add(seats.get(1).id(), null);
        assertThat(bereft.isOfNewGroup()).isFalse();
    }

    /** Tries every quorum that could hold an entry, against every fate of every seat. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5})
    void aFloorCoversEveryCommittedEntryIfAtMostOneDiskIsStaleOrWiped(int size) {
        Seating seating = new Seating(seats(0, size), List.of());
        int floors = 0;
        for (int holders = 0; holders < 1 << size; holders++) {
            for (List<Fate> fates : fates(size)) {
                long damaged = fates.stream()
                        .filter(fate -> fate == Fate.STALE || fate == Fate.WIPED)
                        .count();
                boolean surveys = fates.getFirst() == Fate.RESTARTED || fates.getFirst() == Fate.STALE;
                if (Integer.bitCount(holders) > size / 2 && damaged <= 1 && surveys) {
                    Optional<Fence.Floor> floor =
                            survey(seating, holders, fates).floor(true);
                    floor.ifPresent(
                            found -> assertThat(found).as("%s", fates).isEqualTo(new Fence.Floor(2, COMMITTED)));
                    assertThat(floor.isPresent() || fates.contains(Fate.SILENT))
                            .as("%s", fates)
                            .isTrue();
                    floors += floor.isPresent() ? 1 : 0;
                }
            }
        }
        assertThat(floors).isPositive();
    }

    @Test
    void anEmptyLogIsAWitnessUnlessItsSeatCouldHaveBeenFormattedAgain() {
        assertThat(floorWithOneLostSeatAndAnEmpty("1-a")).contains(new Fence.Floor(2, COMMITTED));
        assertThat(floorWithOneLostSeatAndAnEmpty("0-2")).isEmpty();
    }

    @Test
    void fourOfFiveSufficeOnlyAfterTheFifthHasHadItsTime() {
        Seating seating = new Seating(seats(0, 5), List.of());
        Survey survey = survey(
                seating, 0b111, List.of(Fate.STALE, Fate.RESTARTED, Fate.SILENT, Fate.RESTARTED, Fate.RESTARTED));
        assertThat(survey.floor(false)).isEmpty();
        assertThat(survey.floor(true)).isPresent();
    }

    @Test
    void aLaterConfigurationInAPeersLogMustBeSurveyedToo() {
        Seating old = new Seating(seats(0, 3), List.of());
        Seating changing = new Seating(seats(2, 5), seats(0, 3));
        Survey survey = new Survey("0-0", new SeatReport(1, OLD, old, false));
        survey.add("0-1", new SeatReport(1, OLD, old, false));
        survey.add("0-2", new SeatReport(2, COMMITTED, changing, false));
        assertThat(survey.floor(true)).isEmpty();
        assertThat(survey.silent()).hasSize(2);
    }

    @Test
    void aFenceKeepsASeatOutOfOldTermsAndAwayFromShortLogs() {
        Fence fence = Fence.closed(System::nanoTime);
        assertThat(fence.admitsLeader(9)).isFalse();
        assertThat(fence.admitsCandidate(9, COMMITTED, true)).isFalse();

        fence.lowerTo(new Fence.Floor(2, COMMITTED));
        assertThat(fence.admitsLeader(2)).isFalse();
        assertThat(fence.admitsLeader(3)).isTrue();
        assertThat(fence.admitsCandidate(2, COMMITTED, false)).isFalse();
        assertThat(fence.admitsCandidate(3, OLD, false)).isFalse();
        assertThat(fence.admitsCandidate(3, COMMITTED, false)).isTrue();
        assertThat(fence.isCurrent(COMMITTED)).isFalse();
        assertThat(fence.isCurrent(new LogPosition(3, 12))).isTrue();
    }

    private static Optional<Fence.Floor> floorWithOneLostSeatAndAnEmpty(String id) {
        List<Seat> seats = Stream.concat(seats(0, 2).stream(), Stream.of(new Seat(id, Address.loopback(2000))))
                .toList();
        Survey survey = new Survey("0-0", new SeatReport(2, COMMITTED, new Seating(seats, List.of()), false));
        survey.add("0-1", null);
        survey.add(id, new SeatReport(0, LogPosition.EMPTY, new Seating(List.of(), List.of()), false));
        return survey.floor(true);
    }

    private static Survey survey(Seating seating, int holders, List<Fate> fates) {
        IntFunction<SeatReport> report = i -> {
            LogPosition log = (holders >> i & 1) == 1 && fates.get(i) != Fate.STALE ? COMMITTED : OLD;
            return new SeatReport(log.term(), log, seating, fates.get(i) == Fate.RUNNING);
        };
        Survey survey = new Survey("0-0", report.apply(0));
        for (int i = 1; i < fates.size(); i++) {
            if (fates.get(i) != Fate.SILENT) {
                survey.add("0-" + i, fates.get(i) == Fate.WIPED ? null : report.apply(i));
            }
        }
        return survey;
    }

    private static List<List<Fate>> fates(int size) {
        return size == 0
                ? List.of(List.of())
                : fates(size - 1).stream()
                        .flatMap(rest -> Stream.of(Fate.values())
                                .map(fate -> Stream.concat(rest.stream(), Stream.of(fate))
                                        .toList()))
                        .toList();
    }

    private static List<Seat> seats(int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(i -> new Seat("0-" + i, Address.loopback(1000 + i)))
                .toList();
    }
}
