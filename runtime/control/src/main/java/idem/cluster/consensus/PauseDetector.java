package idem.cluster.consensus;

/** Notices that the process has stood still for as long as a lease lasts. It must be asked far more often than that. */
final class PauseDetector {
    private final VoterDisk clocks;
    private long askedAtNs;
    private long askedAtWallMs;

    PauseDetector(VoterDisk clocks) {
        this.clocks = clocks;
        askedAtNs = clocks.uptimeNs();
        askedAtWallMs = clocks.wallClockMs();
    }

    /** Only the wall clock shows that a whole machine was suspended, so a step of that passes for a pause too. */
    boolean hasJustWoken() {
        long nowNs = clocks.uptimeNs();
        long nowWallMs = clocks.wallClockMs();
        boolean paused = nowNs - askedAtNs >= CachedHardState.LENGTH.toNanos()
                || nowWallMs - askedAtWallMs >= CachedHardState.LENGTH.toMillis();
        askedAtNs = nowNs;
        askedAtWallMs = nowWallMs;
        return paused;
    }
}
