package idem.engine.serving;

import idem.engine.snapshot.Section;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Objects that joined their shard at about the same time, and that checkpoints write together. Only its own turn can change an
 * object. So while no member has one, checkpoints repeat what an earlier one wrote of the group, and visit none of them.
 */
final class ObjectGroup {
    private static final int MOST_MEMBERS = 256;

    final List<ActiveObject> members = new ArrayList<>();

    /** Whether a member may have changed since the last image. */
    boolean changed = true;

    /** Null unless the group is just as that describes it. A group gets one only once it has been idle from one image to the next. */
    @Nullable
    Written written;

    /** What an image holds of a group, and the references and futures that it found there. */
    record Written(Section section, List<Object> externals) {}

    boolean hasRoomFor(int objects) {
        return members.size() + objects <= MOST_MEMBERS;
    }

    void add(ActiveObject object) {
        members.add(object);
        object.group = this;
        touch();
    }

    void touch() {
        if (!changed) {
            changed = true;
            written = null;
        }
    }

    /** Drops retired children from the groups, and joins the neighbours that this leaves small. */
    static void compact(List<ObjectGroup> groups) {
        ObjectGroup previous = null;
        for (ObjectGroup group : groups) {
            boolean shrank = group.changed && group.members.removeIf(object -> object.retired);
            if (shrank && previous != null && previous.hasRoomFor(group.members.size())) {
                group.members.forEach(previous::add);
                group.members.clear();
            }
            previous = group.members.isEmpty() ? previous : group;
        }
        groups.removeIf(group -> group.members.isEmpty());
    }
}
