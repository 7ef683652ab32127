package idem.verifier.vectorizer.trace;

import idem.verifier.classes.Hierarchy;
import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.ir.Operation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The class that a receiver is taken to have, where a call has several targets. A loop is traced once for each combination, and
 * gets a kernel for each, which declines a loop whose objects are of other classes.
 */
public final class Guesses {
    /** Each is a trace in the check, and perhaps a kernel that is compiled in vain. */
    public static final int MOST_VARIANTS = 8;

    private record Choice(List<String> classes, int index) {}

    private final int mostClasses;

    /** By where the receiver comes from, in the order in which the trace has met them. */
    private final SequencedMap<String, Choice> choices = new LinkedHashMap<>();

    /** @param mostClasses a call whose receiver may have more classes than this is not traced */
    public Guesses(int mostClasses) {
        this.mostClasses = mostClasses;
    }

    /** {@return one of the classes, or null if there are too many or the receiver may differ between iterations} */
    @Nullable
    String choose(Node receiver, List<String> classes) {
        String origin = originOf(receiver);
        if (classes.isEmpty() || classes.size() > mostClasses || !receiver.isInvariant()) {
            choices.remove(origin);
            return null;
        }
        Choice choice = choices.computeIfAbsent(origin, _ -> new Choice(classes, 0));
        String chosen = choice.classes().get(choice.index());
        return classes.contains(chosen) ? chosen : null;
    }

    /**
     * Goes on to the next combination, and returns whether there is one.
     *
     * @param hasFailed whether this one gave no kernel, which another kind of list would not change
     */
    public boolean advance(boolean hasFailed) {
        while (!choices.isEmpty()) {
            var last = choices.pollLastEntry();
            List<String> classes = last.getValue().classes();
            int next = last.getValue().index() + 1;
            if (next < classes.size() && !(hasFailed && Hierarchy.isPlatform(classes.get(next)))) {
                choices.put(last.getKey(), new Choice(classes, next));
                return true;
            }
        }
        return false;
    }

    /** Unlike its node, this is the same in every trace. Two receivers that share it are merely guessed alike. */
    private static String originOf(Node object) {
        String own = object.is(Operation.LOCAL) ? "local " + object.value() : object.symbol();
        return object.operands().isEmpty() ? own : originOf(object.operand(0)) + ' ' + own;
    }
}
