package idem.verifier.vectorizer.trace;

import static idem.verifier.vectorizer.ir.Operation.LENGTH;
import static idem.verifier.vectorizer.ir.Operation.LOAD;
import static idem.verifier.vectorizer.ir.Operation.OUT_OF_BOUNDS;
import static idem.verifier.vectorizer.ir.Operation.SAME;

import idem.verifier.vectorizer.ir.FieldName;
import idem.verifier.vectorizer.ir.Graph;
import idem.verifier.vectorizer.ir.Kind;
import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.ir.NotVectorizable;
import idem.verifier.vectorizer.ir.Operation;
import idem.verifier.vectorizer.trace.Symbol.Computed;
import idem.verifier.vectorizer.trace.Symbol.Temporary;
import idem.verifier.vectorizer.trace.Symbol.Unknown;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Type;

/**
 * Traces what a loop does with objects and arrays. It may change only numbers, and only in arrays that are the same in every
 * iteration. Different nodes are taken for different objects, and the kernel stops where that matters and is not so.
 *
 * <p>A field that the loop sets is a variable, unless it is <i>scattered</i>, which means that its object may differ between
 * iterations. Such a field is loaded and stored in every object that has it, much as an array's elements are.
 */
final class Heap {
    private static final String MANY_ELEMENTS =
            "a loop inside it changes an array, and uses more than one of its elements";

    /** @param part a field's symbol, or an array's descriptor */
    private record Written(Node holder, String part) {}

    private final Graph graph;
    private final Arithmetic arithmetic;

    /** It is kept from one trace of the loop to the next, so that the last knows of a write before it comes to it. */
    private final Set<Written> written = new LinkedHashSet<>();

    /** This is kept too. */
    private final Set<FieldName> scattered = new HashSet<>();

    private int temporaries;
    private boolean hasRefusedInInnerLoop;

    Heap(Graph graph) {
        this.graph = graph;
        this.arithmetic = new Arithmetic(graph);
    }

    int knownWrites() {
        return written.size();
    }

    int scatteredFields() {
        return scattered.size();
    }

    /** {@return whether a trace has ended at a store that could be traced outside an inner loop} */
    boolean hasRefusedInInnerLoop() {
        return hasRefusedInInnerLoop;
    }

    /** {@return the serial number of the next temporary} */
    int temporaries() {
        return temporaries;
    }

    Symbol allocate(Type type) {
        return new Temporary(type, temporaries++);
    }

    Symbol nullConstant() {
        return new Computed(Type.getType(Object.class), graph.constant(Kind.REFERENCE, 0));
    }

    Node areSame(Symbol first, Symbol second) {
        boolean isDecided = first instanceof Temporary
                || second instanceof Temporary
                || (first instanceof Symbol.ClassLiteral && second instanceof Symbol.ClassLiteral);
        return isDecided && !List.of(first, second).contains(Unknown.VALUE)
                ? graph.constant(first.equals(second))
                : graph.apply(SAME, first.node(), second.node());
    }

    void requireNonNull(Symbol object, State state, Effects effects) {
        effects.stopIfUnfit(areSame(object, nullConstant()), state);
    }

    Symbol getField(Symbol object, FieldName field, State state, Effects effects) {
        if (object instanceof Temporary || !scattered.contains(field)) {
            return state.get(placeOf(object, field, state, effects));
        }
        requireNonNull(object, state, effects);
        Node load = graph.node(
                Operation.FIELD, Kind.of(field.type()), 0, field.symbol(), List.of(object.node(), graph.iteration()));
        return new Computed(field.type(), effects.forwardFieldStores(load));
    }

    void putField(Symbol object, FieldName field, Symbol value, State state, Effects effects) {
        if (!(object instanceof Temporary)) {
            if (Kind.of(field.type()) != Kind.REFERENCE
                    && (!object.node().isInvariant() || scattered.contains(field))) {
                scatter(object, field, value, state, effects);
                return;
            }
            noteWrite(object.node(), field.symbol(), field.type());
        }
        state.set(placeOf(object, field, state, effects), arithmetic.assigned(field.type(), value));
    }

    private void scatter(Symbol object, FieldName field, Symbol value, State state, Effects effects) {
        if (effects.scope().isLoop()) {
            throw refusalInInnerLoop("a loop inside it changes a field of many objects");
        }
        scattered.add(field);
        requireNonNull(object, state, effects);
        Node stored = arithmetic.assigned(field.type(), value).node();
        effects.store(Operation.STORE_FIELD, field.symbol(), object.node(), graph.constant(0), stored, state);
    }

    private NotVectorizable refusalInInnerLoop(String reason) {
        hasRefusedInInnerLoop = true;
        return new NotVectorizable(reason);
    }

    Node length(Symbol array, State state, Effects effects) {
        requireNonNull(array, state, effects);
        if (array.type().getSort() != Type.ARRAY) {
            throw new NotVectorizable("it uses null as an array");
        }
        return graph.node(LENGTH, Kind.LONG, 0, array.type().getDescriptor(), List.of(array.node()));
    }

    Symbol load(Symbol array, Node index, State state, Effects effects) {
        return state.get(elementOf(array, index, state, effects));
    }

    void store(Symbol array, Node index, Symbol value, State state, Effects effects) {
        var _ = checkedLength(array, index, state, effects);
        noteWrite(array.node(), array.type().getDescriptor(), componentOf(array));
        Symbol stored = arithmetic.assigned(componentOf(array), value);
        if (!effects.scope().isLoop()) {
            effects.store(Operation.STORE, array.type().getDescriptor(), array.node(), index, stored.node(), state);
        } else if (index.depth() <= 1) {
            state.set(elementOf(array, index, state, effects), stored);
        } else {
            throw refusalInInnerLoop(MANY_ELEMENTS);
        }
    }

    /** Stores the elements that an inner loop has changed, once it has been left for the vectorized one. */
    void storeElements(State state, Effects effects) {
        for (State.Element element : state.elements()) {
            requireOnly(element, state);
            store(element.array(), element.index(), state.remove(element), state, effects);
        }
    }

    private State.Element elementOf(Symbol array, Node index, State state, Effects effects) {
        String descriptor = array.type().getDescriptor();
        List<Node> operands =
                new ArrayList<>(List.of(array.node(), index, checkedLength(array, index, state, effects)));
        if (written.contains(new Written(array.node(), descriptor))) {
            operands.add(graph.iteration());
        }
        Type type = componentOf(array);
        Node first = effects.forwardStores(graph.node(LOAD, Kind.of(type), 0, descriptor, operands));
        var element = new State.Element(array, index, new Computed(type, first));
        requireOnly(element, state);
        return element;
    }

    /** Two indexes may be equal, so they can't be two variables. */
    private void requireOnly(State.Element element, State state) {
        Node array = element.array().node();
        if (state.elements().stream().anyMatch(other -> other.array().node().equals(array) && !other.equals(element))) {
            throw refusalInInnerLoop(MANY_ELEMENTS);
        }
    }

    private Node checkedLength(Symbol array, Node index, State state, Effects effects) {
        Node length = length(array, state, effects);
        effects.stopIf(graph.apply(OUT_OF_BOUNDS, index, length), state);
        requireNoAlias(array.node(), array.type().getDescriptor(), state, effects);
        return length;
    }

    private State.Field placeOf(Symbol object, FieldName field, State state, Effects effects) {
        if (object instanceof Temporary) {
            return new State.Field(object, field);
        }
        requireNonNull(object, state, effects);
        requireNoAlias(object.node(), field.symbol(), state, effects);
        return new State.Field(object.node(), field);
    }

    private void noteWrite(Node holder, String part, Type type) {
        if (Kind.of(type) == Kind.REFERENCE) {
            throw new NotVectorizable("it stores an object");
        } else if (!holder.isInvariant()) {
            throw new NotVectorizable("it changes another array in each iteration");
        }
        written.add(new Written(holder, part));
    }

    private void requireNoAlias(Node holder, String part, State state, Effects effects) {
        graph.budget.spend(written.size());
        for (Written other : written) {
            if (other.part().equals(part) && !other.holder().equals(holder)) {
                effects.stopIf(graph.apply(SAME, holder, other.holder()), state);
            }
        }
    }

    private static Type componentOf(Symbol array) {
        return Type.getType(array.type().getDescriptor().substring(1));
    }
}
