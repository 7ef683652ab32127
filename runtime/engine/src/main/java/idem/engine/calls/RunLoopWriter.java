package idem.engine.calls;

import static idem.engine.calls.Bytecode.WORDS;
import static idem.engine.calls.Bytecode.method;
import static org.objectweb.asm.Type.INT_TYPE;

import idem.api.Future;
import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;

/**
 * Generates the loop that serves a {@link Run} of one method. Each method has its own, so that the JIT can compile the
 * program's code into it. For {@code void put(int key, double x, Future f)} it is:
 *
 * <pre>
 * int[] words = run.array();
 * int at = run.first(), step = run.step();
 * Future f = run.future();
 * int tag = Words.briefTag(f), number = Words.briefNumber(f);
 * do {
 *     int row = run.rowAt(at);
 *     int w0 = words[row], w1 = words[row + 1], w2 = words[row + 2];
 *     run.begin(Fold.of(Fold.of(Fold.of(run.historyAt(at), w0, w1), w2, tag), number, 0));
 *     target.put(w0, Words.toDouble(w1, w2), f);
 * } while (run.goesOnTo(at += step));
 * </pre>
 */
final class RunLoopWriter {
    private static final Type RUN = Type.getType(Run.class);
    private static final Type FOLD = Type.getType(Fold.class);
    private static final int TARGET_ARGUMENT = 0;
    private static final int RUN_ARGUMENT = 1;

    private final GeneratorAdapter code;
    private final Class<?>[] parameters;
    private final Flat flat;

    private RunLoopWriter(GeneratorAdapter code, Class<?>[] parameters, Flat flat) {
        this.code = code;
        this.parameters = parameters;
        this.flat = flat;
    }

    /** Adds the loop for request {@code number} of {@code type} to its protocol, and returns the new method. */
    static Method write(ClassWriter protocol, Class<?> type, int number, java.lang.reflect.Method request, Flat flat) {
        Method loop = method("serve" + number, void.class, Object.class, Run.class);
        new RunLoopWriter(Bytecode.beginMethod(protocol, loop), request.getParameterTypes(), flat)
                .loop(Type.getType(type), Method.getMethod(request));
        return loop;
    }

    private void loop(Type type, Method request) {
        int array = ask("array", int[].class);
        int at = ask("first", int.class);
        int step = ask("step", int.class);
        int future = flat.future() < 0 ? -1 : ask("future", Future.class);
        List<Integer> name =
                future < 0 ? List.of() : List.of(nameWord(future, "briefTag"), nameWord(future, "briefNumber"));

        Label next = code.mark();
        code.loadArg(RUN_ARGUMENT);
        code.loadLocal(at);
        code.invokeVirtual(RUN, method("rowAt", int.class, int.class));
        List<Integer> words = loadWords(array, keep(INT_TYPE), name);
        fold(words, at);
        // The target needs no cast: invokeinterface checks it.
        code.loadArg(TARGET_ARGUMENT);
        pushArguments(words, future);
        code.invokeInterface(type, request);

        code.loadArg(RUN_ARGUMENT);
        code.loadLocal(at);
        code.loadLocal(step);
        code.math(GeneratorAdapter.ADD, INT_TYPE);
        code.dup();
        code.storeLocal(at);
        code.invokeVirtual(RUN, method("goesOnTo", boolean.class, int.class));
        code.ifZCmp(GeneratorAdapter.NE, next);
        Bytecode.endMethod(code);
    }

    /** Returns a local variable for each word of the arguments, as the history has them. */
    private List<Integer> loadWords(int array, int row, List<Integer> futureName) {
        List<Integer> words = new ArrayList<>();
        int offset = 0;
        for (Class<?> parameter : parameters) {
            if (!parameter.isPrimitive()) {
                words.addAll(futureName);
                continue;
            }
            for (int left = Type.getType(parameter).getSize(); left > 0; left--) {
                Bytecode.pushPlace(code, array, row, offset++);
                code.arrayLoad(INT_TYPE);
                words.add(keep(INT_TYPE));
            }
        }
        return words;
    }

    private void fold(List<Integer> words, int at) {
        code.loadArg(RUN_ARGUMENT);
        code.dup();
        code.loadLocal(at);
        code.invokeVirtual(RUN, method("historyAt", long.class, int.class));
        for (int low = 0; low < words.size(); low += 2) {
            code.loadLocal(words.get(low));
            if (low + 1 < words.size()) {
                code.loadLocal(words.get(low + 1));
            } else {
                code.push(0);
            }
            code.invokeStatic(FOLD, method("of", long.class, long.class, int.class, int.class));
        }
        code.invokeVirtual(RUN, method("begin", void.class, long.class));
    }

    private void pushArguments(List<Integer> words, int future) {
        int next = 0;
        for (Class<?> parameter : parameters) {
            if (!parameter.isPrimitive()) {
                code.loadLocal(future);
                next += Values.BRIEF_FUTURE_WORDS;
                continue;
            }
            Class<?>[] halves = new Class<?>[Type.getType(parameter).getSize()];
            for (int i = 0; i < halves.length; i++) {
                halves[i] = int.class;
                code.loadLocal(words.get(next++));
            }
            String suffix = Bytecode.accessorSuffix(parameter);
            if (!suffix.isEmpty()) {
                code.invokeStatic(WORDS, method("to" + suffix, parameter, halves));
            }
        }
    }

    private int ask(String getter, Class<?> result) {
        code.loadArg(RUN_ARGUMENT);
        code.invokeVirtual(RUN, method(getter, result));
        return keep(Type.getType(result));
    }

    private int nameWord(int future, String which) {
        code.loadLocal(future);
        code.invokeStatic(WORDS, method(which, int.class, Future.class));
        return keep(INT_TYPE);
    }

    /** Pops a value into a new local variable, and returns that. */
    private int keep(Type type) {
        int local = code.newLocal(type);
        code.storeLocal(local);
        return local;
    }
}
