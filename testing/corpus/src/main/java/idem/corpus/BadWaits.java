package idem.corpus;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Selective;
import idem.api.Sender;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Waits that the engine could not suspend, and children that would share their parent's state. */
final class BadWaits {
    private BadWaits() {}

    @Refused("cannot-wait")
    public static final class InAStream extends Scenario {

        @Override
        public Object compute() {
            return Stream.of(echo.echo(1)).map(Future::get).toList();
        }
    }

    @Refused("cannot-wait")
    public static final class InForEach extends Scenario {
        static void each(Consumer<Integer> action) {
            List.of(1).forEach(action);
        }

        @Override
        public Object compute() {
            each(this::pause);
            return 0;
        }
    }

    @Refused("cannot-wait")
    public static final class InAComparator extends Scenario {

        @Override
        public Object compute() {
            return Stream.of(1, 2).max((a, b) -> pause(a) - b);
        }
    }

    @Refused("cannot-wait")
    public static final class InAComposedFunction extends Scenario {

        @Override
        public Object compute() {
            Function<Integer, Integer> waiting = this::pause;
            return waiting.andThen(n -> n + 1).apply(1);
        }
    }

    @Refused("cannot-wait")
    public static final class InToString extends Scenario {

        @Override
        public Object compute() {
            return new Object() {
                @Override
                public String toString() {
                    return "" + pause(1);
                }
            };
        }
    }

    @Refused("cannot-wait")
    public static final class InAConstructor extends Scenario {
        static final class Eager {
            final int value;

            Eager(Future<Integer> future) {
                value = future.get();
            }
        }

        @Override
        public Object compute() {
            return new Eager(echo.echo(1)).value;
        }
    }

    @Refused("cannot-wait")
    public static final class InNextSender extends Scenario {
        record Chooser(Future<Sender> next) implements Starter, Selective {
            @Override
            public void start() {}

            @Override
            public Sender nextSender() {
                return next.get();
            }
        }

        @Override
        public Object compute() {
            return Idem.spawn(Starter.class, Chooser::new, Future.of(new Sender(0)));
        }
    }

    @Refused("cannot-wait")
    public static final class InAChildsConstructor extends Scenario {

        @Override
        public Object compute() {
            return Idem.spawn(
                    Echo.class,
                    (Future<Integer> first) -> {
                        int offset = first.get();
                        return n -> Future.of(n + offset);
                    },
                    echo.echo(1));
        }
    }

    @Refused("leaked-reference")
    public static final class CapturingConstructor extends Scenario {

        @Override
        public Object compute() {
            int[] shared = {0};
            return Idem.spawn(Echo.class, _ -> n -> Future.of(shared[0] += n), 0);
        }
    }
}
