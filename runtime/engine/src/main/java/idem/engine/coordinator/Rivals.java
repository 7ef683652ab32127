package idem.engine.coordinator;

/** The other runs of a cluster, as the coordinator of one attempt sees them. It calls this under its own lock, so nothing here blocks. */
public interface Rivals {
    Rivals NONE = new Rivals() {
        @Override
        public Company company() {
            return Company.NONE;
        }

        @Override
        public void makeRoom() {
            throw new IllegalStateException("no other run could make room");
        }
    };

    /** Whether other runs have been on the nodes during the attempt. */
    enum Company {
        NONE,
        GONE,
        PRESENT
    }

    Company company();

    /** Has the attempt ended for lack of memory, so that the run is tried again in less company. Asking twice does no harm. */
    void makeRoom();
}
