package idem.audit.record;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The record as it is being made, in memory for the checker and in a file for people. It is thread-safe. */
public final class Logbook implements AutoCloseable {
    private final long startNs = System.nanoTime();
    private final List<Observation> observations = new ArrayList<>();
    private final PrintWriter file;

    public Logbook(Path path) throws IOException {
        file = new PrintWriter(Files.newBufferedWriter(path), true);
    }

    public long nowMs() {
        return (System.nanoTime() - startNs) / 1_000_000;
    }

    public synchronized void add(Observation observation) {
        observations.add(observation);
        file.println(observation);
    }

    public void breach(Promise promise, String what) {
        add(new Observation.Breach(nowMs(), promise, what));
    }

    public synchronized <T extends Observation> List<T> all(Class<T> kind) {
        return Checker.only(kind, observations);
    }

    @Override
    public void close() {
        file.close();
    }
}
