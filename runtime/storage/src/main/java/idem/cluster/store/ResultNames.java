package idem.cluster.store;

import idem.cluster.transport.RunSerial;
import idem.engine.ports.BlobRef;
import idem.engine.run.SavedResult;
import java.io.IOException;
import java.util.List;

/** A disk's own record of which blobs are results. It is thread-safe. */
public interface ResultNames {
    /** Notes, durably, a result that is being written. */
    void label(ResultLabel label, BlobRef blob) throws IOException;

    /** Notes, durably, that the control group has recorded some results. */
    void confirm(long run, String runIdentity, RunSerial serial, List<SavedResult> results) throws IOException;

    /** Says whether a blob is part of any run that this disk has heard of, even one that the leader has forgotten. */
    boolean names(String sha256);

    /** Says whether a blob is part of the program, initial state or input of a run that this disk has known as running when its node began. */
    boolean startsRun(String sha256);

    /** Says whether this disk is known to hold nothing of a run that the cluster has forgotten. It may block. */
    boolean isReconciled();
}
