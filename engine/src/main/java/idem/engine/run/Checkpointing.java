package idem.engine.run;

import java.util.Locale;

/** When shards take checkpoints. Every node of a cluster must be given the same {@code -Didem.checkpointing}. */
public enum Checkpointing {
    /** All at the coordinator's call, to be committed together. */
    EPOCHS,
    /**
     * Each on its own schedule, to be committed alone. Epochs remain as rounds that cost no checkpoint of their own: one
     * closes once every shard has committed a checkpoint since the call, which collects futures and finds the end.
     */
    INDEPENDENT,
    /** As {@link #INDEPENDENT}, and also early, whenever that frees more in senders' logs than it writes. */
    EAGER,

    /** As {@link #INDEPENDENT}, but large logs are written only after a bounded wait for durable acks to shrink them. */
    PATIENT;

    public static final Checkpointing CHOSEN =
            valueOf(System.getProperty("idem.checkpointing", "epochs").toUpperCase(Locale.ROOT));

    /** Disks delete by epoch, so independent images are filed this far ahead: logs can then go long before them. */
    public static final int IMAGE_LEAD_EPOCHS = isIndependent() ? 20 : 0;

    public static boolean isIndependent() {
        return CHOSEN != EPOCHS;
    }
}
