package idem.verifier.vectorizer.driver;

import idem.verifier.heap.RawFields;
import idem.verifier.rewrite.OpaqueOperands;
import idem.verifier.vectorizer.ir.FieldName;
import idem.verifier.vectorizer.ir.Kind;
import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.ir.Operation;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.ConstantDynamic;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.tree.MethodNode;

/** A hidden class with one static method. It can't name the program's classes, so it reaches them through constant handles. */
final class KernelClass {
    static final Type OBJECT = Type.getType(Object.class);

    private static final String METHOD = "run";
    private static final Handle CLASS_DATA = new Handle(
            Opcodes.H_INVOKESTATIC,
            Type.getInternalName(MethodHandles.class),
            "classDataAt",
            MethodType.methodType(Object.class, Lookup.class, String.class, Class.class, int.class)
                    .descriptorString(),
            false);

    final GeneratorAdapter code;

    private final MethodNode method;
    private final ClassLoader program;
    private final List<Object> constants = new ArrayList<>();

    KernelClass(String descriptor, ClassLoader program) {
        this.method = new MethodNode(Opcodes.ACC_STATIC, METHOD, descriptor, null, null);
        this.code = new GeneratorAdapter(method, method.access, METHOD, descriptor);
        this.program = program;
    }

    /** {@return the type as this class can name it} */
    static Type erased(Type type) {
        return Kind.of(type) == Kind.REFERENCE ? OBJECT : type;
    }

    MethodHandle define() {
        // C2 compiles this method too, and it has the program's arithmetic in it.
        OpaqueOperands.addTo(method);
        var writer = new ClassWriter(ClassWriter.COMPUTE_FRAMES) {
            @Override
            protected String getCommonSuperClass(String first, String second) {
                return OBJECT.getInternalName();
            }
        };
        String name = KernelClass.class.getPackageName().replace('.', '/') + "/CompiledKernel";
        writer.visit(Opcodes.V25, Opcodes.ACC_FINAL | Opcodes.ACC_SUPER, name, null, OBJECT.getInternalName(), null);
        method.accept(writer);
        try {
            Lookup defined =
                    MethodHandles.lookup().defineHiddenClassWithClassData(writer.toByteArray(), constants, true);
            MethodType type = MethodType.fromMethodDescriptorString(method.desc, KernelClass.class.getClassLoader());
            return defined.findStatic(defined.lookupClass(), METHOD, type);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("can't define a kernel's class", e);
        }
    }

    /** Calls a handle, with the arguments that the given code pushes. */
    void invoke(MethodHandle handle, Runnable arguments) {
        pushConstant(handle, MethodHandle.class);
        arguments.run();
        code.visitMethodInsn(
                Opcodes.INVOKEVIRTUAL,
                Type.getInternalName(MethodHandle.class),
                "invokeExact",
                handle.type().descriptorString(),
                false);
    }

    void invokeStatic(Class<?> owner, String name, String descriptor) {
        code.visitMethodInsn(Opcodes.INVOKESTATIC, Type.getInternalName(owner), name, descriptor, owner.isInterface());
    }

    void pushClass(String internalName) {
        pushConstant(load(Type.getObjectType(internalName)), Class.class);
    }

    /** {@return a handle that reads a field, with erased types} */
    MethodHandle getter(Node field) {
        return accessor(field, false);
    }

    MethodHandle setter(Node field) {
        return accessor(field, true);
    }

    private MethodHandle accessor(Node access, boolean sets) {
        FieldName field = FieldName.of(access);
        Class<?> owner = load(Type.getObjectType(field.owner()));
        Class<?> type = load(field.type());
        Lookup trusted = RawFields.trustedLookup();
        try {
            // An initializer must not run, or fail, in a kernel on behalf of a path that no lane takes.
            Class.forName(owner.getName(), true, owner.getClassLoader());
            MethodHandle handle;
            if (sets) {
                handle = trusted.findSetter(owner, field.name(), type);
            } else if (access.is(Operation.STATIC)) {
                handle = trusted.findStaticGetter(owner, field.name(), type);
            } else {
                handle = trusted.findGetter(owner, field.name(), type);
            }
            return handle.asType(handle.type().erase());
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("can't reach the field " + field.symbol(), e);
        }
    }

    private Class<?> load(Type type) {
        return MethodType.fromMethodDescriptorString("()" + type.getDescriptor(), program)
                .returnType();
    }

    void pushConstant(Object value, Class<?> type) {
        code.visitLdcInsn(new ConstantDynamic("_", type.descriptorString(), CLASS_DATA, constants.size()));
        constants.add(value);
    }
}
