package idem.engine.calls;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.V21;

import java.util.Arrays;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;

/** What {@link StubWriter} and {@link ProtocolWriter} have in common. */
final class Bytecode {
    static final Type OUTLET = Type.getType(Outlet.class);
    static final Type VALUES = Type.getType(Values.class);
    static final Type WORDS = Type.getType(Words.class);
    static final Type INT_ARRAY = Type.getType(int[].class);
    static final Method STUB_CONSTRUCTOR = method("<init>", void.class, Outlet.class, CursorPages.class, Values.class);
    static final Method ARRAY = method("array", int[].class);

    private Bytecode() {}

    static ClassWriter beginClass(Generated generated, Class<?> parent, String... interfaces) {
        ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_FRAMES);
        int access = ACC_PUBLIC | ACC_FINAL | ACC_SYNTHETIC;
        writer.visit(V21, access, generated.internalName(), null, Type.getInternalName(parent), interfaces);
        return writer;
    }

    static GeneratorAdapter beginMethod(ClassWriter writer, Method method) {
        return new GeneratorAdapter(ACC_PUBLIC, method, null, null, writer);
    }

    /** Adds a constructor that only hands its arguments to the parent's. */
    static void inheritConstructor(ClassWriter writer, Class<?> parent, Method constructor) {
        GeneratorAdapter code = beginMethod(writer, constructor);
        code.loadThis();
        code.loadArgs();
        code.invokeConstructor(Type.getType(parent), constructor);
        endMethod(code);
    }

    static void endMethod(GeneratorAdapter code) {
        code.returnValue();
        code.endMethod();
    }

    static Method method(String name, Class<?> result, Class<?>... parameters) {
        return new Method(
                name,
                Type.getType(result),
                Arrays.stream(parameters).map(Type::getType).toArray(Type[]::new));
    }

    /** {@return how many words the primitives take that follow each other from parameter {@code first}} */
    static int wordsOfPrimitives(Class<?>[] parameters, int first) {
        int words = 0;
        for (int i = first; i < parameters.length && parameters[i].isPrimitive(); i++) {
            words += Type.getType(parameters[i]).getSize();
        }
        return words;
    }

    /** {@return how {@link Words} names a primitive type, or the empty string if it is stored as an int} */
    static String accessorSuffix(Class<?> primitive) {
        return switch (primitive.getName()) {
            case "long" -> "Long";
            case "float" -> "Float";
            case "double" -> "Double";
            default -> "";
        };
    }

    /** Pushes an array and the index {@code offset} words after {@code start}; the first two are local variables. */
    static void pushPlace(GeneratorAdapter code, int array, int start, int offset) {
        code.loadLocal(array);
        code.loadLocal(start);
        if (offset > 0) {
            code.push(offset);
            code.math(GeneratorAdapter.ADD, Type.INT_TYPE);
        }
    }
}
