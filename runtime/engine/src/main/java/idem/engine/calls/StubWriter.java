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
 * int at = append(this, 3, 3, key, f);
 * if (at >= 0) {
 *     int[] words = pageOf(this);
 *     words[at] = key;
 *     Words.setDouble(words, at + 1, x);
 *     return;
 * }
 * WordWriter out = outlet.begin(3, key);
 * try {
 *     at = out.claim(3);
 *     int[] words = out.array();
 *     words[at] = key;
 *     Words.setDouble(words, at + 1, x);
 *     values.writeFuture(f, out);
 * } catch (Throwable thrown) {
 *     outlet.abandon();
 *     throw thrown;
 * }
 * outlet.send();
 * </pre>
 */
final class StubWriter {
    private static final Type STUB = Type.getType(Stub.class);
    private static final Type WRITER = Type.getType(WordWriter.class);

    private final Type self;
    private final Method request;
    private final GeneratorAdapter code;

    /** The local variable with the writer of a request that is not in a run. */
    private final int out;

    private StubWriter(Type self, ClassWriter writer, Method request) {
        this.self = self;
        this.request = request;
        code = Bytecode.beginMethod(writer, org.objectweb.asm.commons.Method.getMethod(request));
        out = code.newLocal(WRITER);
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

    /** Passes on a mark or a close. */
    private void forward() {
        if (request.getName().equals("mark")) {
            code.loadThis();
            code.loadArgs();
            code.invokeStatic(STUB, method("mark", void.class, Stub.class, long.class));
        } else {
            pushOutlet();
            code.invokeInterface(OUTLET, method("close", void.class));
        }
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

        pushOutlet();
        code.push(number);
        pushKey(keyed);
        code.invokeInterface(OUTLET, method("begin", WordWriter.class, int.class, long.class));
        code.storeLocal(out);
        Label encoding = code.mark();
        int next = 0;
        while (next < parameters.length) {
            next = parameters[next].isPrimitive() ? putPrimitives(parameters, next) : putValue(parameters, next);
        }
        Label encoded = code.mark();
        pushOutlet();
        boolean oneWay = request.getReturnType() == void.class;
        code.invokeInterface(OUTLET, oneWay ? method("send", void.class) : method("call", Future.class));
        code.returnValue();
        if (parameters.length > 0) {
            code.catchException(encoding, encoded, null);
            pushOutlet();
            code.invokeInterface(OUTLET, method("abandon", void.class));
            code.throwException();
        }
        code.endMethod();
    }

    /** Returns from the stub, unless the request has a future that a run can't carry. */
    private void append(int number, Flat flat, boolean keyed) {
        code.loadThis();
        code.push(number);
        code.push(flat.stride());
        pushKey(keyed);
        if (flat.future() < 0) {
            code.invokeStatic(STUB, method("append", int.class, Stub.class, int.class, int.class, long.class));
        } else {
            code.loadArg(flat.future());
            code.invokeStatic(
                    STUB, method("append", int.class, Stub.class, int.class, int.class, long.class, Object.class));
        }
        int start = code.newLocal(Type.INT_TYPE);
        code.storeLocal(start);
        Label declined = new Label();
        if (flat.future() >= 0) {
            code.loadLocal(start);
            code.ifZCmp(GeneratorAdapter.LT, declined);
        }
        code.loadThis();
        code.invokeStatic(STUB, method("pageOf", int[].class, Stub.class));
        setPrimitives(start, 0, request.getParameterCount());
        code.returnValue();
        code.mark(declined);
    }

    private void pushOutlet() {
        code.loadThis();
        code.getField(self, "outlet", OUTLET);
    }

    private void pushKey(boolean keyed) {
        if (keyed) {
            code.loadArg(0);
            code.cast(Type.getType(request.getParameterTypes()[0]), Type.LONG_TYPE);
        } else {
            code.push(Outlet.NO_KEY);
        }
    }

    /** Puts consecutive primitives after one check for room, and returns the index of the next parameter. */
    private int putPrimitives(Class<?>[] parameters, int first) {
        int start = code.newLocal(Type.INT_TYPE);
        code.loadLocal(out);
        code.push(Bytecode.wordsOfPrimitives(parameters, first));
        code.invokeVirtual(WRITER, method("claim", int.class, int.class));
        code.storeLocal(start);
        int end = first;
        while (end < parameters.length && parameters[end].isPrimitive()) {
            end++;
        }
        code.loadLocal(out);
        code.invokeVirtual(WRITER, Bytecode.ARRAY);
        setPrimitives(start, first, end);
        return end;
    }

    /** Stores the primitives among some parameters side by side in the array that is on the stack, from the place in the variable {@code start}. */
    private void setPrimitives(int start, int first, int end) {
        Class<?>[] parameters = request.getParameterTypes();
        int array = code.newLocal(Bytecode.INT_ARRAY);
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
        code.loadLocal(out);
        String name = parameters[index] == Future.class ? "writeFuture" : "write";
        code.invokeVirtual(VALUES, method(name, void.class, Object.class, WordWriter.class));
        return index + 1;
    }
}
