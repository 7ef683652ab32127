package idem.corpus;

import java.io.PrintStream;
import java.lang.System.Logger.Level;

/** A message's arguments are evaluated as in plain Java, whoever keeps it. */
public final class Logging {
    private Logging() {}

    public static final class PrintsWhatCountsItsDescriptions extends Scenario {
        private static final System.Logger LOG = System.getLogger("corpus");

        @Override
        public Object compute() {
            int[] described = {0};
            Object counted = new Object() {
                @Override
                public String toString() {
                    return "described " + ++described[0];
                }
            };
            PrintStream kept = System.err;
            kept.printf("%s after %d%n", counted, pause(1));
            kept.println(counted);
            LOG.log(Level.ERROR, counted);
            return described[0] + " " + (kept == System.err) + " " + LOG.getName();
        }
    }
}
