package idem.corpus;

/** Programs that run out of stack or heap, and try to carry on. */
final class Overflows {
    private Overflows() {}

    static int dive(int depth) {
        return dive(depth + 1) + 1;
    }

    @Ends("the run fails")
    public static final class CaughtByTheProgram extends Scenario {
        @Override
        public Object compute() {
            try {
                return dive(0);
            } catch (Throwable _) {
                return "survived";
            }
        }
    }

    @Ends("result-5 = 5000")
    public static final class WellWithinTheStack extends Ensemble {
        private int descend(int levels, int member) {
            return levels == 0 ? pause(0) : descend(levels - 1, member) + member;
        }

        @Override
        public Object compute(int member) {
            return descend(1_000, member);
        }
    }
}
