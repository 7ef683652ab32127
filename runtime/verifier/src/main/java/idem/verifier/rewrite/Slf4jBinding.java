package idem.verifier.rewrite;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Binds a program's own copy of SLF4J to Idem's log. Its {@code LoggerFactory}, which would search the class path, is replaced
 * by one that makes a generated {@code Logger}. That is written for the interface in the jar, whatever its version, and
 * both are then checked like any other code.
 */
public final class Slf4jBinding implements Function<String, byte @Nullable []> {
    private static final String API = "org.slf4j.Logger";
    private static final String FACTORY = "org.slf4j.LoggerFactory";
    private static final String LOGGER = "org.slf4j.IdemLogger";
    private static final List<String> LEVELS = List.of("trace", "debug", "info", "warn", "error");

    private static final Type STRING = Type.getType(String.class);
    private static final Type OBJECT = Type.getType(Object.class);
    private static final Type OWN = typeOf(LOGGER);
    private static final Method CONSTRUCTOR = Method.getMethod("void <init>(String)");

    private final Function<String, byte @Nullable []> jar;

    /** Takes the program's class files, by binary name. */
    public Slf4jBinding(Function<String, byte @Nullable []> jar) {
        this.jar = jar;
    }

    @Override
    public byte @Nullable [] apply(String name) {
        byte[] api = name.equals(FACTORY) || name.equals(LOGGER) ? jar.apply(API) : null;
        if (api == null) {
            return jar.apply(name);
        }
        return name.equals(FACTORY) ? factory() : logger(api);
    }

    private static byte[] factory() {
        ClassWriter type = begin(FACTORY);
        for (Type parameter : List.of(STRING, Type.getType(Class.class))) {
            var method = new Method("getLogger", typeOf(API), new Type[] {parameter});
            var code = new GeneratorAdapter(Opcodes.ACC_PUBLIC | Opcodes.ACC_STATIC, method, null, null, type);
            code.newInstance(OWN);
            code.dup();
            code.loadArg(0);
            if (!parameter.equals(STRING)) {
                code.invokeVirtual(parameter, Method.getMethod("String getName()"));
            }
            code.invokeConstructor(OWN, CONSTRUCTOR);
            end(code);
        }
        return type.toByteArray();
    }

    private static byte[] logger(byte[] api) {
        ClassWriter type = begin(LOGGER, typeOf(API).getInternalName());
        type.visitField(Opcodes.ACC_PRIVATE | Opcodes.ACC_FINAL, "name", STRING.getDescriptor(), null, null);
        var constructor = new GeneratorAdapter(Opcodes.ACC_PUBLIC, CONSTRUCTOR, null, null, type);
        constructor.loadThis();
        constructor.invokeConstructor(OBJECT, Method.getMethod("void <init>()"));
        constructor.loadThis();
        constructor.loadArg(0);
        constructor.putField(OWN, "name", STRING);
        end(constructor);

        var declared = new ClassNode();
        new ClassReader(api).accept(declared, ClassReader.SKIP_CODE);
        for (MethodNode method : declared.methods) {
            if ((method.access & Opcodes.ACC_ABSTRACT) != 0) {
                implement(new Method(method.name, method.desc), type);
            }
        }
        return type.toByteArray();
    }

    private static void implement(Method method, ClassWriter type) {
        var code = new GeneratorAdapter(Opcodes.ACC_PUBLIC, method, null, null, type);
        if (LEVELS.contains(method.getName())) {
            forward(method, code);
        } else if (method.getReturnType().equals(Type.BOOLEAN_TYPE)) {
            code.push(true);
        } else {
            code.loadThis();
            code.getField(OWN, "name", STRING);
        }
        end(code);
    }

    /** A marker before the pattern is passed over. */
    private static void forward(Method method, GeneratorAdapter code) {
        Type[] parameters = method.getArgumentTypes();
        int pattern = Arrays.asList(parameters).indexOf(STRING);
        code.push(method.getName().toUpperCase(Locale.ROOT));
        code.loadThis();
        code.getField(OWN, "name", STRING);
        code.loadArg(pattern);
        if (parameters[parameters.length - 1].getSort() == Type.ARRAY) {
            code.loadArg(parameters.length - 1);
        } else {
            code.push(parameters.length - 1 - pattern);
            code.newArray(OBJECT);
            for (int i = pattern + 1; i < parameters.length; i++) {
                code.dup();
                code.push(i - pattern - 1);
                code.loadArg(i);
                code.arrayStore(OBJECT);
            }
        }
        code.invokeStatic(
                Type.getObjectType(Substitutes.RUNTIME + "Slf4jCalls"),
                Method.getMethod("void log(String, String, String, Object[])"));
    }

    private static ClassWriter begin(String name, String... interfaces) {
        var type = new ClassWriter(ClassWriter.COMPUTE_MAXS);
        int access = Opcodes.ACC_PUBLIC | Opcodes.ACC_FINAL | Opcodes.ACC_SUPER;
        type.visit(Opcodes.V17, access, typeOf(name).getInternalName(), null, OBJECT.getInternalName(), interfaces);
        return type;
    }

    private static void end(GeneratorAdapter code) {
        code.returnValue();
        code.endMethod();
    }

    private static Type typeOf(String binaryName) {
        return Type.getObjectType(binaryName.replace('.', '/'));
    }
}
