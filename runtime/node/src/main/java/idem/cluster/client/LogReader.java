package idem.cluster.client;

import idem.cluster.ledger.NodeRecord;
import idem.cluster.logs.LogPage;
import idem.cluster.logs.LogPage.Dated;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.verifier.logs.LogMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Gathers a run's log from the nodes. It gives each message once, whichever nodes have it and however often it was replayed. */
public final class LogReader {
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private static final Comparator<Dated> BY_AUTHOR = Comparator.comparing(
                    Dated::message,
                    Comparator.comparingLong(
                                    (LogMessage message) -> message.author().id())
                            .thenComparingLong(message -> message.author().task())
                            .thenComparingLong(LogMessage::number))
            .thenComparingLong(Dated::timeMs);

    /** A message, and how many of its author's just before it no node had. */
    public record Item(long timeMs, long missingBefore, LogMessage message) {}

    private final Calls calls;
    private final String identity;
    private final String object;
    private final Map<Integer, Long> cursorsByDisk = new HashMap<>();
    private final Map<Integer, Long> droppedByDisk = new HashMap<>();
    private final Map<Integer, Long> lossesByDisk = new HashMap<>();
    private final Map<LogMessage.Author, Long> latestNumbers = new HashMap<>();
    private int silentNodes;

    LogReader(Calls calls, String identity, String object) {
        this.calls = calls;
        this.identity = identity;
        this.object = object;
    }

    /** Returns what is new since the last call, by the nodes' clocks, but with each author's messages in their own order. */
    public List<Item> read(List<NodeRecord> nodes) {
        Map<NodeRecord, Reply.Log> answers = ScatterGather.ask(
                calls,
                nodes,
                node -> new Request.ReadLog(identity, object, cursorsByDisk.getOrDefault(node.disk(), 0L)),
                Reply.Log.class,
                PATIENCE);
        silentNodes = nodes.size() - answers.size();
        List<Dated> all = new ArrayList<>();
        answers.forEach((node, answer) -> {
            LogPage page = answer.page();
            cursorsByDisk.put(node.disk(), page.cursor());
            droppedByDisk.put(node.disk(), page.dropped());
            page.losses().forEach(loss -> lossesByDisk.merge(loss.disk(), loss.messages(), Math::max));
            all.addAll(page.messages());
        });
        all.sort(BY_AUTHOR);
        List<Item> items = new ArrayList<>();
        for (Dated dated : all) {
            LogMessage message = dated.message();
            long latest = latestNumbers.getOrDefault(message.author(), 0L);
            if (message.number() > latest) {
                latestNumbers.put(message.author(), message.number());
                boolean follows =
                        !items.isEmpty() && items.getLast().message().author().equals(message.author());
                long timeMs = follows ? Math.max(items.getLast().timeMs(), dated.timeMs()) : dated.timeMs();
                items.add(new Item(timeMs, message.number() - latest - 1, message));
            }
        }
        items.sort(Comparator.comparingLong(Item::timeMs));
        return items;
    }

    /** Counts the messages of all objects that the nodes have dropped to stay within their limit. It is an upper bound: a replay's count again, and a copy may remain. */
    public long dropped() {
        Map<Integer, Long> byDisk = new HashMap<>(lossesByDisk);
        byDisk.putAll(droppedByDisk);
        return byDisk.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Counts the nodes that did not answer the last {@link #read}. */
    public int silentNodes() {
        return silentNodes;
    }
}
