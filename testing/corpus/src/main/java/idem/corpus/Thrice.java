package idem.corpus;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;

/** Each object takes a step three times in the check's {@link BlindSpot}, waits after each, and lists what they gave. */
abstract class Thrice extends Ensemble {
    /** A lambda, since the check takes every method of a program's own class to be running. */
    abstract Callable<Object> step();

    @Override
    public final Object compute(int member) {
        List<Object> results = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
            results.add(BlindSpot.call(step()));
            pause(i);
        }
        return results;
    }
}
