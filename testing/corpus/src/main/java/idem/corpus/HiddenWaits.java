package idem.corpus;

import idem.api.Csv;
import idem.api.Future;
import idem.api.Idem;
import idem.api.Input;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Selective;
import idem.api.Sender;
import idem.api.Wiring;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/** Waits and pre-emptions under frames that can't be suspended, where the check can't be sure that they are. */
final class HiddenWaits {
    private static final String CANNOT_WAIT = "an object can wait only in a request's own code";

    private HiddenWaits() {}

    public interface Errand {
        void perform();
    }

    /** Waits for its future, or if it has none, for a request. */
    record Waiter(Future<Integer> future) implements Errand {
        @Override
        public void perform() {
            if (future == null) {
                Idem.serve(new Sender(0));
            } else {
                future.get();
            }
        }
    }

    /** Waits in a call that, for all that the check can tell, is a request to a child. */
    static int waitUnseen(Future<Integer> future) {
        Errand child = Idem.spawn(Errand.class, Waiter::new, Future.of(0));
        List.of(child, new Waiter(future)).getLast().perform();
        return 1;
    }

    @Ends(CANNOT_WAIT)
    public static final class InAStream extends Scenario {
        @Override
        public Object compute() {
            return IntStream.range(0, 2).map(n -> waitUnseen(echo.echo(n))).sum();
        }
    }

    @Ends(CANNOT_WAIT)
    public static final class ForAFilledFuture extends Scenario {
        @Override
        public Object compute() {
            Future<Integer> filled = echo.echo(1);
            filled.get();
            return IntStream.range(0, 2).map(_ -> waitUnseen(filled)).sum();
        }
    }

    @Ends(CANNOT_WAIT)
    public static final class ForARequest extends Scenario {
        @Override
        public Object compute() {
            return IntStream.range(0, 2).map(_ -> waitUnseen(null)).sum();
        }
    }

    @Ends("result.txt = 2")
    public static final class ForAFutureThatWasMadeFilled extends Scenario {
        @Override
        public Object compute() {
            return IntStream.range(0, 2).map(n -> waitUnseen(Future.of(n))).sum();
        }
    }

    @Ends(CANNOT_WAIT)
    public static final class InAConstructor extends Scenario {
        static final class Eager {
            final int value;

            Eager(Future<Integer> future) {
                value = waitUnseen(future);
            }
        }

        @Override
        public Object compute() {
            return new Eager(echo.echo(1)).value;
        }
    }

    @Ends("halted in constructor")
    public static final class InAChildsConstructor extends Scenario {
        @Override
        public Object compute() {
            Idem.spawn(
                    Echo.class,
                    (Future<Integer> first) -> {
                        int offset = waitUnseen(first);
                        return n -> Future.of(n + offset);
                    },
                    echo.echo(1));
            return "spawned";
        }
    }

    @Ends("halted in nextSender")
    public static final class InNextSender extends Scenario {
        record Chooser(Future<Integer> future) implements Starter, Selective {
            @Override
            public void start() {}

            @Override
            public Sender nextSender() {
                return new Sender(waitUnseen(future));
            }
        }

        @Override
        public Object compute() {
            Idem.spawn(Starter.class, Chooser::new, echo.echo(1));
            return "spawned";
        }
    }

    @Ends("halted in start")
    public static final class InTheMessageOfAFailure extends Scenario {
        @Override
        public Object compute() {
            throw new AssertionError() {
                @Override
                public String getMessage() {
                    return "waited " + waitUnseen(echo.echo(1));
                }
            };
        }
    }

    public interface Adder {
        Future<Integer> add(List<Integer> terms);
    }

    /** A list of ones whose {@code size}, which an executor calls in order to send it, runs the program's code. */
    static final class Ones extends AbstractList<Integer> {
        private final IntSupplier size;

        Ones(IntSupplier size) {
            this.size = size;
        }

        int sumInAChild() {
            Adder adder = Idem.spawn(Adder.class, _ -> terms -> Future.of(terms.size()), 0);
            return adder.add(Collections.unmodifiableList(this)).get();
        }

        @Override
        public Integer get(int index) {
            return 1;
        }

        @Override
        public int size() {
            return size.getAsInt();
        }
    }

    @Ends(CANNOT_WAIT)
    public static final class WhileAnArgumentIsCopied extends Scenario {
        @Override
        public Object compute() {
            Future<Integer> future = echo.echo(1);
            return new Ones(() -> waitUnseen(future)).sumInAChild();
        }
    }

    /** Counts Collatz steps, in a loop that the engine would like to pre-empt. */
    static int steps(long from) {
        // With an int, it would be a counted loop, which polls in few of its turns.
        long steps = 0;
        for (long n = from; n != 1; steps++) {
            n = n % 2 == 0 ? n / 2 : 3 * n + 1;
        }
        return (int) steps;
    }

    @Ends("result.txt = 8")
    public static final class LoopWhileAnArgumentIsCopied extends Scenario {
        @Override
        public Object compute() {
            return new Ones(() -> steps(6)).sumInAChild();
        }
    }

    /** An input of one file with one column, which {@link Csv} reads by calling back. */
    record OneNumber(IntSupplier number) implements Input {
        int read() {
            Csv rows = Csv.open(this, "number.csv", "number");
            rows.next();
            return rows.integer("number", 0, 1_000);
        }

        @Override
        public List<String> files() {
            return List.of("number.csv");
        }

        @Override
        public byte[] bytes(String file) {
            return ("number\n" + number.getAsInt() + "\n").getBytes();
        }
    }

    @Ends(CANNOT_WAIT)
    public static final class InAnInput extends Scenario {
        @Override
        public Object compute() {
            return new OneNumber(() -> waitUnseen(echo.echo(1))).read();
        }
    }

    @Ends("result.txt = 111")
    public static final class LoopInAnInput extends Scenario {
        @Override
        public Object compute() {
            return new OneNumber(() -> steps(27)).read();
        }
    }

    /** One lambda is called by the JDK and then by the program, and only the first call fails. */
    @Ends("result.txt = [failed, 1, failed, 1]")
    public static final class CaughtAndTriedDirectly extends Scenario {
        @Override
        public Object compute() {
            IntSupplier waiting = () -> waitUnseen(echo.echo(1));
            List<Object> seen = new ArrayList<>();
            for (int round = 0; round < 2; round++) {
                try {
                    seen.add(IntStream.generate(waiting).limit(1).sum());
                } catch (IllegalStateException _) {
                    seen.add("failed");
                }
                seen.add(waiting.getAsInt());
            }
            return seen;
        }
    }

    /** The inner callback's return must not lift the doubt that the outer one raised. */
    @Ends(CANNOT_WAIT)
    public static final class AfterAnInnerCallback extends Scenario {
        @Override
        public Object compute() {
            return IntStream.of(1)
                    .map(n -> IntStream.of(n, n)
                                    .map(m -> waitUnseen(Future.of(m)))
                                    .sum()
                            + waitUnseen(echo.echo(n)))
                    .sum();
        }
    }

    @Ends(CANNOT_WAIT)
    public static final class AfterAnInnerCallbackHasThrown extends Scenario {
        @Override
        public Object compute() {
            return IntStream.of(0)
                    .map(n -> {
                        try {
                            return IntStream.of(n)
                                    .map(m -> waitUnseen(Future.of(m)) / m)
                                    .sum();
                        } catch (ArithmeticException _) {
                            return waitUnseen(echo.echo(n));
                        }
                    })
                    .sum();
        }
    }

    /** The program's own calls are found harmless before they return, which must leave no credit for the JDK's call. */
    @Ends(CANNOT_WAIT)
    public static final class AfterDirectCalls extends Scenario {
        @Override
        public Object compute() {
            IntSupplier waiting = () -> waitUnseen(echo.echo(1));
            IntSupplier twice = () -> waiting.getAsInt() + waiting.getAsInt();
            return twice.getAsInt() + IntStream.generate(waiting).limit(1).sum();
        }
    }

    /** Its method is a callback only because an heir implements the JDK's interface. */
    static class Ancestor {
        private final Future<Integer> future;

        Ancestor(Future<Integer> future) {
            this.future = future;
        }

        public int getAsInt() {
            return steps(27) + waitUnseen(future);
        }
    }

    static final class Heir extends Ancestor implements IntSupplier {
        Heir(Future<Integer> future) {
            super(future);
        }

        int underTheJdk() {
            return IntStream.generate(this).limit(1).sum();
        }
    }

    @Ends(CANNOT_WAIT)
    public static final class InAnInheritedCallback extends Scenario {
        @Override
        public Object compute() {
            return new Heir(echo.echo(1)).underTheJdk();
        }
    }

    @Ends("result.txt = 112")
    public static final class LoopInAnInheritedCallback extends Scenario {
        @Override
        public Object compute() {
            return new Heir(Future.of(1)).underTheJdk();
        }
    }

    /** Suspensions in a callback that the program called come first, and then inner callbacks that return. */
    @Ends("result.txt = 238")
    public static final class LoopAfterOtherCallbacks extends Scenario {
        @Override
        public Object compute() {
            IntSupplier direct = () -> steps(27);
            return direct.getAsInt()
                    + IntStream.of(6)
                            .map(n -> IntStream.of(n, n).map(HiddenWaits::steps).sum() + steps(27))
                            .sum();
        }
    }

    /** The reference executor runs a reference's default method under frames of its own, which are no barrier. */
    @Ends("result.txt = 42")
    public static final class InADefaultMethodOfAReference extends Scenario {
        public interface Doubler extends IntSupplier {
            Future<Integer> twice(int value);

            @Override
            default int getAsInt() {
                return twice(21).get();
            }
        }

        @Override
        public Object compute() {
            return Idem.spawn(Doubler.class, _ -> value -> Future.of(2 * value), 0)
                    .getAsInt();
        }
    }

    /** Records are the objects, and send their requests from a stream. */
    @Ends("total = 820")
    public static final class TreeOfRecords implements Program {
        public interface Branch {
            Future<Integer> total();
        }

        record Twig(int weight) implements Branch {
            @Override
            public Future<Integer> total() {
                return Future.of(weight);
            }
        }

        record Fork(List<Branch> branches) implements Branch {
            @Override
            public Future<Integer> total() {
                int total = 0;
                for (Future<Integer> part : branches.stream().map(Branch::total).toList()) {
                    total += part.get();
                }
                return Future.of(total);
            }
        }

        @Override
        public void wire(Wiring wiring) {
            List<Branch> forks = new ArrayList<>();
            for (int fork = 0; fork < 8; fork++) {
                List<Branch> twigs = new ArrayList<>();
                for (int weight = 5 * fork + 1; weight <= 5 * fork + 5; weight++) {
                    twigs.add(wiring.create("twig-" + weight, Branch.class, new Twig(weight)));
                }
                forks.add(wiring.create("fork-" + fork, Branch.class, new Fork(twigs)));
            }
            Publisher results = wiring.publisher("total");
            Errand trunk =
                    () -> results.publish("total", "" + new Fork(forks).total().get());
            wiring.create("trunk", Errand.class, trunk).perform();
        }
    }
}
