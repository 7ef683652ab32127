package idem.corpus;

import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Runs code where the rule on static state does not look, so that a program gets past it and meets what is enforced at
 * run time. The analysis takes the stream's later stages to run only during initialization, but its sink is kept.
 */
final class BlindSpot {
    private static Consumer<Runnable> sink = _ -> {};

    static {
        Stream.of(0)
                .<Runnable>mapMulti((_, downstream) -> sink = downstream)
                .map(BlindSpot::run)
                .forEach(_ -> {});
    }

    private BlindSpot() {}

    private static Runnable run(Runnable task) {
        task.run();
        return task;
    }

    static Object call(Callable<Object> code) {
        Object[] result = {""};
        sink.accept(() -> {
            try {
                result[0] = code.call();
            } catch (Exception e) {
                result[0] = e.getClass().getSimpleName();
            }
        });
        return result[0];
    }
}
