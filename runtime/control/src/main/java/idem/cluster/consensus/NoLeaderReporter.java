package idem.cluster.consensus;

import static java.util.function.Predicate.not;

import idem.cluster.protocol.Reply;
import idem.cluster.transport.Address;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the operator what a leaderless group is waiting for, and what to do about it. It is thread-safe. */
final class NoLeaderReporter {
    private static final String RESTORED =
            "the voters' data folders lack some of what the cluster has saved, as after a restore from a backup,"
                    + " so it serves nobody; give them their latest folders, or run `idem cluster recover` to go on from these";
    private static final Logger LOG = LoggerFactory.getLogger(NoLeaderReporter.class);

    private final Address self;
    private final Duration patience;
    private final LongSupplier nanoClock;
    /** A founder answers a moment before it has made its replica, and must not be taken at once for one that lost it. */
    private long seemedNewNs;

    private @Nullable String explanation;

    NoLeaderReporter(Address self, Duration patience, LongSupplier nanoClock) {
        this.self = self;
        this.patience = patience;
        this.nanoClock = nanoClock;
        seemedNewNs = nanoClock.getAsLong();
    }

    /** Answers a {@link idem.cluster.protocol.Request.WhyNoLeader}. */
    synchronized Reply explanation() {
        if (explanation == null) {
            return new Reply.Done();
        }
        return explanation.equals(RESTORED) ? new Reply.Refused(explanation) : new Reply.NotYet(explanation);
    }

    synchronized void end() {
        explanation = null;
    }

    /** @param overdue whether the group has had its time to elect a leader */
    synchronized void review(SurveyReplies survey, boolean overdue) {
        List<Address> silent = survey.silent();
        if (survey.isOfNewGroup()) {
            seemedNewNs = nanoClock.getAsLong();
        }

        if (survey.showsLeader() || (silent.isEmpty() && survey.floor().isPresent())) {
            end();
            return;
        }
        if (!overdue) {
            return;
        }
        if (survey.isOfRestoredGroup()) {
            if (isNews(RESTORED)) {
                LOG.warn("{}: {}", self, RESTORED);
            }
        } else if (!isAmongTheVotersOf(survey) || (silent.isEmpty() && survey.isOpen())) {
            end();
        } else if (survey.isOfNewGroup() && !silent.isEmpty()) {
            if (isNews("a new cluster begins once all of its first voters are up; waiting for " + silent)) {
                LOG.info("{}: {}", self, explanation);
            }
        } else if (nanoClock.getAsLong() - seemedNewNs > patience.toNanos() && isNews(complaint(survey))) {
            boolean mayBeLost = survey.awaited().isEmpty()
                    && !survey.isOpen()
                    && silent.stream().noneMatch(survey::isRunning);
            String lastResort = mayBeLost ? "; if that can't be done, see `idem cluster recover`" : "";
            LOG.warn("{}: {}{}", self, explanation, lastResort);
        }
    }

    /** A replica that is being filled knows no voters, or only those of the past. */
    private boolean isAmongTheVotersOf(SurveyReplies survey) {
        return survey.electorate().stream().anyMatch(voter -> voter.address().equals(self));
    }

    private boolean isNews(String now) {
        boolean news = !now.equals(explanation);
        explanation = now;
        return news;
    }

    /** A voter is named as gone only to a group that can't open without it, and never if anybody has just heard from it. */
    static String complaint(SurveyReplies survey) {
        List<Address> absent =
                survey.silent().stream().filter(not(survey::isRunning)).toList();
        String remedy;
        if (!absent.isEmpty()) {
            remedy = "start the nodes at " + absent;
            if (!survey.isOpen() && survey.awaited().equals(absent)) {
                remedy += ", or, if they are gone, go on without them by `idem cluster recover --destroyed "
                        + absent.stream().map(Address::toString).collect(Collectors.joining(",")) + "`";
            }
        } else if (!survey.silent().isEmpty()) {
            remedy = "the nodes at " + survey.silent() + " have just been heard from, and may only be busy";
        } else if (survey.showsHistory() && !survey.ahead().isEmpty()) {
            remedy = "the disks at " + survey.ahead()
                    + " know of more than these voters hold, so start the latest voters,"
                    + " with their latest data folders";
        } else {
            remedy = "every voter's node is up, so give back their data folders to those that lost them";
        }
        if (survey.floor().isPresent() || survey.isOpen()) {
            return "the control group has no leader, and some of its voters don't answer; " + remedy;
        }
        return "the control group has no leader, and too few of its disks have answered to be sure of what it saved; "
                + remedy;
    }
}
