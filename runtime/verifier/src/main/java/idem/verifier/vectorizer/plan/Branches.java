package idem.verifier.vectorizer.plan;

import static idem.verifier.vectorizer.ir.Operation.AND;
import static idem.verifier.vectorizer.ir.Operation.NOT;
import static idem.verifier.vectorizer.ir.Operation.PHI;
import static idem.verifier.vectorizer.ir.Operation.SELECT;

import idem.verifier.vectorizer.ir.Kind;
import idem.verifier.vectorizer.ir.LoopBody;
import idem.verifier.vectorizer.ir.Node;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Recovers the branches that tracing has turned into selections. A kernel computes both ways of each, but the program's own
 * loop takes only one. This serves only for estimates, so a mistake in it can cost nothing but time.
 */
public final class Branches {
    /** A branch with less work than this is not worth counting. That leaves out those inside {@code exp} and {@code log}. */
    private static final double LEAST_WORK = 128;

    /** Bounds the analysis of a long chain of tests. */
    private static final int MOST_CONDITIONS = 32;

    /** That a test has this outcome. */
    public record Condition(Node test, boolean holds) {}

    private final Map<Node, Set<Condition>> conditions = new HashMap<>();
    private final Map<Condition, Double> work = new HashMap<>();

    Branches(LoopBody body) {
        body.where(node -> node.is(PHI) || node.isLoop()).forEach(node -> use(node.next(), Set.of()));
        for (Node node : body.nodes().reversed()) {
            if (node.kind() == Kind.BOOLEAN && !conditions.containsKey(node)) {
                // It only joins the parts of a conjunction, each of which has been dealt with.
                continue;
            }
            Set<Condition> own = conditions.getOrDefault(node, Set.of());
            own.forEach(condition -> work.merge(condition, Costs.scalar(node), Double::sum));
            useOperands(node, own);
        }
    }

    /** {@return the conditions of the long branches that a node is in} */
    List<Condition> around(Node node) {
        return conditions.getOrDefault(node, Set.of()).stream()
                .filter(condition -> work.getOrDefault(condition, 0.0) >= LEAST_WORK)
                .sorted(Comparator.comparing(Condition::test))
                .toList();
    }

    private void useOperands(Node node, Set<Condition> own) {
        if (node.is(SELECT)) {
            use(node.operand(0), own);
            use(node.operand(1), with(own, partsOf(node.operand(0), true)));
            use(node.operand(2), with(own, partsOf(node.operand(0), false)));
        } else if (node.isStore()) {
            use(node.operand(1), own);
            use(node.operand(2), with(own, partsOf(node.operand(3), true)));
            use(node.operand(3), own);
        } else if (node.is(AND) && node.kind() == Kind.BOOLEAN) {
            // The program comes to each test only if the earlier ones have passed.
            List<Condition> parts = partsOf(node, true);
            for (int part = 0; part < parts.size(); part++) {
                use(parts.get(part).test(), with(own, parts.subList(0, part)));
            }
        } else {
            node.operands().forEach(operand -> use(operand, own));
        }
    }

    private void use(Node node, Set<Condition> where) {
        conditions.merge(node, where, (before, now) -> {
            Set<Condition> both = new HashSet<>(before);
            both.retainAll(now);
            return both;
        });
    }

    private static Set<Condition> with(Set<Condition> conditions, List<Condition> more) {
        Set<Condition> all = new HashSet<>(conditions);
        more.stream().limit(Math.max(0, MOST_CONDITIONS - all.size())).forEach(all::add);
        return all;
    }

    /** {@return the conditions that make up one, in the order in which they are tested} */
    private static List<Condition> partsOf(Node test, boolean holds) {
        List<Condition> parts = new ArrayList<>();
        Set<Condition> seen = new HashSet<>();
        for (var pending = new ArrayDeque<>(List.of(new Condition(test, holds))); !pending.isEmpty(); ) {
            Condition next = pending.pop();
            if (!seen.add(next)) {
                continue;
            }
            if (next.test().is(NOT)) {
                pending.push(new Condition(next.test().operand(0), !next.holds()));
            } else if (next.test().is(AND) && next.holds()) {
                next.test().operands().forEach(operand -> pending.push(new Condition(operand, true)));
            } else {
                parts.add(next);
            }
        }
        parts.sort(Comparator.comparing(Condition::test));
        return parts;
    }
}
