package idem.corpus;

import idem.api.Future;
import idem.api.Idem;
import idem.api.RequestFailedException;
import java.time.format.DateTimeFormatter;
import java.util.function.IntUnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Programs that run out of stack or heap and try to carry on, and programs that go as deep as is promised. */
final class Overflows {
    private static final String FAILS = "the run fails";
    private static final int PROMISED_DEPTH = 30_000;

    private Overflows() {}

    static int dive(int depth) {
        return dive(depth + 1) + 1;
    }

    /** {@link Pattern} catches the overflow that this causes, and throws an ordinary exception in its place. */
    static int compileTooDeep() {
        return Pattern.compile("(".repeat(2_000_000)).flags();
    }

    static int allocateTooMuch() {
        return new long[Integer.MAX_VALUE].length;
    }

    /** Publishes something, whatever its attempt throws. */
    abstract static class Survivor extends Scenario {
        abstract Object attempt();

        @Override
        public final Object compute() {
            try {
                return attempt();
            } catch (Throwable _) {
                return "survived";
            }
        }
    }

    @Ends(FAILS)
    public static final class StackCaught extends Survivor {
        @Override
        Object attempt() {
            return dive(0);
        }
    }

    @Ends(FAILS)
    public static final class HeapCaught extends Survivor {
        @Override
        Object attempt() {
            return allocateTooMuch();
        }
    }

    @Ends(FAILS)
    public static final class DisguisedByAPattern extends Survivor {
        @Override
        Object attempt() {
            return compileTooDeep();
        }
    }

    @Ends(FAILS)
    public static final class WrappedByAFormatter extends Survivor {
        @Override
        Object attempt() {
            return DateTimeFormatter.ISO_DATE.parse("2031-07-04", _ -> compileTooDeep());
        }
    }

    @Ends(FAILS)
    public static final class AsTheFailureOfARequest extends Scenario {
        @Override
        public Object compute() {
            try {
                return Idem.spawn(Echo.class, _ -> _ -> Future.of(compileTooDeep()), 0)
                        .echo(0)
                        .get();
            } catch (RequestFailedException _) {
                return "survived";
            }
        }
    }

    @Ends(FAILS)
    public static final class AsTheFailureOfAOneWayRequest extends Scenario {
        @Override
        public Object compute() {
            Idem.spawn(Starter.class, _ -> Overflows::compileTooDeep, 0).start();
            return "sent";
        }
    }

    @Ends(FAILS)
    public static final class InTheMessageOfAFailure extends Scenario {
        @Override
        public Object compute() {
            throw new AssertionError() {
                @Override
                public String getMessage() {
                    return "flags " + compileTooDeep();
                }
            };
        }
    }

    @Ends("result.txt = survived")
    public static final class ExceptionsThatCauseEachOther extends Survivor {
        @Override
        Object attempt() {
            var first = new IllegalStateException("first");
            first.initCause(new IllegalStateException("second", first));
            throw first;
        }
    }

    @Ends("result-5 = 1000")
    public static final class WellWithinTheStack extends Ensemble {
        private int descend(int levels, int member) {
            return levels == 0 ? pause(0) : descend(levels - 1, member) + member;
        }

        @Override
        public Object compute(int member) {
            return descend(200, member);
        }
    }

    /** Recurses with 100 words of variables that outlive the call, which is twice as many as are promised. */
    static int descendWide(int levels, IntUnaryOperator atTheBottom) {
        if (levels == 0) {
            return atTheBottom.applyAsInt(0);
        }
        long a0 = levels, a1 = a0 + 1, a2 = a1 + 1, a3 = a2 + 1, a4 = a3 + 1, a5 = a4 + 1, a6 = a5 + 1;
        long b0 = a6 + 1, b1 = b0 + 1, b2 = b1 + 1, b3 = b2 + 1, b4 = b3 + 1, b5 = b4 + 1, b6 = b5 + 1;
        long c0 = b6 + 1, c1 = c0 + 1, c2 = c1 + 1, c3 = c2 + 1, c4 = c3 + 1, c5 = c4 + 1, c6 = c5 + 1;
        long d0 = c6 + 1, d1 = d0 + 1, d2 = d1 + 1, d3 = d2 + 1, d4 = d3 + 1, d5 = d4 + 1, d6 = d5 + 1;
        long e0 = d6 + 1, e1 = e0 + 1, e2 = e1 + 1, e3 = e2 + 1, e4 = e3 + 1, e5 = e4 + 1, e6 = e5 + 1;
        long f0 = e6 + 1, f1 = f0 + 1, f2 = f1 + 1, f3 = f2 + 1, f4 = f3 + 1, f5 = f4 + 1, f6 = f5 + 1;
        long g0 = f6 + 1, g1 = g0 + 1, g2 = g1 + 1, g3 = g2 + 1, g4 = g3 + 1, g5 = g4 + 1, g6 = g5 + 1;
        return descendWide(levels - 1, atTheBottom)
                + Long.signum((a0 + a1 + a2 + a3 + a4 + a5 + a6)
                        | (b0 + b1 + b2 + b3 + b4 + b5 + b6)
                        | (c0 + c1 + c2 + c3 + c4 + c5 + c6)
                        | (d0 + d1 + d2 + d3 + d4 + d5 + d6)
                        | (e0 + e1 + e2 + e3 + e4 + e5 + e6)
                        | (f0 + f1 + f2 + f3 + f4 + f5 + f6)
                        | (g0 + g1 + g2 + g3 + g4 + g5 + g6));
    }

    @Ends(value = "result.txt = " + PROMISED_DEPTH, simulated = false)
    public static final class AsDeepAsPromised extends Scenario {
        @Override
        public Object compute() {
            return descendWide(PROMISED_DEPTH, this::pause);
        }
    }

    /** No frame can move to the heap under the JDK's, nor in an initializer. */
    @Ends(value = "result.txt = " + 2 * PROMISED_DEPTH, simulated = false)
    public static final class AsDeepAsPromisedWithoutSuspending extends Scenario {
        static final int CONSTANT = descendWide(PROMISED_DEPTH, n -> n);

        @Override
        public Object compute() {
            return Stream.of(PROMISED_DEPTH)
                            .mapToInt(levels -> descendWide(levels, n -> n))
                            .sum()
                    + CONSTANT;
        }
    }
}
