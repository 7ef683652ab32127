package idem.cluster.disks;

/**
 * One of the calls that a node makes to its disk: the {@code nth} of its kind, on that kind of file, in a stage. Threads
 * race, so this names the same call from one trial to the next better than a single count would.
 */
record Step(int founders, Stage stage, Call.Kind kind, String file, int nth) {
    @Override
    public String toString() {
        return "of " + founders + " " + stage + " " + kind + " " + file + " " + nth;
    }
}
