package idem.cluster.control;

import idem.cluster.net.Address;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.Seat;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Surveys a closed seat's peers, to find a floor for its {@link Fence}. */
final class Reopening {
    private static final Duration ANSWER_TIMEOUT = Duration.ofMillis(1500);
    /** How long a silent seat is waited for when the others' answers would do. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private static final Logger LOG = LoggerFactory.getLogger(Reopening.class);

    private final Voter voter;
    private final Calls calls;
    private final long startedNs = System.nanoTime();
    private boolean complained;

    Reopening(Voter voter, Calls calls) {
        this.voter = voter;
        this.calls = calls;
    }

    /** Makes one survey, and blocks until it is over. */
    void attempt() {
        if (isAwayFromHome()) {
            return;
        }
        Survey survey = new Survey(voter.seat().id(), voter.report());
        Set<Seat> asked = new HashSet<>(Set.of(voter.seat()));
        while (!asked.containsAll(survey.electorate())) {
            Map<Seat, CompletableFuture<Reply>> answers = new HashMap<>();
            for (Seat seat : survey.electorate()) {
                if (asked.add(seat)) {
                    answers.put(seat, calls.send(seat.address(), new Request.Survey(seat.id()), ANSWER_TIMEOUT));
                }
            }
            answers.forEach((seat, answer) -> {
                if (answer.exceptionally(_ -> new Reply.Done()).join() instanceof Reply.Surveyed surveyed) {
                    survey.add(seat.id(), surveyed.report());
                }
            });
        }
        boolean waited = System.nanoTime() - startedNs > PATIENCE.toNanos();
        Optional<Fence.Floor> floor = survey.floor(waited);
        floor.ifPresent(voter.fence()::lowerTo);
        if (floor.isEmpty() && waited && !complained) {
            complained = true;
            List<Address> silent = survey.silent();
            LOG.warn(
                    "{}: the control group has no leader, and too few of its disks have answered to be sure of what"
                            + " it saved; {}; if that can't be done, see `idem cluster recover`",
                    voter.seat().address(),
                    silent.isEmpty()
                            ? "every voter's node is up, so give back their data folders to those that lost them"
                            : "start the nodes at " + silent);
        }
    }

    /** The folder may be a copy. If the original runs too, one vote for their common name could elect them both. */
    private boolean isAwayFromHome() {
        Seat own = voter.seat();
        return voter.seating().all().stream().anyMatch(seat -> seat.id().equals(own.id()) && !seat.equals(own));
    }
}
