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
 * int at = outlet.append(3, 3, f, key);
 * if (at >= 0) {
 *     int[] words = outlet.array();
 *     words[at] = key;
 *     Words.setDouble(words, at + 1, x);
 *     return;
 * }
 * outlet.checkKey(key);
 * outlet.begin(3);
 * try {
 *     at = outlet.claim(3);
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
        // A program can test for this marker, and a reference in the wiring has it.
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
        boolean keyed = merged && parameters.length > 0 && (parameters[0] == int.class || parameters[0] == long.class);
        Flat flat = Flat.of(request);
        if (flat != null) {
            append(number, flat, keyed);
            if (flat.future() < 0) {
                code.endMethod();
                return;
            }
        }
        if (keyed) {
            code.loadLocal(outlet);
            pushKey();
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

    /** Returns from the stub, unless the request has a future that a run can't carry. */
    private void append(int number, Flat flat, boolean keyed) {
        code.loadLocal(outlet);
        code.push(number);
        code.push(flat.stride());
        if (flat.future() < 0) {
            code.loadLocal(outlet);
        } else {
            code.loadArg(flat.future());
        }
        if (keyed) {
            pushKey();
        } else {
            code.push(Outlet.NO_KEY);
        }
        code.invokeVirtual(OUTLET, method("append", int.class, int.class, int.class, Object.class, long.class));
        int start = code.newLocal(Type.INT_TYPE);
        code.storeLocal(start);
        Label declined = new Label();
        if (flat.future() >= 0) {
            code.loadLocal(start);
            code.ifZCmp(GeneratorAdapter.LT, declined);
        }
        setPrimitives(start, 0, request.getParameterCount());
        code.returnValue();
        code.mark(declined);
    }

    private void pushKey() {
        code.loadArg(0);
        code.cast(Type.getType(request.getParameterTypes()[0]), Type.LONG_TYPE);
    }

    /** Puts consecutive primitives after one check for room, and returns the index of the next parameter. */
    private int putPrimitives(Class<?>[] parameters, int first) {
        int start = code.newLocal(Type.INT_TYPE);
        code.loadLocal(outlet);
        code.push(Bytecode.wordsOfPrimitives(parameters, first));
        code.invokeVirtual(OUTLET, method("claim", int.class, int.class));
        code.storeLocal(start);
        int end = first;
        while (end < parameters.length && parameters[end].isPrimitive()) {
            end++;
        }
        setPrimitives(start, first, end);
        return end;
    }

    /** Stores the primitives among some parameters side by side, from the place in the variable {@code start}. */
    private void setPrimitives(int start, int first, int end) {
        Class<?>[] parameters = request.getParameterTypes();
        int array = code.newLocal(Bytecode.INT_ARRAY);
        code.loadLocal(outlet);
        code.invokeVirtual(OUTLET, Bytecode.ARRAY);
        code.storeLocal(array);
        for (int next = first, offset = 0; next < end; next++) {
            Class<?> type = parameters[next];
            if (!type.isPrimitive()) {
                continue;
            }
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
