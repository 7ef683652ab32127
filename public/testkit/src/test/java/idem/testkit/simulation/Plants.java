package idem.testkit.simulation;

import java.lang.reflect.InvocationTargetException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Has methods of a {@link PatchedIdem} throw. A place is named as {@code engine/host/Lender.tick} is. One copy of Idem serves all the places of a
 * test, of which one at a time is armed.
 */
public final class Plants {
    public static final int FOR_EVER = Integer.MAX_VALUE;
    public static final String MESSAGE = "a planted error";

    private static final Map<String, Integer> CALLS_SINCE_THROW = new HashMap<>();
    private static final Set<String> REACHED = new HashSet<>();
    private static String armed = "";
    private static int mostThrows;
    private static int thrown;

    private Plants() {}

    /**
     * Calls a static method of {@code owner} in one copy of Idem, for each place in turn, and returns what it says of each. The method takes the
     * place and {@code times}. The places that are {@code watched} only count their calls.
     */
    public static Map<String, String> tryEach(
            Class<?> owner, String trial, int times, List<String> places, String... watched)
            throws ReflectiveOperationException {
        List<Patch> patches = Stream.concat(places.stream(), Stream.of(watched))
                .distinct()
                .map(Plants::patchOf)
                .toList();
        return PatchedIdem.run(patches, Plants.class, "runEach", owner.getName(), trial, times, places);
    }

    /** Runs in the copy. */
    public static Map<String, String> runEach(String owner, String trial, int times, List<String> places)
            throws ReflectiveOperationException {
        var method = Class.forName(owner).getMethod(trial, String.class, int.class);
        Map<String, String> outcomes = new TreeMap<>();
        for (String place : places) {
            arm("", 0);
            String outcome;
            try {
                outcome = (String) method.invoke(null, place, times);
            } catch (InvocationTargetException e) {
                outcome = String.valueOf(e.getCause());
            }
            outcomes.put(place, thrown() == 0 ? "it never threw: " + outcome : outcome);
            System.out.println(place + " threw " + thrown() + " times: " + outcome);
        }
        return outcomes;
    }

    public static synchronized void arm(String place, int times) {
        armed = place;
        mostThrows = times;
        thrown = 0;
        CALLS_SINCE_THROW.clear();
        REACHED.clear();
    }

    /** Says whether a place has been called since one was last armed. */
    public static synchronized boolean isReached(String place) {
        return REACHED.contains(place);
    }

    public static synchronized void disarm() {
        mostThrows = 0;
    }

    public static synchronized int thrown() {
        return thrown;
    }

    /** Counts the calls of a place since the armed one first threw. */
    public static synchronized int callsSinceThrow(String place) {
        return CALLS_SINCE_THROW.getOrDefault(place, 0);
    }

    /** The patched methods call it first. */
    public static synchronized void reach(String place) {
        REACHED.add(place);
        if (thrown > 0) {
            CALLS_SINCE_THROW.merge(place, 1, Integer::sum);
        }
        if (place.equals(armed) && thrown < mostThrows) {
            thrown++;
            throw new IllegalStateException(MESSAGE);
        }
    }

    private static Patch patchOf(String place) {
        int dot = place.indexOf('.');
        return Patch.prologue(
                "idem/" + place.substring(0, dot),
                place.substring(dot + 1),
                new LdcInsnNode(place),
                new MethodInsnNode(
                        Opcodes.INVOKESTATIC, Type.getInternalName(Plants.class), "reach", "(Ljava/lang/String;)V"));
    }
}
