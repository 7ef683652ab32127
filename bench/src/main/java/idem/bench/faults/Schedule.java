package idem.bench.faults;

import java.io.IOException;

/** Decides which faults strike a run, and when. */
@FunctionalInterface
public interface Schedule {
    Schedule NONE = _ -> {};

    /** Is called once the run is accepted, and returns when it has nothing more to do or the run is over. */
    void play(Saboteur saboteur) throws IOException, InterruptedException;
}
