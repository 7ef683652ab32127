package idem.verifier.flow;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import idem.verifier.classes.Site;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;

/**
 * Traces an array back to where the program makes it, through locals and instance fields. Such an array has a place of
 * its own for its elements, so that its rows are not taken for a constant table's merely because they have the same type.
 */
final class OwnArrays {
    /** The place of the elements, at any depth, of the arrays that one instruction makes. */
    record Elements(AbstractInsnNode creation) {}

    private final CallGraph graph;
    private final Map<FieldNode, List<Site>> assignments = new HashMap<>();

    OwnArrays(CallGraph graph) {
        this.graph = graph;
        for (Body body : graph.bodies.values()) {
            for (Site site : body.sites()) {
                if (site.instruction() instanceof FieldInsnNode access
                        && access.getOpcode() == Opcodes.PUTFIELD
                        && access.desc.startsWith("[")) {
                    Hierarchy.Field field = graph.hierarchy.resolve(access);
                    if (field != null) {
                        assignments
                                .computeIfAbsent(field.node(), _ -> new ArrayList<>())
                                .add(site);
                    }
                }
            }
        }
    }

    /** {@return the places that may hold the elements of an operand, with {@link Body#HEAP} if it can't be traced} */
    Set<Object> elementsOf(Site site, int depth) {
        Set<Object> places = new LinkedHashSet<>();
        trace(site, depth, new HashSet<>(), places);
        return places;
    }

    private void trace(Site site, int depth, Set<AbstractInsnNode> seen, Set<Object> places) {
        Method method = site.method();
        for (AbstractInsnNode origin : graph.body(method).operand(site.instruction(), depth)) {
            if (!seen.add(origin)) {
                continue;
            }
            switch (origin.getOpcode()) {
                case Opcodes.ANEWARRAY, Opcodes.MULTIANEWARRAY -> places.add(new Elements(origin));
                case Opcodes.AALOAD -> trace(new Site(method, origin), 1, seen, places);
                case Opcodes.GETFIELD -> {
                    Hierarchy.Field field = graph.hierarchy.resolve((FieldInsnNode) origin);
                    List<Site> stores = field == null ? null : assignments.get(field.node());
                    if (stores == null) {
                        places.add(Body.HEAP);
                    } else {
                        stores.forEach(store -> trace(store, 0, seen, places));
                    }
                }
                default -> places.add(Body.HEAP);
            }
        }
    }
}
