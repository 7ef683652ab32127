package idem.engine.skipping;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Matches the objects of a new wiring with its base's by their names, and says which have changed. Ids are the new ones, unless said. */
final class Comparison {
    private static final int[] NOBODY = {};

    final Fingerprints now;
    final Fingerprints base;
    final int[] idOfBase;
    private final List<Profile> profiles;
    private final int[] idInBase;
    private final boolean idsHaveShifted;

    Comparison(Fingerprints now, Fingerprints base, List<Profile> profiles) {
        this.now = now;
        this.base = base;
        this.profiles = profiles;
        idInBase = match(now, base);
        idOfBase = match(base, now);
        idsHaveShifted = IntStream.range(0, size()).anyMatch(id -> !isNew(id) && hasShifted(id));
    }

    int size() {
        return now.size();
    }

    boolean idsHaveShifted() {
        return idsHaveShifted;
    }

    boolean isNew(int id) {
        return idInBase[id] == Skips.GONE;
    }

    /** The object must not be new, here and in the next few. */
    int idInBase(int id) {
        return idInBase[id];
    }

    Profile profileOf(int id) {
        return profiles.get(idInBase[id]);
    }

    /** Lists those that any object replied to in the base, as far as they are left. */
    int[] callersOf(int id) {
        return isNew(id) || profileOf(id).callers().length == 0
                ? NOBODY
                : Arrays.stream(profileOf(id).callers())
                        .map(caller -> idOfBase[caller])
                        .filter(caller -> caller != Skips.GONE)
                        .toArray();
    }

    boolean hasSameSenders(int id) {
        int[] old = base.of(idInBase[id]).senders().clone();
        Arrays.setAll(old, place -> idOfBase[old[place]]);
        return Arrays.equals(now.of(id).senders(), old);
    }

    /** Lists the objects, other than new ones, that hold references to others than they did. */
    BitSet withOtherReceivers() {
        var found = new BitSet();
        for (int id = 0; id < size(); id++) {
            for (int sender : now.of(id).senders()) {
                if (!isNew(sender) && (isNew(id) || placeInBase(sender, id) < 0)) {
                    found.set(sender);
                }
            }
        }
        for (int old = 0; old < idOfBase.length; old++) {
            for (int sender : base.of(old).senders()) {
                int id = idOfBase[sender];
                if (id != Skips.GONE
                        && (idOfBase[old] == Skips.GONE
                                || Arrays.binarySearch(now.of(idOfBase[old]).senders(), id) < 0)) {
                    found.set(id);
                }
            }
        }
        return found;
    }

    /** Says whether words that an object sends mean what the same words did in the base. They may name files and senders. */
    boolean meansTheSame(int id) {
        return !profileOf(id).sawIds()
                && now.kindOf(id).files().equals(base.kindOf(idInBase[id]).files());
    }

    /** Says whether the history of an object that does just what it did in the base has another hash. */
    boolean hasShiftedHistory(int id) {
        Profile profile = profileOf(id);
        return idsHaveShifted
                && (profile.metFutures()
                        || (profile.calledItself() && hasShifted(id))
                        || Arrays.stream(now.of(id).senders()).anyMatch(this::hasShifted));
    }

    /** Says whether the base has a tape of any object, whose requests it can still read. */
    boolean canBeFed(int id) {
        return !isNew(id) && profileOf(id).hasTape() && now.kindOf(id).hasInterfaceOf(base.kindOf(idInBase[id]));
    }

    /** Finds a tape with which to compare what any object is now sent. */
    Optional<Tape> tapeToExamine(int id) {
        if (isNew(id) || !now.kindOf(id).hasInterfaceOf(base.kindOf(idInBase[id]))) {
            return Optional.empty();
        }
        return Stream.of(Tape.DIGESTS, Tape.HISTORY)
                .filter(tape -> profileOf(id).wordsOf(tape) != Tape.DROPPED)
                .findFirst();
    }

    /** Returns the place of one of an object's senders among those that it had in the base, or a negative number. */
    int placeInBase(int sender, int id) {
        return Arrays.binarySearch(base.of(idInBase[id]).senders(), idInBase[sender]);
    }

    /** Says why an object may do otherwise than in the base, even if it is sent the same. */
    Optional<String> changeOf(int id) {
        if (isNew(id)) {
            return Optional.of("it is new");
        }
        Fingerprints.Kind kind = now.kindOf(id);
        Fingerprints.Kind old = base.kindOf(idInBase[id]);
        if (!kind.code().equals(old.code()) || !kind.hasInterfaceOf(old)) {
            return Optional.of("it has other code");
        } else if (!Arrays.equals(now.of(id).state(), base.of(idInBase[id]).state())) {
            return Optional.of("it has another first state");
        } else if (!hasSameSenders(id)) {
            return Optional.of("it has other senders");
        } else if (idsHaveShifted && (kind.readsIds() || profileOf(id).sawIds())) {
            return Optional.of("it looks at ids, and those have shifted");
        }
        return kind.files().equals(old.files())
                ? Optional.empty()
                : kind.files().keySet().stream()
                        .filter(file -> !Objects.equals(
                                kind.files().get(file), old.files().get(file)))
                        .findFirst()
                        .map(file -> "its file " + file + " has other bytes");
    }

    private boolean hasShifted(int id) {
        return idInBase[id] != id;
    }

    private static int[] match(Fingerprints some, Fingerprints others) {
        Map<String, Integer> byName = new HashMap<>();
        others.objects().forEach(object -> byName.put(object.name(), byName.size()));
        return some.objects().stream()
                .mapToInt(object -> byName.getOrDefault(object.name(), Skips.GONE))
                .toArray();
    }
}
