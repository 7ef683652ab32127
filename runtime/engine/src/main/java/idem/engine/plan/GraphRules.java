package idem.engine.plan;

import idem.verifier.graph.Interfaces;
import idem.verifier.graph.Senders;
import idem.verifier.program.ObjectIds;
import idem.verifier.program.WiredPublisher;
import idem.verifier.refusal.Refusal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** The part of the {@link SecondCheck} that needs the objects, and so is left to their hosts. It is thread-safe. */
public final class GraphRules {
    /** It can be thrown under a program's frames, so it is an error, which no handler there sees. */
    public static final class Breach extends Error {
        private Breach(String problem) {
            super("the program fails the check, which its client must have skipped: " + problem);
        }
    }

    private final Interfaces interfaces = new Interfaces();
    private final Map<Integer, List<String>> patterns;

    /** All a node's workers start shards at once, and would otherwise take a lock for each object. */
    private final Set<Kind> admitted = ConcurrentHashMap.newKeySet();

    private record Kind(Class<?> type, Class<?> state) {}

    GraphRules(Plan plan) {
        patterns = plan.patterns();
    }

    /** Judges an object as the wiring left it. */
    public void admit(Supplier<String> name, Class<?> type, Object state, int senders) {
        var kind = new Kind(type, state.getClass());
        if (!admitted.contains(kind)) {
            judge(kind, name.get());
            admitted.add(kind);
        }
        if (Senders.wouldRace(senders, type, state)) {
            throw new Breach(name.get() + " serves in arrival order, but has " + senders + " senders");
        }
    }

    private synchronized void judge(Kind kind, String name) {
        interfaces.judge(kind.type, kind.state, name);
        List<Refusal> refusals = interfaces.refusals();
        if (!refusals.isEmpty()) {
            throw new Breach(refusals.getFirst().problem());
        }
    }

    /** Returns the patterns of all the results that an object may publish. */
    public List<String> patternsOf(long id) {
        return ObjectIds.isChild(id) ? List.of() : patterns.getOrDefault((int) id, List.of());
    }

    /** Requires a result to be one that the plan gives to this object, and so to no other. */
    public void requireOwn(long id, String result) {
        if (!WiredPublisher.matchesAny(patternsOf(id), result)) {
            throw new Breach("its plan does not say who publishes " + result);
        }
    }
}
