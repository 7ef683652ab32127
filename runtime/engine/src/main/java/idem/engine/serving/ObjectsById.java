package idem.engine.serving;

import idem.engine.channels.HashedSlots;
import idem.verifier.program.ObjectIds;
import org.jspecify.annotations.Nullable;

/** A shard's objects by their ids. */
final class ObjectsById extends HashedSlots<ActiveObject> {
    @Nullable
    ActiveObject get(long id) {
        return at(slotOf(id));
    }

    void add(ActiveObject object) {
        add(object, hashOf(object.id));
    }

    /** Says whether there was one. */
    boolean remove(long id) {
        return clear(slotOf(id));
    }

    private int slotOf(long id) {
        int hash = hashOf(id);
        int slot = nextWith(hash, firstSlotOf(hash));
        for (ActiveObject held; (held = at(slot)) != null && held.id != id; ) {
            slot = nextWith(hash, after(slot));
        }
        return slot;
    }

    private static int hashOf(long id) {
        return (int) ObjectIds.mix(id);
    }
}
