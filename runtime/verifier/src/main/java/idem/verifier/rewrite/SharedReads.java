package idem.verifier.rewrite;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import idem.verifier.classes.Site;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Finds the calls of {@code Future.get} that can't tell a shared value from a copy: nothing ever changes what they return
 * or any part of it, nor asks which object it is. It follows the value through locals, fields, calls and returns, and
 * gives up at any use that it does not know to be a read. So a use that is missing here only costs a copy.
 *
 * <p>When a part is put into a record, an array or a list, that holder is followed too, from where it was made.
 */
public final class SharedReads {
    /** Calls that are nested deeper return to all their callers, which also bounds a recursion. */
    private static final int MOST_CALLERS = 4;

    private static final String OBJECT = "Ljava/lang/Object;";

    private final Hierarchy hierarchy;
    private final CodeIndex code;
    private final Deque<Value> pending = new ArrayDeque<>();

    /**
     * A value at its origin.
     *
     * @param type the last descriptor that it was known by
     * @param own whether it is an array or list that the program made, which may be changed though its elements may not
     * @param caller the call that it came into this method by, or null if that is not known
     */
    private record Value(
            Site origin, String type, boolean own, @Nullable Value caller) {
        Value part(AbstractInsnNode instruction, String partType) {
            return new Value(new Site(origin.method(), instruction), partType, false, caller);
        }

        Value at(Site site, @Nullable Value nextCaller) {
            return new Value(site, type, own, nextCaller);
        }

        int callers() {
            return caller == null ? 0 : 1 + caller.callers();
        }
    }

    private SharedReads(Collection<ClassNode> classes, Hierarchy hierarchy) {
        this.hierarchy = hierarchy;
        code = new CodeIndex(classes, hierarchy);
    }

    /** {@return the calls that may share, among {@code classes}, which are all of the program's} */
    public static List<MethodInsnNode> in(Collection<ClassNode> classes, Hierarchy hierarchy) {
        var reads = new SharedReads(classes, hierarchy);
        return reads.code.callsOf("get", "()" + OBJECT).stream()
                .filter(get -> ((MethodInsnNode) get.instruction()).owner.equals("idem/api/Future"))
                .filter(get -> !reads.isCastToPlain(get.instruction().getNext()) && reads.isOnlyRead(get))
                .map(get -> (MethodInsnNode) get.instruction())
                .toList();
    }

    /** Turns a call that {@link #in} found into one that may share. */
    public static void share(MethodInsnNode get) {
        get.setOpcode(Opcodes.INVOKESTATIC);
        get.owner = "idem/api/spi/NamedFuture";
        get.name = "read";
        get.desc = "(Lidem/api/Future;)" + OBJECT;
        get.itf = false;
    }

    private boolean isCastToPlain(@Nullable AbstractInsnNode next) {
        return next instanceof TypeInsnNode cast && cast.getOpcode() == Opcodes.CHECKCAST && isPlain(typeOf(cast));
    }

    private boolean isOnlyRead(Site get) {
        Set<Value> seen = new HashSet<>();
        pending.clear();
        pending.add(new Value(get, OBJECT, false, null));
        while (!pending.isEmpty()) {
            Value value = pending.remove();
            if (!isPlain(value.type) && seen.add(value)) {
                for (Uses.Use use : code.usesOf(value.origin)) {
                    if (!follow(value, new Site(value.origin.method(), use.instruction()), use.operand())) {
                        return false;
                    }
                }
            }
        }
        return true;
    }

    /** Says whether a use is harmless, provided that those of the values that it adds to {@code pending} are. */
    private boolean follow(Value value, Site use, int operand) {
        AbstractInsnNode instruction = use.instruction();
        int opcode = instruction.getOpcode();
        return switch (opcode) {
            case Opcodes.ARRAYLENGTH, Opcodes.IFNULL, Opcodes.IFNONNULL, Opcodes.INSTANCEOF -> true;
            case Opcodes.CHECKCAST ->
                pending.add(new Value(use, typeOf((TypeInsnNode) instruction), value.own, value.caller));
            case Opcodes.AALOAD ->
                pending.add(value.part(instruction, value.type.startsWith("[") ? value.type.substring(1) : OBJECT));
            case Opcodes.AASTORE -> operand == 0 ? value.own : followHolder(use);
            case Opcodes.GETFIELD -> pending.add(value.part(instruction, ((FieldInsnNode) instruction).desc));
            case Opcodes.PUTFIELD -> followStore(value, use, operand);
            case Opcodes.ARETURN -> followReturn(value, use.method());
            case Opcodes.INVOKEDYNAMIC ->
                ((InvokeDynamicInsnNode) instruction).bsm.getName().equals("typeSwitch");
            default ->
                instruction instanceof MethodInsnNode call
                        ? followCall(value, use, call, operand)
                        : opcode >= Opcodes.IALOAD && opcode <= Opcodes.SALOAD;
        };
    }

    private boolean followStore(Value value, Site store, int operand) {
        Hierarchy.Field field = hierarchy.resolve((FieldInsnNode) store.instruction());
        if (field == null || Hierarchy.isPlatform(field.owner().name)) {
            return false;
        } else if (CodeIndex.isRecord(field.owner())) {
            return store.method().node().name.equals("<init>") && (operand == 0 || followRecord(value));
        }
        code.readsOf(field).forEach(read -> pending.add(value.at(read, null)));
        return operand == 1;
    }

    /** A record's {@code equals} compares its components' identities, so the record must keep the rules too. */
    private boolean followRecord(Value component) {
        Value construction = component.caller;
        if (construction == null) {
            return false;
        }
        List<Site> records = code.originsOf(construction.origin, 0);
        records.forEach(made -> pending.add(construction.part(made.instruction(), OBJECT)));
        return records.stream().allMatch(made -> made.instruction().getOpcode() == Opcodes.NEW);
    }

    /** Follows the first operand of {@code store} from wherever it was made, which finds all its aliases. */
    private boolean followHolder(Site store) {
        List<Site> holders = code.allocationsOf(store);
        if (holders == null) {
            return false;
        }
        holders.forEach(made -> pending.add(new Value(made, OBJECT, true, null)));
        return true;
    }

    private boolean followReturn(Value value, Method method) {
        if (value.caller != null) {
            return pending.add(value.at(value.caller.origin, value.caller.caller));
        }
        code.callsOf(method.node().name, method.node().desc).stream()
                .filter(call ->
                        code.targetsOf((MethodInsnNode) call.instruction()).contains(method))
                .forEach(call -> pending.add(value.at(call, null)));
        return !code.isCallback(method);
    }

    private boolean followCall(Value value, Site site, MethodInsnNode call, int operand) {
        if (call.owner.startsWith("[") || Hierarchy.isPlatform(call.owner)) {
            return followPlatformCall(value, site, call, operand);
        }
        Value caller = value.callers() < MOST_CALLERS ? value.part(call, OBJECT) : null;
        // A call on a reference has no target here. It only reads its arguments, to copy them.
        for (Method target : code.targetsOf(call)) {
            if (!target.isProgram() || target.is(Opcodes.ACC_NATIVE)) {
                return false;
            }
            pending.add(value.at(code.parameterOf(target, operand), caller));
        }
        return true;
    }

    private boolean followPlatformCall(Value value, Site site, MethodInsnNode call, int operand) {
        boolean onValue = operand == 0 && call.getOpcode() != Opcodes.INVOKESTATIC;
        if (onValue && call.getOpcode() != Opcodes.INVOKESPECIAL && code.mayBeRecord(call.owner)) {
            return false;
        }
        return switch (PlatformReads.effectOf(call, operand, value.type, value.own)) {
            case READS -> true;
            case RETURNS_PART ->
                pending.add(value.part(call, Type.getReturnType(call.desc).getDescriptor()));
            case STORES -> followHolder(site);
            case UNKNOWN -> false;
        };
    }

    /** Says whether values of a type can't change, and are equal wherever they are the same. */
    private boolean isPlain(String descriptor) {
        return switch (descriptor.charAt(0)) {
            case '[' -> false;
            case 'L' -> {
                String name = Type.getType(descriptor).getInternalName();
                yield PlatformReads.PLAIN_TYPES.contains(name) || hierarchy.isSubtype(name, "java/lang/Enum");
            }
            default -> true;
        };
    }

    private static String typeOf(TypeInsnNode cast) {
        return Type.getObjectType(cast.desc).getDescriptor();
    }
}
