package idem.verifier.suspension;

import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Code that converts the top operand: results travel between resumed frames boxed, and primitives are saved as words. */
final class Boxing {
    private static final String FLOAT = "java/lang/Float";
    private static final String DOUBLE = "java/lang/Double";

    private Boxing() {}

    /** Turns a result into an object; void becomes null. */
    static InsnList box(Type type) {
        var code = new InsnList();
        if (type.getSort() == Type.VOID) {
            code.add(new InsnNode(Opcodes.ACONST_NULL));
        } else if (type.getSort() < Type.ARRAY) {
            code.add(call(boxOf(type), "valueOf", "(" + type.getDescriptor() + ")L" + boxOf(type) + ";"));
        }
        return code;
    }

    static InsnList unbox(Type type, Hierarchy hierarchy) {
        var code = new InsnList();
        if (type.getSort() == Type.VOID) {
            code.add(new InsnNode(Opcodes.POP));
        } else if (type.getSort() < Type.ARRAY) {
            code.add(new TypeInsnNode(Opcodes.CHECKCAST, boxOf(type)));
            code.add(new MethodInsnNode(
                    Opcodes.INVOKEVIRTUAL, boxOf(type), type.getClassName() + "Value", "()" + type.getDescriptor()));
        } else {
            String cast = hierarchy.castFor(type.getInternalName());
            if (!cast.equals(Hierarchy.OBJECT)) {
                code.add(new TypeInsnNode(Opcodes.CHECKCAST, cast));
            }
        }
        return code;
    }

    static InsnList toWord(Type kind) {
        var code = new InsnList();
        if (kind.getSort() == Type.DOUBLE) {
            code.add(call(DOUBLE, "doubleToRawLongBits", "(D)J"));
        } else if (kind.getSort() == Type.FLOAT) {
            code.add(call(FLOAT, "floatToRawIntBits", "(F)I"));
        }
        if (kind.getSize() == 1) {
            code.add(new InsnNode(Opcodes.I2L));
        }
        return code;
    }

    static InsnList fromWord(Type kind) {
        var code = new InsnList();
        if (kind.getSize() == 1) {
            code.add(new InsnNode(Opcodes.L2I));
        }
        if (kind.getSort() == Type.DOUBLE) {
            code.add(call(DOUBLE, "longBitsToDouble", "(J)D"));
        } else if (kind.getSort() == Type.FLOAT) {
            code.add(call(FLOAT, "intBitsToFloat", "(I)F"));
        }
        return code;
    }

    /** Returns a value that no caller will look at. */
    static InsnList returnDummy(Type type) {
        var code = new InsnList();
        switch (type.getSort()) {
            case Type.VOID -> {}
            case Type.LONG -> code.add(new InsnNode(Opcodes.LCONST_0));
            case Type.FLOAT -> code.add(new InsnNode(Opcodes.FCONST_0));
            case Type.DOUBLE -> code.add(new InsnNode(Opcodes.DCONST_0));
            case Type.ARRAY, Type.OBJECT -> code.add(new InsnNode(Opcodes.ACONST_NULL));
            default -> code.add(new InsnNode(Opcodes.ICONST_0));
        }
        code.add(new InsnNode(type.getOpcode(Opcodes.IRETURN)));
        return code;
    }

    private static String boxOf(Type primitive) {
        String name = primitive.getClassName();
        return switch (primitive.getSort()) {
            case Type.INT -> "java/lang/Integer";
            case Type.CHAR -> "java/lang/Character";
            default -> "java/lang/" + Character.toUpperCase(name.charAt(0)) + name.substring(1);
        };
    }

    private static MethodInsnNode call(String owner, String name, String descriptor) {
        return new MethodInsnNode(Opcodes.INVOKESTATIC, owner, name, descriptor);
    }
}
