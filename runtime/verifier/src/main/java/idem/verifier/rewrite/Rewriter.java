package idem.verifier.rewrite;

import idem.verifier.classes.ClassFiles;
import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Libraries;
import java.util.Locale;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.signature.SignatureReader;
import org.objectweb.asm.signature.SignatureVisitor;
import org.objectweb.asm.signature.SignatureWriter;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Applies every rewrite to a class that has passed the check, and whose lambdas are already classes. */
public final class Rewriter {
    private Rewriter() {}

    /** {@return the class file to load} */
    public static byte[] rewrite(ClassNode type, Hierarchy hierarchy, Libraries libraries) {
        for (MethodNode method : type.methods) {
            OpaqueOperands.addTo(method);
            rewrite(type, method, hierarchy);
            HandlerGuards.addTo(method, libraries.onlyCaches(type.name));
        }
        SampleDistributions.adapt(type);
        if ((type.access & Opcodes.ACC_INTERFACE) == 0 && Hierarchy.isPlatform(type.superName)) {
            StableIdentity.addTo(type, hierarchy);
            Substitutes.inherit(type, hierarchy);
        }
        if (type.superName.equals("java/lang/Record")) {
            RawConstructor.addToRecord(type);
        }
        replaceSuperclass(type);
        // The rewrites cast to classes that the code around them may have no right to name.
        type.access |= Opcodes.ACC_PUBLIC;
        ClassWriter writer = (type.version & 0xFFFF) < Opcodes.V1_8
                ? upgrade(type, hierarchy)
                : new ClassWriter(ClassWriter.COMPUTE_MAXS);
        return ClassFiles.write(type, writer);
    }

    /** A replacement has the type parameters of the class that it replaces. */
    private static void replaceSuperclass(ClassNode type) {
        String replacement = Calls.REPLACED_CLASSES.get(type.superName);
        if (replacement == null) {
            return;
        }
        type.superName = replacement;
        if (type.signature != null) {
            SignatureWriter signature = new SignatureWriter() {
                private boolean isSuperclass;

                @Override
                public SignatureVisitor visitSuperclass() {
                    isSuperclass = true;
                    return super.visitSuperclass();
                }

                @Override
                public void visitClassType(String name) {
                    super.visitClassType(isSuperclass ? replacement : name);
                    isSuperclass = false;
                }
            };
            new SignatureReader(type.signature).accept(signature);
            type.signature = signature.toString();
        }
    }

    /** Many libraries are compiled for Java 5, without the stack map frames that the engine needs to suspend them. */
    private static ClassWriter upgrade(ClassNode type, Hierarchy hierarchy) {
        type.version = Opcodes.V1_8;
        if ((type.access & Opcodes.ACC_INTERFACE) != 0) {
            type.access = (type.access | Opcodes.ACC_ABSTRACT) & ~Opcodes.ACC_SUPER;
        }
        return new ClassWriter(ClassWriter.COMPUTE_FRAMES) {
            @Override
            protected String getCommonSuperClass(String first, String second) {
                for (ClassNode ancestor : hierarchy.supertypes(first)) {
                    if (hierarchy.isSubtype(second, ancestor.name)) {
                        return ancestor.name;
                    }
                }
                return Hierarchy.OBJECT;
            }
        };
    }

    private static void rewrite(ClassNode type, MethodNode method, Hierarchy hierarchy) {
        // An active object has one thread and shares only constants, so a lock could only couple it to other objects.
        method.access &= ~Opcodes.ACC_SYNCHRONIZED;
        Calls calls = new Calls(hierarchy, method);
        for (AbstractInsnNode instruction : method.instructions.toArray()) {
            if (makesBlankArray(instruction) || makesBlankJdkObject(instruction)) {
                method.instructions.insert(
                        instruction, Substitutes.runtime("Allocations", "use", "(Ljava/lang/Object;)V"));
                method.instructions.insert(instruction, new InsnNode(Opcodes.DUP));
            }
            switch (instruction.getOpcode()) {
                case Opcodes.MONITORENTER -> testForNull(method, instruction);
                case Opcodes.MONITOREXIT -> method.instructions.set(instruction, new InsnNode(Opcodes.POP));
                case Opcodes.IF_ACMPEQ, Opcodes.IF_ACMPNE -> compareByValue(method, (JumpInsnNode) instruction);
                case Opcodes.NEW -> {
                    TypeInsnNode creation = (TypeInsnNode) instruction;
                    creation.desc = Calls.REPLACED_CLASSES.getOrDefault(creation.desc, creation.desc);
                }
                case Opcodes.GETSTATIC -> replaceStandardStream((FieldInsnNode) instruction);
                case Opcodes.INVOKEDYNAMIC -> {
                    InvokeDynamicInsnNode site = (InvokeDynamicInsnNode) instruction;
                    if (site.bsm.getOwner().equals("java/lang/runtime/ObjectMethods")) {
                        RecordMethods.rewrite(type, method, site);
                    } else if (site.bsm.getOwner().equals("java/lang/invoke/StringConcatFactory")) {
                        calls.rewriteConcatenation(site);
                    }
                }
                default -> {
                    if (instruction instanceof MethodInsnNode call) {
                        calls.rewrite(call);
                    }
                }
            }
        }
    }

    /** See {@link idem.verifier.runtime.Allocations}. An array with an initializer is used by that, and any from the JDK may be blank. */
    private static boolean makesBlankArray(AbstractInsnNode instruction) {
        return switch (instruction.getOpcode()) {
            case Opcodes.NEWARRAY, Opcodes.ANEWARRAY, Opcodes.MULTIANEWARRAY ->
                instruction.getNext().getOpcode() != Opcodes.DUP
                        || instruction.getNext().getNext().getOpcode() != Opcodes.ICONST_0;
            default ->
                instruction instanceof MethodInsnNode call
                        && Hierarchy.isPlatform(call.owner)
                        && (call.desc.contains(")[")
                                || (call.owner.equals("java/lang/reflect/Array") && call.name.equals("newInstance")));
        };
    }

    /** A constructor of the JDK's that takes nothing may write nothing. */
    private static boolean makesBlankJdkObject(AbstractInsnNode instruction) {
        return instruction instanceof MethodInsnNode call
                && call.name.equals("<init>")
                && call.desc.equals("()V")
                && Hierarchy.isPlatform(call.owner)
                && call.getPrevious() instanceof InsnNode copy
                && copy.getOpcode() == Opcodes.DUP
                && copy.getPrevious() instanceof TypeInsnNode creation
                && creation.getOpcode() == Opcodes.NEW;
    }

    private static void replaceStandardStream(FieldInsnNode read) {
        if (read.owner.equals("java/lang/System") && (read.name.equals("out") || read.name.equals("err"))) {
            read.owner = Substitutes.RUNTIME + "Console";
            read.name = read.name.toUpperCase(Locale.ROOT);
        }
    }

    private static void compareByValue(MethodNode method, JumpInsnNode jump) {
        method.instructions.insertBefore(
                jump, Substitutes.runtime("Identities", "same", "(Ljava/lang/Object;Ljava/lang/Object;)Z"));
        jump.setOpcode(jump.getOpcode() == Opcodes.IF_ACMPEQ ? Opcodes.IFNE : Opcodes.IFEQ);
    }

    /** That is all that a program can see of a lock. */
    private static void testForNull(MethodNode method, AbstractInsnNode lock) {
        method.instructions.insertBefore(
                lock,
                new MethodInsnNode(
                        Opcodes.INVOKESTATIC,
                        "java/util/Objects",
                        "requireNonNull",
                        "(Ljava/lang/Object;)Ljava/lang/Object;"));
        method.instructions.set(lock, new InsnNode(Opcodes.POP));
    }
}
