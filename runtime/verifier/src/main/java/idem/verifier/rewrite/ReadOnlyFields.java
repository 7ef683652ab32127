package idem.verifier.rewrite;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import idem.verifier.classes.Site;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Proves that the array or collection in a field is only ever read, so that a table need not be copied. It follows the
 * value through locals, fields and calls that have one possible target, and gives up at any use that it does not know
 * to be a read. So it needs no call graph, and a use that is missing here only costs a copy.
 */
final class ReadOnlyFields {
    /** These count only if the collection turns out to be of a class that {@code heap/FrozenInJdk} knows. */
    private static final Set<String> LOOKUPS =
            words("get getOrDefault getFirst getLast size isEmpty contains containsKey"
                    + " containsValue indexOf lastIndexOf first last floor ceiling lower higher firstKey lastKey floorKey"
                    + " ceilingKey lowerKey higherKey firstEntry lastEntry floorEntry ceilingEntry lowerEntry higherEntry stream"
                    + " forEach hasNext next");

    /** Each reads the array that is its first operand, and gives out no more than the elements. */
    private static final Set<String> READ_AN_ARRAY = words(
            "java/lang/System.arraycopy java/util/Arrays.binarySearch"
                    + " java/util/Arrays.copyOf java/util/Arrays.copyOfRange java/util/Arrays.stream java/util/Arrays.toString");

    private enum Kind {
        ARRAY,
        /** A collection, a view of it, or an iterator over either. */
        COLLECTION,
        /** A map's entry set, or an iterator over that. */
        ENTRIES,
        ENTRY
    }

    /** What a value is to the table in the field. Only an array has dimensions. */
    private record Role(Kind kind, int dimensions) {}

    /** A value at its origin in a method. */
    private record Value(Method method, AbstractInsnNode origin, Role role) {
        Value then(AbstractInsnNode next, Kind kind, int dimensions) {
            return new Value(method, next, new Role(kind, dimensions));
        }
    }

    private final Hierarchy hierarchy;
    private final Map<FieldNode, List<Site>> reads;
    private final Map<Method, Uses> uses = new HashMap<>();

    /** Takes each instruction that reads a field of the program's after initialization. */
    ReadOnlyFields(Hierarchy hierarchy, Map<FieldNode, List<Site>> reads) {
        this.hierarchy = hierarchy;
        this.reads = reads;
    }

    boolean isReadOnly(Hierarchy.Field field) {
        String descriptor = field.node().desc;
        int dimensions = descriptor.lastIndexOf('[') + 1;
        Role role = new Role(dimensions > 0 ? Kind.ARRAY : Kind.COLLECTION, dimensions);
        Deque<Value> pending = new ArrayDeque<>();
        if ((dimensions == 0 && !descriptor.startsWith("Ljava/util/")) || !followField(field, role, pending)) {
            return false;
        }
        Set<Value> seen = new HashSet<>();
        while (!pending.isEmpty()) {
            Value value = pending.remove();
            if (seen.add(value)) {
                for (Uses.Use use : usesIn(value.method).of(value.origin)) {
                    if (!follow(value, use, pending)) {
                        return false;
                    }
                }
            }
        }
        return true;
    }

    /** Says whether a use is harmless, provided that those of the values that it adds to {@code pending} are. */
    private boolean follow(Value value, Uses.Use use, Deque<Value> pending) {
        AbstractInsnNode instruction = use.instruction();
        int opcode = instruction.getOpcode();
        if (opcode == Opcodes.AALOAD && value.role.dimensions > 1) {
            return pending.add(value.then(instruction, Kind.ARRAY, value.role.dimensions - 1));
        } else if (opcode == Opcodes.CHECKCAST && value.role.kind == Kind.ENTRY) {
            return pending.add(value.then(instruction, Kind.ENTRY, 0));
        } else if (opcode == Opcodes.PUTFIELD) {
            Hierarchy.Field field = hierarchy.resolve((FieldInsnNode) instruction);
            return use.operand() == 1 && field != null && followField(field, value.role, pending);
        } else if (instruction instanceof MethodInsnNode call) {
            return followCall(value, call, use.operand(), pending);
        }
        return (opcode >= Opcodes.IALOAD && opcode <= Opcodes.SALOAD)
                || opcode == Opcodes.ARRAYLENGTH
                || opcode == Opcodes.IFNULL
                || opcode == Opcodes.IFNONNULL;
    }

    private boolean followField(Hierarchy.Field field, Role role, Deque<Value> pending) {
        reads.getOrDefault(field.node(), List.of())
                .forEach(read -> pending.add(new Value(read.method(), read.instruction(), role)));
        // A record's equals shows each component to the equals of the other's, by no instruction that reads the field.
        boolean isShown = "java/lang/Record".equals(field.owner().superName)
                && (field.node().access & Opcodes.ACC_STATIC) == 0
                && !field.node().desc.startsWith("[");
        return !isShown && !Hierarchy.isPlatform(field.owner().name);
    }

    private boolean followCall(Value value, MethodInsnNode call, int operand, Deque<Value> pending) {
        if (operand == 0 && call.getOpcode() != Opcodes.INVOKESTATIC) {
            return followReceiver(value, call, pending);
        }
        Method callee = hierarchy.resolve(call);
        if (callee == null || !callee.isProgram()) {
            return value.role.dimensions == 1 && operand == 0 && READ_AN_ARRAY.contains(call.owner + "." + call.name);
        } else if (callee.isVirtual() || callee.is(Opcodes.ACC_NATIVE)) {
            return false;
        }
        return pending.add(new Value(callee, usesIn(callee).parameter(operand), value.role));
    }

    private static boolean followReceiver(Value value, MethodInsnNode call, Deque<Value> pending) {
        return switch (value.role.kind) {
            case ARRAY -> value.role.dimensions == 1 && call.name.equals("clone");
            case COLLECTION ->
                switch (call.name) {
                    case "keySet", "values", "iterator" -> pending.add(value.then(call, Kind.COLLECTION, 0));
                    case "entrySet" -> pending.add(value.then(call, Kind.ENTRIES, 0));
                    default -> LOOKUPS.contains(call.name);
                };
            case ENTRIES ->
                switch (call.name) {
                    case "iterator" -> pending.add(value.then(call, Kind.ENTRIES, 0));
                    case "next" -> pending.add(value.then(call, Kind.ENTRY, 0));
                    default -> call.name.equals("hasNext");
                };
            case ENTRY -> call.name.equals("getKey") || call.name.equals("getValue");
        };
    }

    private Uses usesIn(Method method) {
        return uses.computeIfAbsent(method, Uses::new);
    }

    private static Set<String> words(String text) {
        return Set.of(text.split(" ", -1));
    }
}
