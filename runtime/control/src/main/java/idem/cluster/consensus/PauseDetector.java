package idem.cluster.consensus;

import java.util.concurrent.TimeUnit;

/** Notices that the process has stood still for as long as a cached hard state lasts. It must be asked far more often than that. */
final class PauseDetector {
    enum Pause {
        NONE,

        /** The machine ran on meanwhile. */
        OF_THE_PROCESS,

        /** Only the wall clock shows it. The machine was suspended, or put back with its memory, or its clock was set. */
        OF_THE_MACHINE
    }

    private final VoterDisk clocks;
    private long askedAtNs;
    private long askedAtWallMs;

    PauseDetector(VoterDisk clocks) {
        this.clocks = clocks;
        askedAtNs = clocks.uptimeNs();
        askedAtWallMs = clocks.wallClockMs();
    }

    Pause sinceLastAsked() {
        long nowNs = clocks.uptimeNs();
        long nowWallMs = clocks.wallClockMs();
        long ranMs = TimeUnit.NANOSECONDS.toMillis(nowNs - askedAtNs);
        long passedMs = nowWallMs - askedAtWallMs;
        askedAtNs = nowNs;
        askedAtWallMs = nowWallMs;
        long leaseMs = CachedHardState.LENGTH.toMillis();
        if (ranMs >= leaseMs && passedMs - ranMs < leaseMs) {
            return Pause.OF_THE_PROCESS;
        }
        return passedMs >= leaseMs ? Pause.OF_THE_MACHINE : Pause.NONE;
    }
}
