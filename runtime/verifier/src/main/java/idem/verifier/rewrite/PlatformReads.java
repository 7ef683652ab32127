package idem.verifier.rewrite;

import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.MethodInsnNode;

/** What the JDK and the API do with a value that {@link SharedReads} follows. None of these shows it to a callback. */
final class PlatformReads {
    /** The rewrites compare these by value. */
    static final Set<String> PLAIN_TYPES = words("java/lang/String java/lang/Boolean java/lang/Byte java/lang/Short"
            + " java/lang/Character java/lang/Integer java/lang/Long java/lang/Float java/lang/Double"
            + " java/math/BigInteger java/math/BigDecimal");

    private static final Set<String> CONTAINERS = words("java/lang/Iterable java/util/Collection java/util/List"
            + " java/util/ArrayList java/util/Set java/util/Map java/util/Map$Entry java/util/Iterator"
            + " java/util/Optional idem/api/Future");

    /** A map's keys and a set's elements are never shared, so a look-up may show them to the program's code. */
    private static final Set<String> LOOKUPS = words("get getOrDefault getFirst getLast size isEmpty isPresent orElse"
            + " orElseThrow containsKey keySet values entrySet getKey getValue iterator hasNext next");

    /** Only on an array of primitives, which leads to nothing else. */
    private static final Set<String> OF_ARRAYS =
            words("compare copyOf copyOfRange equals hashCode mismatch stream toString");

    private static final Set<String> LIST_CHANGES = words("<init> add clear set");

    enum Effect {
        READS,
        /** The result may be the value, a part of it, or something that holds one. */
        RETURNS_PART,
        /** It is put into the receiver. */
        STORES,
        UNKNOWN
    }

    private PlatformReads() {}

    /** Takes which operand the value is, its descriptor, and whether it is a holder that the program made. */
    static Effect effectOf(MethodInsnNode call, int operand, String type, boolean own) {
        boolean primitives = type.length() == 2 && type.startsWith("[");
        if (call.getOpcode() == Opcodes.INVOKESTATIC) {
            return switch (call.owner + "." + call.name) {
                case "idem/api/Future.of", "java/util/Objects.requireNonNull" ->
                    operand == 0 ? Effect.RETURNS_PART : Effect.UNKNOWN;
                // A key is shown to a comparator, or to the elements.
                case "java/util/Arrays.binarySearch" -> readsIf(primitives && operand == 0);
                case "idem/api/Idem.task", "idem/api/Idem.spawn" -> Effect.READS;
                case "java/lang/System.arraycopy" -> readsIf(primitives && operand == 0);
                default ->
                    readsIf(primitives && call.owner.equals("java/util/Arrays") && OF_ARRAYS.contains(call.name));
            };
        }
        boolean changesList = CONTAINERS.contains(call.owner) && LIST_CHANGES.contains(call.name);
        if (operand > 0) {
            return changesList && !call.name.equals("<init>") ? Effect.STORES : Effect.UNKNOWN;
        } else if (call.name.equals("clone")) {
            return readsIf(primitives);
        } else if (call.owner.equals("java/lang/Record")) {
            return readsIf(call.name.equals("<init>"));
        }
        boolean looksUp = CONTAINERS.contains(call.owner) && LOOKUPS.contains(call.name);
        return looksUp || (own && changesList) ? Effect.RETURNS_PART : Effect.UNKNOWN;
    }

    private static Effect readsIf(boolean known) {
        return known ? Effect.READS : Effect.UNKNOWN;
    }

    private static Set<String> words(String text) {
        return Set.of(text.split(" ", -1));
    }
}
