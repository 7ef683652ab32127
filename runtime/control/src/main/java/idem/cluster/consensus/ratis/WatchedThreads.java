package idem.cluster.consensus.ratis;

/** A group of threads that remembers whether one of them has died of something that it did not catch. */
final class WatchedThreads extends ThreadGroup {
    private volatile boolean lostOne;

    WatchedThreads() {
        super("ratis");
    }

    boolean lostOne() {
        return lostOne;
    }

    @Override
    public void uncaughtException(Thread thread, Throwable thrown) {
        lostOne = true;
        super.uncaughtException(thread, thrown);
    }
}
