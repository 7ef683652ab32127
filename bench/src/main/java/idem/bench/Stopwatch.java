package idem.bench;

import idem.bench.trial.Meter;

/** Measures what this process spends from now on. */
final class Stopwatch {
    private final ProcessHandle self = ProcessHandle.current();
    private final long startCpuNs = Meter.cpuNs(self);
    private final long startNs = System.nanoTime();

    void printFigures() {
        Printout.figures(
                (System.nanoTime() - startNs) / 1e9,
                (Meter.cpuNs(self) - startCpuNs) / 1e9,
                Meter.residentPeakMiB(self));
    }
}
