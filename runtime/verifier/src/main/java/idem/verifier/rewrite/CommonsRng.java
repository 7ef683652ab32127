package idem.verifier.rewrite;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import idem.verifier.runtime.Unavailable;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import org.objectweb.asm.Label;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * {@code RandomSource.create} calls a generator's constructor by reflection. The classes are all literals in one enum, so
 * here it chooses among plain calls instead. The result is checked like any other code.
 */
public final class CommonsRng {
    private static final String SOURCE = "org/apache/commons/rng/simple/internal/ProviderBuilder$RandomSourceInternal";
    private static final String GENERATOR = "org/apache/commons/rng/RestorableUniformRandomProvider";
    private static final String CLASS = "java/lang/Class";
    private static final String INTEGER = "java/lang/Integer";
    private static final String FIND = "()Ljava/lang/reflect/Constructor;";
    private static final String CALL = "(Ljava/lang/reflect/Constructor;[Ljava/lang/Object;)L" + GENERATOR + ";";
    private static final String CHOOSE = "(L" + CLASS + ";[Ljava/lang/Object;)L" + GENERATOR + ";";
    private static final String CHOOSER = "construct$";

    private CommonsRng() {}

    /** Has the method pass on a generator's class where it passed on the constructor. */
    public static void adapt(Method method, Hierarchy hierarchy) {
        if (!method.owner().name.equals(SOURCE)) {
            return;
        }
        for (AbstractInsnNode instruction : method.node().instructions) {
            if (instruction instanceof MethodInsnNode call && call.owner.equals(SOURCE)) {
                if (call.desc.equals(FIND)) {
                    call.name = "getRng";
                    call.desc = "()L" + CLASS + ";";
                    call.setOpcode(Opcodes.INVOKEVIRTUAL);
                } else if (call.desc.equals(CALL)) {
                    call.name = CHOOSER;
                    call.desc = CHOOSE;
                    if (hierarchy.resolve(call) == null) {
                        method.owner().methods.add(chooser(method.owner(), hierarchy));
                    }
                }
            }
        }
    }

    private static MethodNode chooser(ClassNode source, Hierarchy hierarchy) {
        MethodNode code = new MethodNode(Opcodes.ACC_PRIVATE | Opcodes.ACC_STATIC, CHOOSER, CHOOSE, null, null);
        code.maxLocals = 2;
        code.maxStack = Throwing.STACK_WORDS;
        for (ClassNode generator : generators(source, hierarchy)) {
            for (MethodNode constructor : generator.methods) {
                if (constructor.name.equals("<init>")
                        && (constructor.access & Opcodes.ACC_PUBLIC) != 0
                        && Arrays.stream(Type.getArgumentTypes(constructor.desc))
                                .allMatch(parameter ->
                                        parameter.getSort() >= Type.ARRAY || parameter.equals(Type.INT_TYPE))) {
                    callIfItFits(code, generator.name, constructor.desc);
                }
            }
        }
        code.instructions.add(
                Throwing.error(Unavailable.message("the generator", "it has no constructor for these arguments")));
        return code;
    }

    private static Set<ClassNode> generators(ClassNode source, Hierarchy hierarchy) {
        Set<ClassNode> generators = new LinkedHashSet<>();
        for (MethodNode method : source.methods) {
            for (AbstractInsnNode instruction : method.instructions) {
                if (instruction instanceof LdcInsnNode literal
                        && literal.cst instanceof Type type
                        && hierarchy.isSubtype(type.getInternalName(), GENERATOR)) {
                    generators.add(hierarchy
                            .supertypes(type.getInternalName())
                            .iterator()
                            .next());
                }
            }
        }
        return generators;
    }

    private static void callIfItFits(MethodNode code, String generator, String descriptor) {
        Type[] parameters = Type.getArgumentTypes(descriptor);
        Label next = new Label();
        code.visitVarInsn(Opcodes.ALOAD, 0);
        code.visitLdcInsn(Type.getObjectType(generator));
        code.visitJumpInsn(Opcodes.IF_ACMPNE, next);
        code.visitVarInsn(Opcodes.ALOAD, 1);
        code.visitInsn(Opcodes.ARRAYLENGTH);
        code.visitLdcInsn(parameters.length);
        code.visitJumpInsn(Opcodes.IF_ICMPNE, next);
        for (int i = 0; i < parameters.length; i++) {
            loadArgument(code, i, Opcodes.INSTANCEOF, parameters[i]);
            code.visitJumpInsn(Opcodes.IFEQ, next);
        }
        code.visitTypeInsn(Opcodes.NEW, generator);
        code.visitInsn(Opcodes.DUP);
        for (int i = 0; i < parameters.length; i++) {
            loadArgument(code, i, Opcodes.CHECKCAST, parameters[i]);
        }
        code.visitMethodInsn(Opcodes.INVOKESPECIAL, generator, "<init>", descriptor, false);
        code.visitInsn(Opcodes.ARETURN);
        code.visitLabel(next);
        code.visitFrame(Opcodes.F_NEW, 2, new Object[] {CLASS, "[Ljava/lang/Object;"}, 0, new Object[0]);
        code.maxStack = Math.max(code.maxStack, 3 + parameters.length);
    }

    private static void loadArgument(MethodNode code, int index, int opcode, Type type) {
        code.visitVarInsn(Opcodes.ALOAD, 1);
        code.visitLdcInsn(index);
        code.visitInsn(Opcodes.AALOAD);
        boolean isBoxed = type.equals(Type.INT_TYPE);
        code.visitTypeInsn(opcode, isBoxed ? INTEGER : type.getInternalName());
        if (isBoxed && opcode == Opcodes.CHECKCAST) {
            code.visitMethodInsn(Opcodes.INVOKEVIRTUAL, INTEGER, "intValue", "()I", false);
        }
    }
}
