package idem.cluster.consensus;

import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.Seat;
import idem.cluster.protocol.SeatReport;
import idem.cluster.protocol.Seating;
import idem.cluster.transport.Address;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the seats of a leaderless group have said about their logs, and whether that is enough to reopen a closed seat.
 *
 * <p>Of n seats, a majority m hold each committed entry, so r reports include at least r + m - n of its holders. One
 * such witness is enough if it can't have forgotten. Otherwise a second is needed, in case the first has a stale disk.
 */
final class Survey {
    private final Map<String, SeatReport> reports = new HashMap<>();
    private final Set<String> lost = new HashSet<>();

    Survey(String seat, SeatReport own) {
        reports.put(seat, own);
    }

    /** Records an answer. No report means that the node at the seat's address has no readable copy of it. */
    void add(String seat, @Nullable SeatReport report) {
        if (report == null) {
            lost.add(seat);
        } else {
            reports.put(seat, report);
        }
    }

    /** Lists the seats that count, which are those named by the most advanced log so far. */
    List<Seat> electorate() {
        return mostAdvanced().seating().all();
    }

    /**
     * Returns a floor if the answers suffice.
     *
     * @param waited whether silent seats have had their time. Each further answer tolerates another stale disk.
     */
    Optional<Fence.Floor> floor(boolean waited) {
        SeatReport best = mostAdvanced();
        Seating seating = best.seating();
        if (!covers(seating.seats(), waited) || (seating.isChanging() && !covers(seating.outgoing(), waited))) {
            return Optional.empty();
        }
        long term = reports.values().stream().mapToLong(SeatReport::term).max().orElseThrow();
        return Optional.of(new Fence.Floor(term, best.log()));
    }

    /** Says whether all that has been heard fits a group whose founders are still being started. */
    boolean isOfNewGroup() {
        return lost.isEmpty() && mostAdvanced().log().equals(LogPosition.EMPTY);
    }

    List<Address> silent() {
        return electorate().stream()
                .filter(seat -> !reports.containsKey(seat.id()) && !lost.contains(seat.id()))
                .map(Seat::address)
                .toList();
    }

    private boolean covers(List<Seat> seats, boolean waited) {
        List<SeatReport> heard = seats.stream()
                .map(seat -> reports.get(seat.id()))
                .filter(Objects::nonNull)
                .toList();
        if (mostAdvanced().log().equals(LogPosition.EMPTY)) {
            // A history begins only if every founder says that it has none.
            return !seats.isEmpty() && heard.size() == seats.size();
        }
        long current = heard.stream().filter(SeatReport::current).count();
        long witnesses = seats.stream().filter(this::isWitness).count();
        long missing = seats.stream().filter(seat -> lost.contains(seat.id())).count();
        int minority = (seats.size() - 1) / 2;
        boolean nobodyLeftToAsk = heard.size() + missing == seats.size();
        return current > minority || (nobodyLeftToAsk && witnesses > minority) || (waited && witnesses > minority + 1);
    }

    /**
     * A seat that a leader made is made only once, so its empty log is merely a short one. That of a founder may be a lost
     * disk that was formatted again.
     */
    private boolean isWitness(Seat seat) {
        SeatReport report = reports.get(seat.id());
        return report != null
                && (report.current() || !report.log().equals(LogPosition.EMPTY) || Seat.termOf(seat.id()) > 0);
    }

    private SeatReport mostAdvanced() {
        return Collections.max(reports.values(), Comparator.comparing(SeatReport::log));
    }
}
