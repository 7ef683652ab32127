package idem.corpus;

import idem.api.Future;
import idem.api.Idem;
import java.io.IOException;
import java.util.AbstractList;
import java.util.Collections;
import java.util.List;

/** Programs that throw a checked exception where none is declared, as Lombok and Kotlin do, and so past Idem's own frames. */
final class UndeclaredExceptions {
    private UndeclaredExceptions() {}

    @SuppressWarnings("unchecked")
    private static <T extends Throwable> RuntimeException sneak(Throwable thrown) throws T {
        throw (T) thrown;
    }

    interface Counter {
        Future<Integer> count(List<Integer> numbers);

        default int fail() {
            throw sneak(new IOException("in a default method"));
        }
    }

    private static Counter counter() {
        return Idem.spawn(Counter.class, _ -> numbers -> Future.of(numbers.size()), 0);
    }

    private static final class Unspeakable extends RuntimeException {
        @Override
        public String getMessage() {
            throw sneak(new IOException());
        }

        @Override
        public StackTraceElement[] getStackTrace() {
            throw sneak(new IOException());
        }
    }

    @Ends("= in a default method")
    public static final class FromADefaultMethod extends Scenario {
        @Override
        public Object compute() {
            try {
                return counter().fail();
            } catch (Exception e) {
                return e.getMessage();
            }
        }
    }

    @Ends("= java.io.IOException: in a list")
    public static final class FromAnArgument extends Scenario {
        @Override
        public Object compute() {
            try {
                return counter().count(Collections.unmodifiableList(new AbstractList<>() {
                    @Override
                    public Integer get(int index) {
                        throw sneak(new IOException("in a list"));
                    }

                    @Override
                    public int size() {
                        return 1;
                    }
                }));
            } catch (Exception e) {
                return e;
            }
        }
    }

    @Ends("halted in start: idem.corpus.UndeclaredExceptions$Unspeakable")
    public static final class FromTheFailureOfAnObject extends Scenario {
        @Override
        public Object compute() {
            Starter child = Idem.spawn(
                    Starter.class,
                    _ -> () -> {
                        throw new Unspeakable();
                    },
                    0);
            child.start();
            return "sent";
        }
    }

    @Ends("RequestFailedException: idem.corpus.UndeclaredExceptions$Unspeakable")
    public static final class FromTheFailureOfATask extends Scenario {
        private static Integer fail(Integer ignored) {
            throw new Unspeakable();
        }

        @Override
        public Object compute() {
            return Idem.task(FromTheFailureOfATask::fail, 0).get();
        }
    }
}
