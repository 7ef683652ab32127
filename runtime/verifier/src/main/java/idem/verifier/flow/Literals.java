package idem.verifier.flow;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Site;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Recognises expressions that lead to nothing that can change, such as {@code Map.of("EU", List.of("wind"))}, whose
 * declared type does not show it.
 */
final class Literals {
    private static final Set<String> TAKE_THEIR_ELEMENTS = Set.of("of", "ofEntries", "entry");

    private static final Set<Integer> STORES =
            Set.of(Opcodes.ASTORE, Opcodes.AASTORE, Opcodes.PUTFIELD, Opcodes.PUTSTATIC);

    private final Hierarchy hierarchy;
    private final Body body;
    private final Set<AbstractInsnNode> open = new HashSet<>();

    Literals(Hierarchy hierarchy, Body body) {
        this.hierarchy = hierarchy;
        this.body = body;
    }

    /** {@return whether the operand that lies {@code depth} below the top of the stack is always such an expression} */
    boolean isFrozen(AbstractInsnNode instruction, int depth) {
        return body.operand(instruction, depth).stream().allMatch(this::isFrozen);
    }

    boolean isFrozen(AbstractInsnNode origin) {
        return switch (origin.getOpcode()) {
            case Opcodes.LDC, Opcodes.ACONST_NULL -> true;
            case Opcodes.NEW ->
                ((TypeInsnNode) origin).desc.equals(Hierarchy.OBJECT) || isImmutable(((TypeInsnNode) origin).desc);
            case Opcodes.NEWARRAY, Opcodes.ANEWARRAY -> origin.getPrevious().getOpcode() == Opcodes.ICONST_0;
            case Opcodes.GETSTATIC ->
                isImmutable(Type.getType(((FieldInsnNode) origin).desc).getInternalName());
            default ->
                origin instanceof MethodInsnNode call
                        && (isImmutable(Type.getReturnType(call.desc).getInternalName()) || isFrozenContainer(call));
        };
    }

    private boolean isImmutable(String type) {
        return JdkEffects.isImmutable(type) || hierarchy.isSubtype(type, "java/lang/Enum");
    }

    private boolean isFrozenContainer(MethodInsnNode call) {
        if (!JdkEffects.is("unmodifiable", call.owner + "." + call.name)
                || !TAKE_THEIR_ELEMENTS.contains(call.name)
                || !open.add(call)) {
            return false;
        }
        boolean frozen = true;
        for (int depth = 0; depth < Type.getArgumentCount(call.desc); depth++) {
            frozen &= call.desc.startsWith("([") ? holdsOnlyFrozen(call) : isFrozen(call, depth);
        }
        open.remove(call);
        return frozen;
    }

    /** Judges an array of variable arguments, which is filled on the stack, so that no variable ever holds it. */
    private boolean holdsOnlyFrozen(MethodInsnNode call) {
        List<AbstractInsnNode> arrays = new ArrayList<>(body.operand(call, 0));
        if (arrays.size() != 1 || arrays.getFirst().getOpcode() != Opcodes.ANEWARRAY) {
            return false;
        }
        for (Site site : body.sites()) {
            AbstractInsnNode at = site.instruction();
            boolean escapes =
                    STORES.contains(at.getOpcode()) && body.operand(at, 0).containsAll(arrays);
            if (escapes
                    || (at.getOpcode() == Opcodes.AASTORE
                            && body.operand(at, 2).containsAll(arrays)
                            && !isFrozen(at, 0))) {
                return false;
            }
        }
        return true;
    }
}
