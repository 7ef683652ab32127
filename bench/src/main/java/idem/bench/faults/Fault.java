package idem.bench.faults;

/** What can be done to some nodes. */
public enum Fault {
    /** The machine's page cache outlives a killed process, so here no write is lost, synced or not. */
    KILL("kill"),
    WIPE("kill and wipe"),
    /** The node returns with its disk as it was when {@link Saboteur#copyDisk} was called. */
    OLD_DISK("kill and put an old disk in"),
    PAUSE("pause"),
    CUT("cut off"),
    DEAFEN("lose what is sent to"),
    MUTE("lose what is sent by"),
    RESET("reset the connections of");

    private final String words;

    Fault(String words) {
        this.words = words;
    }

    boolean harmsDisk() {
        return this == WIPE || this == OLD_DISK;
    }

    @Override
    public String toString() {
        return words;
    }
}
