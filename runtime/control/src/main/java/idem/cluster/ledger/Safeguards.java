package idem.cluster.ledger;

import idem.verifier.stored.Tag;
import java.util.Comparator;
import java.util.function.BinaryOperator;

/**
 * The settings that protect a cluster's runs. The cluster keeps them, so that no client's outdated folder can switch one off. See
 * journal/bugs/retention-deletes-an-unarchived-run.md.
 *
 * @param archive its place, or empty if there is none
 * @param confirm "true" if submissions are confirmed by default
 * @param signsHolds whether a leader has signed the holds and cancels for a witness, so that a recovery need believe no unsigned ones
 */
public record Safeguards(
        @Tag(1) Setting archive,
        @Tag(2) Setting confirm,
        @Tag(3) boolean signsHolds) {
    public static final Safeguards NONE = new Safeguards(Setting.UNSET, Setting.UNSET);

    public Safeguards(Setting archive, Setting confirm) {
        this(archive, confirm, false);
    }

    /**
     * One choice.
     *
     * @param id drawn by the client that made it. An archive is labelled with it.
     * @param rank orders the choices, even of two histories
     */
    public record Setting(
            @Tag(1) String value, @Tag(2) long id, @Tag(3) long rank) {
        public static final Setting UNSET = new Setting("", 0, 0);

        private static final long RANK_OF_A_FOLDER = 1;
        private static final long RANK_OF_A_DISPUTE = 2;
        private static final BinaryOperator<Setting> LATER =
                BinaryOperator.maxBy(Comparator.comparingLong(Setting::rank).thenComparingLong(Setting::id));

        /** Makes one that yields to any choice that an operator has made on purpose. */
        public static Setting of(String value, long id) {
            return new Setting(value, id, RANK_OF_A_FOLDER);
        }

        public boolean isSet() {
            return rank > 0;
        }

        /** Says whether an operator has chosen it on purpose, and not just by a line in a folder. */
        public boolean isDeliberate() {
            return rank > RANK_OF_A_DISPUTE;
        }

        /** Says whether it came from one folder, and another has said otherwise. */
        public boolean isDisputed() {
            return rank == RANK_OF_A_DISPUTE;
        }

        private Setting changedBy(Setting asked, boolean replaces, long nowMs) {
            if (!asked.isSet() || asked.id == id || (isSet() && !replaces)) {
                return this;
            }
            return replaces
                    ? new Setting(asked.value, asked.id, Math.max(rank + RANK_OF_A_DISPUTE + 1, nowMs))
                    : of(asked.value, asked.id);
        }
    }

    public boolean hasArchive() {
        return !archive.value.isEmpty();
    }

    public boolean confirms() {
        return Boolean.parseBoolean(confirm.value);
    }

    /** Takes what is set in {@code asked}. Unless that {@code replaces}, it only fills in what has never been set. */
    Safeguards changedBy(Safeguards asked, boolean replaces, long nowMs) {
        return new Safeguards(
                archive.changedBy(asked.archive, replaces, nowMs),
                confirm.changedBy(asked.confirm, replaces, nowMs),
                signsHolds);
    }

    Safeguards withArchiveDisputed() {
        return merge(new Safeguards(new Setting(archive.value, archive.id, Setting.RANK_OF_A_DISPUTE), confirm));
    }

    Safeguards merge(Safeguards other) {
        return new Safeguards(
                Setting.LATER.apply(archive, other.archive),
                Setting.LATER.apply(confirm, other.confirm),
                signsHolds || other.signsHolds);
    }
}
