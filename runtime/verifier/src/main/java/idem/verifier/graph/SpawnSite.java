package idem.verifier.graph;

import idem.api.Idem;
import idem.verifier.classes.ApiLibrary;
import idem.verifier.graph.Origins.Place;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * A use of {@link Idem#spawn} or {@link Idem#task}, with the instructions that may have produced each of its arguments. A method reference to
 * it counts as its own producer, since its arguments could be anything. A task's function is followed out of the method, and each
 * that is written elsewhere is a use of its own.
 *
 * @param types a task has none
 */
record SpawnSite(
        boolean isTask,
        String location,
        List<AbstractInsnNode> types,
        List<AbstractInsnNode> functions,
        List<AbstractInsnNode> arguments) {
    private static final String IDEM = Type.getInternalName(Idem.class);
    private static final String SPAWN = "spawn";
    private static final String TASK = "task";

    static List<SpawnSite> findIn(Origins origins) {
        List<SpawnSite> sites = new ArrayList<>();
        for (Place use : origins.code()) {
            if (isCall(SPAWN, use)) {
                sites.add(new SpawnSite(
                        false,
                        use.location(),
                        instructions(origins.local(use, 3)),
                        instructions(origins.local(use, 2)),
                        instructions(origins.local(use, 1))));
            } else if (isCall(TASK, use) && !ApiLibrary.isCollections(use.owner().name)) {
                for (Place function : origins.all(use, 2)) {
                    boolean isElsewhere = function.instruction() instanceof InvokeDynamicInsnNode
                            && !function.method().equals(use.method());
                    sites.add(new SpawnSite(
                            true,
                            (isElsewhere ? function : use).location(),
                            List.of(),
                            List.of(function.instruction()),
                            instructions(origins.local(use, 1))));
                }
            } else if (refersTo(SPAWN, use)) {
                sites.add(new SpawnSite(false, use.location(), List.of(use.instruction()), List.of(), List.of()));
            } else if (refersTo(TASK, use)) {
                sites.add(new SpawnSite(true, use.location(), List.of(), List.of(new LabelNode()), List.of()));
            }
        }
        return sites;
    }

    private static boolean refersTo(String name, Place use) {
        return use.instruction() instanceof InvokeDynamicInsnNode lambda
                && Arrays.stream(lambda.bsmArgs)
                        .anyMatch(argument -> argument instanceof Handle handle
                                && handle.getOwner().equals(IDEM)
                                && handle.getName().equals(name));
    }

    static boolean isSpawn(String owner, String name) {
        return owner.equals(IDEM) && (name.equals(SPAWN) || name.equals(TASK));
    }

    private static boolean isCall(String name, Place use) {
        return use.instruction() instanceof MethodInsnNode call && call.owner.equals(IDEM) && call.name.equals(name);
    }

    private static List<AbstractInsnNode> instructions(List<Place> places) {
        return places.stream().map(Place::instruction).toList();
    }
}
