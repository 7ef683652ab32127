package idem.engine.calls;

import static idem.engine.calls.Bytecode.VALUES;
import static idem.engine.calls.Bytecode.method;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACONST_NULL;

import idem.api.Future;
import java.lang.reflect.Modifier;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;

/** Generates an interface's {@link Protocol}, whose {@code dispatch} is a switch that undoes a {@link StubWriter}'s work. */
final class ProtocolWriter {
    private static final Type READER = Type.getType(WordReader.class);
    private static final int TARGET_ARGUMENT = 0;
    private static final int METHOD_ARGUMENT = 1;
    private static final int SOURCE_ARGUMENT = 2;

    private final Class<?> type;
    private final Generated generated;
    private final ClassWriter writer;
    private final Map<Generated, byte[]> classes = new LinkedHashMap<>();

    private ProtocolWriter(Class<?> type) {
        this.type = type;
        generated = Generated.protocolOf(type);
        writer = Bytecode.beginClass(generated, Protocol.class);
    }

    /** {@return the classes that the protocol needs, and then the protocol} */
    static Map<Generated, byte[]> write(Class<?> type) {
        ProtocolWriter protocol = new ProtocolWriter(type);
        Bytecode.inheritConstructor(
                protocol.writer, Protocol.class, method("<init>", void.class, Class.class, Values.class));
        protocol.newStub();
        protocol.dispatch();
        protocol.dispatchRun();
        protocol.classes.put(protocol.generated, protocol.writer.toByteArray());
        return protocol.classes;
    }

    private void newStub() {
        GeneratorAdapter code =
                Bytecode.beginMethod(writer, method("newStub", Stub.class, Outlet.class, CursorPages.class));
        Type stub = Type.getObjectType(Generated.stubOf(type).internalName());
        code.newInstance(stub);
        code.dup();
        code.loadArgs();
        pushValues(code);
        code.invokeConstructor(stub, Bytecode.STUB_CONSTRUCTOR);
        Bytecode.endMethod(code);
    }

    private void dispatch() {
        GeneratorAdapter code = Bytecode.beginMethod(
                writer, method("dispatch", Object.class, Object.class, int.class, WordReader.class));
        switchOnRequest(code, (request, _) -> call(code, request));
    }

    private void dispatchRun() {
        GeneratorAdapter code =
                Bytecode.beginMethod(writer, method("dispatchRun", void.class, Object.class, int.class, Run.class));
        switchOnRequest(code, (request, number) -> {
            Flat flat = Flat.of(request);
            if (flat == null) {
                code.throwException(Type.getType(IllegalArgumentException.class), request + " is not flat");
                return;
            }
            code.loadThis();
            code.loadArg(TARGET_ARGUMENT);
            code.loadArg(SOURCE_ARGUMENT);
            code.invokeVirtual(
                    Type.getObjectType(generated.internalName()),
                    RunLoopWriter.write(writer, type, number, request, flat));
            code.returnValue();
        });
    }

    /** Writes the rest of a method, in which {@code eachCase} must end with a return or a throw. */
    private void switchOnRequest(GeneratorAdapter code, ObjIntConsumer<java.lang.reflect.Method> eachCase) {
        List<java.lang.reflect.Method> requests = Requests.of(type);
        Label unknown = new Label();
        Label[] cases = requests.stream().map(_ -> new Label()).toArray(Label[]::new);
        if (cases.length > 0) {
            code.loadArg(METHOD_ARGUMENT);
            code.visitTableSwitchInsn(0, cases.length - 1, unknown, cases);
        }
        for (int number = 0; number < cases.length; number++) {
            code.mark(cases[number]);
            eachCase.accept(requests.get(number), number);
        }
        code.mark(unknown);
        code.throwException(Type.getType(IllegalArgumentException.class), "no such request of " + type.getName());
        code.endMethod();
    }

    private void call(GeneratorAdapter code, java.lang.reflect.Method request) {
        // The target needs no cast: invokeinterface checks it.
        code.loadArg(TARGET_ARGUMENT);
        Class<?>[] parameters = request.getParameterTypes();
        int next = 0;
        while (next < parameters.length) {
            next = parameters[next].isPrimitive()
                    ? pushPrimitives(code, parameters, next)
                    : pushValue(code, parameters, next);
        }
        code.invokeInterface(Type.getType(type), Method.getMethod(request));
        if (request.getReturnType() == void.class) {
            code.visitInsn(ACONST_NULL);
        }
        code.returnValue();
    }

    private static int pushPrimitives(GeneratorAdapter code, Class<?>[] parameters, int first) {
        int array = code.newLocal(Bytecode.INT_ARRAY);
        int start = code.newLocal(Type.INT_TYPE);
        code.loadArg(SOURCE_ARGUMENT);
        code.dup();
        code.invokeVirtual(READER, Bytecode.ARRAY);
        code.storeLocal(array);
        code.push(Bytecode.wordsOfPrimitives(parameters, first));
        code.invokeVirtual(READER, method("take", int.class, int.class));
        code.storeLocal(start);
        int next = first;
        for (int offset = 0; next < parameters.length && parameters[next].isPrimitive(); next++) {
            Bytecode.pushPlace(code, array, start, offset);
            String suffix = Bytecode.accessorSuffix(parameters[next]);
            if (suffix.isEmpty()) {
                code.arrayLoad(Type.INT_TYPE);
            } else {
                code.invokeStatic(Bytecode.WORDS, method("get" + suffix, parameters[next], int[].class, int.class));
            }
            offset += Type.getType(parameters[next]).getSize();
        }
        return next;
    }

    private int pushValue(GeneratorAdapter code, Class<?>[] parameters, int index) {
        Class<?> parameter = parameters[index];
        pushValues(code);
        code.loadArg(SOURCE_ARGUMENT);
        if (parameter == Future.class) {
            code.invokeVirtual(VALUES, method("readFuture", Future.class, WordReader.class));
        } else {
            code.invokeVirtual(VALUES, method("read", Object.class, WordReader.class));
            cast(code, parameter);
        }
        return index + 1;
    }

    /** An inherited request may take a type that only its own package can name, so the cast has to be made there. */
    private void cast(GeneratorAdapter code, Class<?> parameter) {
        Class<?> named = Generated.innermost(parameter);
        if (Modifier.isPublic(named.getModifiers()) || named.getPackageName().equals(type.getPackageName())) {
            code.checkCast(Type.getType(parameter));
            return;
        }
        Generated caster = Generated.castTo(parameter);
        Method cast = method("cast", parameter, Object.class);
        ClassWriter casterWriter = Bytecode.beginClass(caster, Object.class);
        GeneratorAdapter body = new GeneratorAdapter(ACC_PUBLIC | ACC_STATIC, cast, null, null, casterWriter);
        body.loadArg(0);
        body.checkCast(Type.getType(parameter));
        Bytecode.endMethod(body);
        classes.put(caster, casterWriter.toByteArray());
        code.invokeStatic(Type.getObjectType(caster.internalName()), cast);
    }

    private void pushValues(GeneratorAdapter code) {
        code.loadThis();
        code.getField(Type.getObjectType(generated.internalName()), "values", VALUES);
    }
}
