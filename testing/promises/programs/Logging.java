package probe;

import idem.api.*;

/** Three objects log the number of each request that they serve. With `odd`, the second is sent another value in that request. */
public final class Logging implements Program {
    interface Job {
        void run();
    }

    interface Logger {
        void log(int number, long value);
    }

    @Override
    public void wire(Wiring w) {
        int lines = Kit.setting(w, "lines");
        int work = Kit.setting(w, "work");
        boolean isQuiet = Kit.setting(w, "quiet") == 1;
        for (int i = 0; i < 3; i++) {
            String name = "logger" + i;
            int odd = i == 1 ? Kit.setting(w, "odd") : 0;
            Publisher results = w.publisher(name + "-*");
            long[] digest = {0};
            Logger logger = w.create(name, Logger.class, (number, value) -> {
                digest[0] = Kit.spin(digest[0] + value, work);
                if (!isQuiet) {
                    System.out.println(number);
                }
                if (number % (lines / 20) == 0) {
                    results.publish(name + "-" + number, digest[0] + "\n");
                }
            });
            Job source = w.create("source" + i, Job.class, () -> {
                for (int number = 1; number <= lines; number++) {
                    logger.log(number, number == odd ? 0 : 1);
                }
            });
            source.run();
        }
    }
}
