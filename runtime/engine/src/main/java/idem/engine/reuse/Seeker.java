package idem.engine.reuse;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Puts a host's questions to the nodes that may have the answers. It first asks every live node for its catalogue. Each lookup ends
 * within a few seconds, whatever is lost. A node that has been silent for so long is passed over until it sends its catalogue again.
 *
 * <p>It is thread-safe, and holds no lock while it sends or completes anything.
 */
final class Seeker {
    /** A host ticks 50 times a second. */
    private static final int PATIENCE_TICKS = 250;

    private static final int FIRST_SURVEY_GAP_TICKS = 25;

    /** An open question is put again at these ages. */
    private static final List<Long> REPEAT_TICKS = List.of(15L, 45L, 105L, 180L);

    private enum Stage {
        /** No shard has asked anything. */
        UNUSED,
        /** Lookups wait for the first catalogues. */
        SURVEYING,
        READY
    }

    private record Asked(Lookup lookup, int node, int[] places, CacheMessage.Question question, long tick) {}

    private final Supplier<List<Integer>> liveNodes;
    private final BiConsumer<Integer, CacheMessage> network;
    private final Set<Integer> heard = new HashSet<>();
    private final List<Lookup> waiting = new ArrayList<>();
    private final Map<Long, Asked> asked = new LinkedHashMap<>();

    /** Those that list anything. It is replaced, and never changed. */
    private volatile Map<Integer, CacheMessage.Catalogue> catalogues = Map.of();

    private volatile Stage stage = Stage.UNUSED;
    private long ticks;
    private long nextSurveyTick;
    private long nextNumber;

    /** Its first question has the number after {@code origin}, so that an answer to an earlier host is unlikely to pass for one to this. */
    Seeker(Supplier<List<Integer>> liveNodes, BiConsumer<Integer, CacheMessage> network, long origin) {
        this.liveNodes = liveNodes;
        this.network = network;
        nextNumber = origin;
    }

    boolean isReady() {
        return stage == Stage.READY;
    }

    /** Returns what all the known replies of a function once cost. */
    long costNsOf(long function) {
        return catalogues.values().stream()
                .mapToLong(catalogue -> catalogue.costNsByFunction().getOrDefault(function, 0L))
                .sum();
    }

    boolean knowsOfAny() {
        return !catalogues.isEmpty();
    }

    CompletableFuture<Lookup> find(List<Query> queries) {
        var lookup = new Lookup(queries);
        List<Runnable> effects = new ArrayList<>();
        synchronized (this) {
            if (stage == Stage.UNUSED) {
                stage = Stage.SURVEYING;
                survey(effects);
            }
            waiting.add(lookup);
            advance(effects);
        }
        effects.forEach(Runnable::run);
        return lookup.done;
    }

    void hear(int node, CacheMessage.Catalogue catalogue) {
        List<Runnable> effects = new ArrayList<>();
        synchronized (this) {
            if (heard.add(node) && catalogue.callers().length > 0) {
                Map<Integer, CacheMessage.Catalogue> more = new TreeMap<>(catalogues);
                more.put(node, catalogue);
                catalogues = more;
            }
            advance(effects);
        }
        effects.forEach(Runnable::run);
    }

    void hear(CacheMessage.Answer answer) {
        List<Runnable> effects = new ArrayList<>();
        synchronized (this) {
            Asked question = asked.remove(answer.number());
            if (question != null) {
                take(answer.replies(), question);
                close(question, effects);
            }
        }
        effects.forEach(Runnable::run);
    }

    void tick() {
        List<Runnable> effects = new ArrayList<>();
        synchronized (this) {
            if (stage == Stage.UNUSED) {
                return;
            }
            if (++ticks >= nextSurveyTick) {
                survey(effects);
            }
            askAgain(effects);
            giveUpOnSilentNodes(effects);
            advance(effects);
        }
        effects.forEach(Runnable::run);
    }

    private void survey(List<Runnable> effects) {
        nextSurveyTick = ticks + Math.clamp(ticks, FIRST_SURVEY_GAP_TICKS, PATIENCE_TICKS);
        liveNodes.get().stream()
                .filter(node -> !heard.contains(node))
                .forEach(node -> effects.add(() -> network.accept(node, new CacheMessage.Survey())));
    }

    private void advance(List<Runnable> effects) {
        if (stage == Stage.SURVEYING && (ticks >= PATIENCE_TICKS || heard.containsAll(liveNodes.get()))) {
            stage = Stage.READY;
        }
        if (stage == Stage.READY) {
            waiting.forEach(lookup -> ask(lookup, effects));
            waiting.clear();
        }
    }

    private void ask(Lookup lookup, List<Runnable> effects) {
        List<Query> queries = lookup.queries;
        catalogues.forEach((node, catalogue) -> {
            int[] places = IntStream.range(0, queries.size())
                    .filter(place -> catalogue.mayHave(
                            queries.get(place).function(), queries.get(place).caller()))
                    .toArray();
            if (places.length > 0) {
                var question = new CacheMessage.Question(
                        ++nextNumber,
                        IntStream.of(places)
                                .mapToLong(place -> queries.get(place).prefix())
                                .toArray());
                asked.put(question.number(), new Asked(lookup, node, places, question, ticks));
                lookup.openQuestions++;
                effects.add(() -> network.accept(node, question));
            }
        });
        completeIfAnswered(lookup, effects);
    }

    private static void take(List<byte[]> replies, Asked question) {
        for (int i = 0; i < question.places.length; i++) {
            if (i >= replies.size()) {
                question.lookup.unexamined.set(question.places[i]);
            } else if (replies.get(i).length > 0) {
                question.lookup.offers.add(new Lookup.Offer(question.places[i], new SealedReply(replies.get(i))));
            }
        }
    }

    /** A busy link drops packets, and one piece of a tape that does not come costs a whole run. */
    private void askAgain(List<Runnable> effects) {
        asked.values().stream()
                .takeWhile(open -> ticks - open.tick >= REPEAT_TICKS.getFirst())
                .filter(open -> REPEAT_TICKS.contains(ticks - open.tick))
                .forEach(open -> effects.add(() -> network.accept(open.node, open.question)));
    }

    private void giveUpOnSilentNodes(List<Runnable> effects) {
        // A node that has gone is looked for only now and then, since there may be hundreds.
        boolean looksAround = ticks % FIRST_SURVEY_GAP_TICKS == 0 && !catalogues.isEmpty();
        Set<Integer> silent = new HashSet<>(looksAround ? catalogues.keySet() : Set.of());
        if (looksAround) {
            liveNodes.get().forEach(silent::remove);
        }
        asked.values().stream()
                .takeWhile(question -> ticks - question.tick >= PATIENCE_TICKS)
                .forEach(question -> silent.add(question.node));
        if (silent.isEmpty()) {
            return;
        }
        heard.removeAll(silent);
        Map<Integer, CacheMessage.Catalogue> fewer = new TreeMap<>(catalogues);
        fewer.keySet().removeAll(silent);
        catalogues = fewer;
        nextSurveyTick = ticks;
        asked.values().stream()
                .filter(question -> silent.contains(question.node))
                .forEach(question -> close(question, effects));
        asked.values().removeIf(question -> silent.contains(question.node));
    }

    private static void close(Asked question, List<Runnable> effects) {
        question.lookup.openQuestions--;
        completeIfAnswered(question.lookup, effects);
    }

    private static void completeIfAnswered(Lookup lookup, List<Runnable> effects) {
        if (lookup.openQuestions == 0) {
            effects.add(() -> lookup.done.complete(lookup));
        }
    }
}
