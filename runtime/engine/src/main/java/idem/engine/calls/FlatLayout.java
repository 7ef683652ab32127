package idem.engine.calls;

import java.lang.reflect.Method;
import java.util.List;
import org.objectweb.asm.Type;

/**
 * Turns the requests of a run back into the words that {@code docs/receipt.md} gives for their arguments.
 *
 * @param stride how many words the primitives take
 * @param wordsBeforeFuture or -1 if the method takes no future
 */
public record FlatLayout(int stride, int wordsBeforeFuture) {
    private static final ClassValue<List<FlatLayout>> BY_METHOD = new ClassValue<>() {
        @Override
        protected List<FlatLayout> computeValue(Class<?> type) {
            return Requests.of(type).stream().map(FlatLayout::of).toList();
        }
    };

    /** The method must be {@link Flat}. */
    public static FlatLayout of(Protocol protocol, int method) {
        return BY_METHOD.get(protocol.type()).get(method);
    }

    public int words() {
        return wordsBeforeFuture < 0 ? stride : stride + Values.BRIEF_FUTURE_WORDS;
    }

    /** Fills {@code arguments} from a request's row, and from the brief name of the run's future if it has one. */
    public void expand(int[] rows, int row, int futureTag, int futureNumber, int[] arguments) {
        int before = wordsBeforeFuture < 0 ? stride : wordsBeforeFuture;
        System.arraycopy(rows, row, arguments, 0, before);
        if (wordsBeforeFuture >= 0) {
            arguments[before] = futureTag;
            arguments[before + 1] = futureNumber;
            System.arraycopy(rows, row + before, arguments, before + Values.BRIEF_FUTURE_WORDS, stride - before);
        }
    }

    private static FlatLayout of(Method request) {
        int stride = 0;
        int wordsBeforeFuture = -1;
        for (Class<?> parameter : request.getParameterTypes()) {
            if (parameter.isPrimitive()) {
                stride += Type.getType(parameter).getSize();
            } else {
                wordsBeforeFuture = stride;
            }
        }
        return new FlatLayout(stride, wordsBeforeFuture);
    }
}
