package idem.engine.calls;

import static idem.engine.calls.Bytecode.OUTLET;
import static idem.engine.calls.Bytecode.VALUES;
import static idem.engine.calls.Bytecode.method;

import idem.api.Future;
import idem.api.Merged;
import java.io.Serializable;
import java.lang.reflect.Method;
import java.util.List;
import java.util.stream.Stream;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;

/**
 * Generates an interface's {@link Stub}. Request 3 of a merged interface, {@code void put(int key, double x, Future f)},
 * becomes:
 *
 * <pre>
 * outlet.checkKey(key);
 * outlet.begin(3);
 * try {
 *     int at = outlet.claim(3);
 *     int[] words = outlet.array();
 *     words[at] = key;
 *     Words.setDouble(words, at + 1, x);
 *     values.writeFuture(f, outlet);
 * } catch (Throwable thrown) {
 *     outlet.abandon();
 *     throw thrown;
 * }
 * outlet.send();
 * </pre>
 */
final class StubWriter {
    private final Type self;
    private final Method request;
    private final GeneratorAdapter code;
    private final int outlet;

    private StubWriter(Type self, ClassWriter writer, Method request) {
        this.self = self;
        this.request = request;
        code = Bytecode.beginMethod(writer, org.objectweb.asm.commons.Method.getMethod(request));
        outlet = code.newLocal(OUTLET);
        code.loadThis();
        code.getField(self, "outlet", OUTLET);
        code.storeLocal(outlet);
    }

    static byte[] write(Class<?> type) {
        Generated stub = Generated.stubOf(type);
        Type self = Type.getObjectType(stub.internalName());
        // A program can test for this marker, and the proxy that is a reference in the wiring has it.
        String[] interfaces = Stream.of(type, Serializable.class)
                .distinct()
                .map(Type::getInternalName)
                .toArray(String[]::new);
        ClassWriter writer = Bytecode.beginClass(stub, Stub.class, interfaces);
        Bytecode.inheritConstructor(writer, Stub.class, Bytecode.STUB_CONSTRUCTOR);
        List<Method> requests = Requests.of(type);
        for (int number = 0; number < requests.size(); number++) {
            new StubWriter(self, writer, requests.get(number)).send(number, Merged.class.isAssignableFrom(type));
        }
        for (Method method : type.getMethods()) {
            if (method.getDeclaringClass() == Merged.class) {
                new StubWriter(self, writer, method).forward();
            }
        }
        return writer.toByteArray();
    }

    /** Passes a mark or a close to the outlet's method of the same name. */
    private void forward() {
        code.loadLocal(outlet);
        code.loadArgs();
        code.invokeVirtual(OUTLET, method(request.getName(), void.class, request.getParameterTypes()));
        Bytecode.endMethod(code);
    }

    private void send(int number, boolean merged) {
        Class<?>[] parameters = request.getParameterTypes();
        if (merged && parameters.length > 0 && (parameters[0] == int.class || parameters[0] == long.class)) {
            code.loadLocal(outlet);
            code.loadArg(0);
            code.cast(Type.getType(parameters[0]), Type.LONG_TYPE);
            code.invokeVirtual(OUTLET, method("checkKey", void.class, long.class));
        }
        code.loadLocal(outlet);
        code.push(number);
        code.invokeVirtual(OUTLET, method("begin", void.class, int.class));
        Label encoding = code.mark();
        int next = 0;
        while (next < parameters.length) {
            next = parameters[next].isPrimitive() ? putPrimitives(parameters, next) : putValue(parameters, next);
        }
        Label encoded = code.mark();
        code.loadLocal(outlet);
        boolean oneWay = request.getReturnType() == void.class;
        code.invokeVirtual(OUTLET, oneWay ? method("send", void.class) : method("call", Future.class));
        code.returnValue();
        if (parameters.length > 0) {
            code.catchException(encoding, encoded, null);
            code.loadLocal(outlet);
            code.invokeVirtual(OUTLET, method("abandon", void.class));
            code.throwException();
        }
        code.endMethod();
    }

    /** Puts consecutive primitives after one check for room, and returns the index of the next parameter. */
    private int putPrimitives(Class<?>[] parameters, int first) {
        int start = code.newLocal(Type.INT_TYPE);
        int array = code.newLocal(Bytecode.INT_ARRAY);
        code.loadLocal(outlet);
        code.push(Bytecode.wordsOfRun(parameters, first));
        code.invokeVirtual(OUTLET, method("claim", int.class, int.class));
        code.storeLocal(start);
        code.loadLocal(outlet);
        code.invokeVirtual(OUTLET, Bytecode.ARRAY);
        code.storeLocal(array);
        int next = first;
        for (int offset = 0; next < parameters.length && parameters[next].isPrimitive(); next++) {
            Class<?> type = parameters[next];
            Bytecode.pushPlace(code, array, start, offset);
            code.loadArg(next);
            String suffix = Bytecode.accessorSuffix(type);
            if (suffix.isEmpty()) {
                code.arrayStore(Type.INT_TYPE);
            } else {
                code.invokeStatic(Bytecode.WORDS, method("set" + suffix, void.class, int[].class, int.class, type));
            }
            offset += Type.getType(type).getSize();
        }
        return next;
    }

    private int putValue(Class<?>[] parameters, int index) {
        code.loadThis();
        code.getField(self, "values", VALUES);
        code.loadArg(index);
        code.loadLocal(outlet);
        String name = parameters[index] == Future.class ? "writeFuture" : "write";
        code.invokeVirtual(VALUES, method(name, void.class, Object.class, WordWriter.class));
        return index + 1;
    }
}
