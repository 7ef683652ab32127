package idem.cluster.health;

import idem.cluster.ledger.NodeRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Picks a few nodes that nobody accuses, in turn, to be challenged together. How long most of them take to answer is what
 * an accused node is measured against, so an overload of the leader, the network or the nodes convicts nobody.
 */
final class BaselineProbes {
    private static final int NODES_PER_ROUND = 8;
    private static final int ROUNDS_REMEMBERED = 4;
    /** A prime, so that everybody has a turn, and those of one round are far apart in the grid. */
    private static final int STRIDE = 7_919;
    /** A round that takes longer is given up, so that the dead are found even if they are most. */
    private static final long LONGEST_ROUND_MS = 1_500;

    /** However late others answer, nobody is waited for longer than this. */
    private static final long LONGEST_PATIENCE_MS = 60_000;

    /** Rounds follow each other closely while a node is accused, so the latest few may all fall into one lull of an overload. */
    private static final long LONGEST_LULL_MS = 10_000;

    /** Rounds in a lull are taken to be at most this many times as quick, so an overload that is over delays no verdict. */
    private static final int DEEPEST_LULL = 4;

    private record Round(long endedMs, long tookMs) {}

    private final Set<Integer> awaited = new HashSet<>();
    private int liveAtCall;
    private int answers;
    private int accused;
    private long lastAnswerMs;
    private int next;
    private long begunMs;

    /** The rounds that still count, latest first. */
    private final Deque<Round> ended = new ArrayDeque<>();

    private int rounds;

    /** The longest that any answer took which came in each of the latest rounds. */
    private final long[] slowestMs = new long[ROUNDS_REMEMBERED];

    /** Returns the nodes to challenge, if the last round is over and began at least {@code gapMs} ago. */
    List<NodeRecord> begin(List<NodeRecord> live, Predicate<NodeRecord> unaccused, long gapMs, long nowMs) {
        if (nowMs - begunMs < (awaited.isEmpty() ? gapMs : LONGEST_ROUND_MS)) {
            return List.of();
        }
        if (!awaited.isEmpty()) {
            end(nowMs);
        }
        List<NodeRecord> called = new ArrayList<>();
        for (int i = 0; i < live.size() && called.size() < NODES_PER_ROUND; i++) {
            next = (next + STRIDE) % live.size();
            Optional.of(live.get(next)).filter(unaccused).ifPresent(called::add);
        }
        called.forEach(node -> awaited.add(node.node()));
        liveAtCall = live.size();
        answers = 0;
        accused = 0;
        begunMs = nowMs;
        return called;
    }

    /**
     * Stops waiting for a node, which has answered or has been accused.
     *
     * @param owing how many nodes of the whole cluster owe an answer
     */
    void strikeOff(int node, boolean answered, int owing, long nowMs) {
        if (awaited.remove(node)) {
            if (answered) {
                answers++;
                lastAnswerMs = nowMs;
            } else {
                accused++;
            }
            if (answers >= 3 * awaited.size()) {
                end(areSilentAMinority(owing) ? lastAnswerMs : nowMs);
            }
        }
    }

    /**
     * A round leaves out those who owe an answer, so it can't see that they are too many to be a rack. Returns the delay to
     * assume for that: none up to a quarter of all, and the longest from a little beyond half.
     */
    static long crowdDelayMs(int owing, int live) {
        double share = (double) (owing - NODES_PER_ROUND) / Math.max(1, live);
        return (long) (LONGEST_ROUND_MS * Math.clamp(3 * (share - 0.25), 0, 1));
    }

    /** Returns how long it takes three quarters of the nodes to answer. The longest round counts, since others may have been lucky. */
    long usualDelayMs(long nowMs) {
        long latestMs = ended.stream()
                .limit(ROUNDS_REMEMBERED)
                .mapToLong(Round::tookMs)
                .reduce(awaited.isEmpty() ? 0 : nowMs - begunMs, Math::max);
        long longestMs = ended.stream().mapToLong(Round::tookMs).reduce(latestMs, Math::max);
        return Math.min(longestMs, DEEPEST_LULL * latestMs);
    }

    /** Takes note of how long a live node took to answer its challenge, whether or not it was called in a round. */
    void heard(long delayMs) {
        int place = rounds % ROUNDS_REMEMBERED;
        slowestMs[place] = Math.max(slowestMs[place], delayMs);
    }

    /** Rounds that are given up can't show how late answers are. Returns twice the latest delays then, and otherwise 0. */
    long patienceBeyondRoundsMs(long nowMs) {
        return usualDelayMs(nowMs) < LONGEST_ROUND_MS
                ? 0
                : Math.min(2 * LongStream.of(slowestMs).reduce(0, Math::max), LONGEST_PATIENCE_MS);
    }

    /**
     * A round may be called just after a few of its nodes have failed. How long it took to accuse those says nothing of the rest,
     * unless they are no minority. A tie is chance if the cluster is far from one.
     */
    private boolean areSilentAMinority(int owing) {
        int silent = accused + awaited.size();
        return answers > silent || (answers == silent && 4 * owing <= liveAtCall);
    }

    private void end(long nowMs) {
        awaited.clear();
        ended.addFirst(new Round(nowMs, nowMs - begunMs));
        while (ended.size() > ROUNDS_REMEMBERED && nowMs - ended.getLast().endedMs() > LONGEST_LULL_MS) {
            ended.removeLast();
        }
        slowestMs[++rounds % ROUNDS_REMEMBERED] = 0;
    }
}
