package idem.cluster.consensus;

import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.Seat;
import idem.cluster.time.Loop;
import idem.cluster.transport.Address;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Surveys a closed seat's peers, to find a floor for its {@link Fence}. */
public final class Reopening {
    private static final Duration ANSWER_TIMEOUT = Duration.ofMillis(1500);
    /** How long a silent seat is waited for when the others' answers would do. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private static final Logger LOG = LoggerFactory.getLogger(Reopening.class);

    private final Replica voter;
    private final Calls calls;
    private final Loop loop;
    private final long startedNs;
    /** A founder answers a moment before it has made its seat, and must not be taken at once for one that lost it. */
    private long seemedNewNs;

    private boolean announced;
    private boolean complained;

    public Reopening(Replica voter, Calls calls, Loop loop) {
        this.loop = loop;
        startedNs = loop.nanoTime();
        seemedNewNs = startedNs;
        this.voter = voter;
        this.calls = calls;
    }

    /**
     * Makes one survey, and completes when it is over.
     *
     * @param acquaintances the seats to begin with if this one's log names none, though theirs may count on its vote
     */
    public CompletableFuture<?> attempt(List<Seat> acquaintances) {
        if (isAwayFromHome()) {
            return CompletableFuture.completedFuture(null);
        }
        var survey = new Survey(voter.seat().id(), voter.report());
        return askTheRest(
                survey,
                survey.electorate().isEmpty() ? acquaintances : survey.electorate(),
                new HashSet<>(Set.of(voter.seat())));
    }

    /** An answer may name a later configuration, whose seats must then be asked too. */
    private CompletableFuture<Void> askTheRest(Survey survey, List<Seat> seats, Set<Seat> asked) {
        List<Seat> rest = seats.stream().filter(seat -> !asked.contains(seat)).toList();
        if (rest.isEmpty()) {
            conclude(survey);
            return CompletableFuture.completedFuture(null);
        }
        asked.addAll(rest);
        CompletableFuture<?>[] answers = rest.stream()
                .map(seat -> calls.send(seat.address(), new Request.Survey(seat.id(), voter.seat()), ANSWER_TIMEOUT)
                        .handleAsync(
                                (reply, _) -> {
                                    if (reply instanceof Reply.Surveyed surveyed) {
                                        survey.add(seat.id(), surveyed.report());
                                    }
                                    return reply;
                                },
                                loop))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(answers).thenCompose(_ -> askTheRest(survey, survey.electorate(), asked));
    }

    private void conclude(Survey survey) {
        boolean waited = loop.nanoTime() - startedNs > PATIENCE.toNanos();
        Optional<Fence.Floor> floor = survey.floor(waited);
        floor.ifPresent(voter.fence()::lowerTo);
        if (survey.isOfNewGroup()) {
            seemedNewNs = loop.nanoTime();
        }
        if (floor.isEmpty() && waited) {
            explainWait(survey);
        }
    }

    private void explainWait(Survey survey) {
        List<Address> silent = survey.silent();
        if (survey.isOfNewGroup() && !silent.isEmpty()) {
            if (!announced) {
                announced = true;
                LOG.info(
                        "{}: a new cluster begins once all of its first voters are up; waiting for {}",
                        voter.seat().address(),
                        silent);
            }
        } else if (!complained && loop.nanoTime() - seemedNewNs > PATIENCE.toNanos()) {
            complained = true;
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
