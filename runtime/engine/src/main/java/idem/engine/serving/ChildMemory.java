package idem.engine.serving;

import idem.engine.snapshot.Scale;
import org.jspecify.annotations.Nullable;

/**
 * What a shard's children have come to hold since the last commit. Nobody knows which of them have been let go until a
 * checkpoint of their parents' is committed, so all of it counts as memory that a commit may free.
 */
final class ChildMemory {
    /** The engine's own records of a child, and a small state. */
    private static final int CHILD_BYTES = 1500;

    private static final int SMALL_STATE_BYTES = 1000;

    /** A child's state is copied into one image before it can go. */
    private static final int COPIES = 2;

    /** A heavier child calls for a commit by itself, so there is no need to know more. */
    private static final int MOST_BYTES_PER_QUEUE_BYTE = 16;

    private static final long LEAST_MOST_BYTES = 4 << 20;

    /** Each turn pays for following so many references. */
    private static final int REFERENCES_PER_TURN = 16;

    /** A child that has had many turns is weighed again only after this part of as many more. */
    private static final int TURNS_DIVISOR = 16;

    private final Scale scale;
    private final long mostBytes;
    private long newChildren;
    private long grownBytes;

    /** The part of those that the last checkpoint has seen. */
    private long checkpointedBytes;

    ChildMemory(Scale scale, long queueBytes) {
        this.scale = scale;
        mostBytes = Math.max(LEAST_MOST_BYTES, MOST_BYTES_PER_QUEUE_BYTE * queueBytes);
    }

    void conceived() {
        newChildren++;
    }

    /** Hears that a child's turn has ended between two requests, so that it may never have another. */
    void rested(ActiveObject object) {
        ActiveObject.Child child = object.asChild();
        if (++child.rests < child.weighedAgainAt || child.weighedBytes >= mostBytes) {
            return;
        }
        long references = 0;
        if (!scale.isWithin(object.state, SMALL_STATE_BYTES) || !scale.isWithin(object.statics, SMALL_STATE_BYTES)) {
            Scale.Weight weight = scale.weigh(new @Nullable Object[] {object.state, object.statics}, mostBytes);
            if (weight.bytes() > Math.max(child.weighedBytes, SMALL_STATE_BYTES)) {
                grownBytes += weight.bytes() - child.weighedBytes;
                child.weighedBytes = weight.bytes();
            }
            references = weight.references();
        }
        child.weighedAgainAt =
                child.rests + Math.clamp(references / REFERENCES_PER_TURN, child.rests / TURNS_DIVISOR, child.rests);
    }

    long backlogBytes() {
        return newChildren * CHILD_BYTES + COPIES * grownBytes;
    }

    void checkpoint() {
        checkpointedBytes = grownBytes;
    }

    void commit() {
        newChildren = 0;
        grownBytes -= checkpointedBytes;
        checkpointedBytes = 0;
    }
}
