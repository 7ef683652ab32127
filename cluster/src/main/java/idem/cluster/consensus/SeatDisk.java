package idem.cluster.consensus;

import idem.cluster.protocol.Seat;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;

/** The files of a node's seats, and the way to start a server on them. All but {@link #io} may block. */
public interface SeatDisk extends AutoCloseable {
    /** Returns where whatever blocks, here or in a {@link Replica}, is to be called. Tasks may run side by side. */
    Executor io();

    /** Lists the seats that were there when the node started. */
    List<String> found();

    /** Says whether a seat has never been opened. */
    boolean isBlank(String id);

    /** Says whether a seat has dropped the start of its log. */
    boolean isTrimmed(String id);

    /** Makes a seat, and starts its server as {@link #open} does. */
    Replica create(Seat seat, List<Seat> first, Fence fence, Runnable onChange) throws IOException;

    /**
     * Starts a seat's server.
     *
     * @param first the group's first configuration, if the seat is in it and has all of its log; otherwise empty
     * @param onChange called, on any thread, when the ledger changes or the seat comes to lead
     */
    Replica open(Seat seat, List<Seat> first, Fence fence, Runnable onChange) throws IOException;

    /** Is called regularly while the node has a seat, to keep room for its log. */
    void keepRoom();

    void delete(String id);

    /** Hears that the node has no seat left. */
    void giveUpRoom();

    /** No file is changed afterwards, except by a server that is still open. */
    @Override
    void close();
}
