package idem.corpus;

import idem.api.Lanes;
import java.util.function.IntConsumer;

/** Kernels whose lanes could see each other, or that vectors could not run exactly. */
final class BadKernels {
    private BadKernels() {}

    private static double forever(double x) {
        return forever(x);
    }

    private static double polynomial(double x) {
        return ((((2 * x + 3) * x + 4) * x + 5) * x + 6) * x + 7;
    }

    private static double ratio(double x) {
        return polynomial(polynomial(polynomial(x))) / polynomial(x);
    }

    private static double ratios(double x) {
        return ratio(ratio(ratio(ratio(ratio(ratio(ratio(ratio(ratio(ratio(x))))))))));
    }

    @Refused("not-lane-wise")
    public static final class SumOverLanes extends Scenario {
        @Override
        public Object compute() {
            double[] values = new double[9];
            Lanes.forEach(9, lane -> values[0] += values[lane]);
            return values[0];
        }
    }

    @Refused("not-lane-wise")
    public static final class NeighbouringLane extends Scenario {
        @Override
        public Object compute() {
            double[] values = new double[9];
            Lanes.forEach(8, lane -> values[lane] = values[lane + 1]);
            return values[0];
        }
    }

    @Refused("not-lane-wise")
    public static final class DivisionOfLongs extends Scenario {
        @Override
        public Object compute() {
            double[] values = new double[9];
            long[] divisors = new long[9];
            Lanes.forEach(9, lane -> values[lane] = 7 / divisors[lane]);
            return values[0];
        }
    }

    @Refused("not-lane-wise")
    public static final class Wait extends Scenario {
        @Override
        public Object compute() {
            double[] values = new double[9];
            Lanes.forEach(9, lane -> values[lane] = pause(lane));
            return values[0];
        }
    }

    @Refused("not-lane-wise")
    public static final class KernelFromElsewhere extends Scenario {
        @Override
        public Object compute() {
            double[] values = new double[9];
            IntConsumer kernel = lane -> values[lane] = 1;
            Lanes.forEach(9, kernel);
            return values[0];
        }
    }

    @Refused("not-lane-wise")
    public static final class EitherOfTwoKernels extends Scenario {
        @Override
        public Object compute() {
            double[] values = new double[9];
            Lanes.forEach(9, pause(0) == 0 ? lane -> values[lane] = 1 : lane -> values[lane] = 2);
            return values[0];
        }
    }

    @Refused("not-lane-wise")
    public static final class Recursion extends Scenario {
        @Override
        public Object compute() {
            double[] values = new double[9];
            Lanes.forEach(9, lane -> values[lane] = forever(lane));
            return values[0];
        }
    }

    @Refused("not-lane-wise")
    public static final class TooManySteps extends Scenario {
        @Override
        public Object compute() {
            double[] values = new double[9];
            Lanes.forEach(
                    9,
                    lane -> values[lane] =
                            ratios(ratios(ratios(ratios(ratios(ratios(ratios(ratios(ratios(ratios(lane)))))))))));
            return values[0];
        }
    }

    @Refused("static-state")
    public static final class WritesAConstant extends Scenario {
        static final double[] TABLE = new double[9];

        @Override
        public Object compute() {
            double[] table = TABLE;
            Lanes.forEach(9, lane -> table[lane] = lane);
            return table[1];
        }
    }
}
