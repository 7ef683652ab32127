package idem.cli.cluster;

import idem.cli.archive.ArchiveWitness;
import idem.cli.command.CommandException;
import idem.cli.command.Errors;
import idem.cli.connection.ClusterOption;
import idem.cli.connection.ClusterSafeguards;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.ClusterException;
import idem.cluster.ledger.HoldsAndCancels;
import idem.cluster.ledger.Safeguards;
import idem.cluster.ledger.Safeguards.Setting;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.WitnessRecord;
import idem.cluster.recovery.RecoveryWitness;
import idem.cluster.transport.Signed;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** The cluster's archive as a recovery's witness. One that can't be used gets a warning, and fences nothing. */
final class ArchiveInRecovery implements RecoveryWitness {
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    private interface Step {
        void take(ArchiveWitness witness) throws IOException;
    }

    private final ClusterSafeguards safeguards;
    private final Setting found;
    private final boolean expectsSigned;
    private final PrintWriter err;
    private boolean holdsAreRead;

    /** @param found the latest that any surviving disk has */
    ArchiveInRecovery(ClusterSafeguards safeguards, Safeguards found, PrintWriter err) {
        this.safeguards = safeguards;
        this.found = found.archive();
        this.expectsSigned = found.signsHolds();
        this.err = err;
    }

    @Override
    public boolean hasSeenMoreThan(Supplier<Optional<ClusterStatus>> group) {
        List<Boolean> answers = new ArrayList<>();
        var _ = withEach(
                found,
                witness -> answers.add(witness.hasSeenMoreThan(group)),
                "the control group was not checked against the archive");
        return answers.contains(true);
    }

    @Override
    public boolean canFence() {
        List<Boolean> answers = new ArrayList<>();
        return withEach(
                        found,
                        witness -> answers.add(witness.canFence()),
                        "the archive can't fence the old control group")
                && answers.contains(true);
    }

    @Override
    public boolean fence() {
        return withEach(found, ArchiveWitness::fence, "the archive has not fenced the old control group") && canFence();
    }

    @Override
    public HoldsAndCancels holdsAndCancels() {
        List<HoldsAndCancels> parts = new ArrayList<>();
        holdsAreRead = withEach(
                found,
                witness -> parts.add(witness.holdsAndCancels(
                        expectsSigned,
                        doubt -> Errors.warn(
                                err, "the archive's " + doubt + ", so repeat any hold or cancel that is missing"))),
                "the archive's holds and cancels were not read, and it does not know of this recovery, so recover again once it can be reached");
        if (holdsAreRead) {
            var _ = withEach(
                    found, witness -> warnIfReplaced(witness, parts.size() > 1), "the archive was not read to its end");
        }
        return parts.stream().reduce(HoldsAndCancels.NONE, HoldsAndCancels::plus);
    }

    /** It does nothing if that history may lack holds or cancels which the archive has. */
    @Override
    public void acknowledge(ClusterStatus status) {
        if (holdsAreRead) {
            var _ = withEach(
                    status.safeguards().archive(),
                    witness -> witness.recovered(status),
                    "the archive does not know of this recovery, so recover again once it can be reached");
        }
    }

    /** Must come last, since the restored nodes' own certificates may be among them. */
    void repeatRevocations(ClusterOption cluster) throws InterruptedException {
        String otherwise = "the archive's revocations were not repeated, so run `idem status`";
        List<Signed> records = new ArrayList<>();
        if (holdsAreRead
                && withEach(found, witness -> records.addAll(witness.signedRecords()), otherwise)
                && !WitnessRecord.sumOf(records).revoked().isEmpty()) {
            try (ClusterClient client = cluster.connectWithoutWitness(PATIENCE)) {
                var _ = client.access().signHolds(new Request.SignHolds(records, HoldsAndCancels.NONE));
            } catch (IOException | CommandException | ClusterException e) {
                Errors.warn(err, otherwise + ": " + Errors.describe(e));
            }
        }
    }

    private void warnIfReplaced(ArchiveWitness witness, boolean folderNamesAnother) throws IOException {
        if (witness.isReplaced()) {
            Errors.warn(
                    err,
                    "the cluster is back on the archive " + found.value()
                            + ", which was replaced after the time of these disks; "
                            + (folderNamesAnother
                                    ? ""
                                    : "for the later holds and cancels, name the later archive in the line archive= of cluster.properties, and recover again; then ")
                            + "choose again with `idem cluster set --archive`");
        }
    }

    private boolean withEach(Setting setting, Step step, String otherwise) {
        try {
            for (ArchiveWitness witness : safeguards.witnessesOfARecovery(setting)) {
                step.take(witness);
            }
            return true;
        } catch (IOException | CommandException e) {
            Errors.warn(err, otherwise + ": " + Errors.describe(e));
            return false;
        }
    }
}
