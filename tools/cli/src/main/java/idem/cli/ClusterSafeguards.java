package idem.cli;

import idem.cli.archive.ArchiveWitness;
import idem.cli.archive.ObjectStore;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.ClusterException;
import idem.cluster.client.Witness;
import idem.cluster.ledger.Safeguards;
import idem.cluster.ledger.Safeguards.Setting;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.Role;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds a command to the cluster's {@link Safeguards}, whatever its own folder lacks. A line of that folder tells the cluster of one that
 * was never set. After that, a line can only say where the archive is on this machine.
 */
final class ClusterSafeguards implements Witness {
    /** The archive that a command uses while the cluster has a certain setting. */
    record Choice(Setting setting, Optional<ObjectStore> store) {}

    private final ClusterConfig config;
    private final Path folder;
    private final Optional<String> named;
    private final PrintWriter err;
    private volatile @Nullable Choice choice;
    private @Nullable ClusterClient untold;

    ClusterSafeguards(ClusterConfig config, Path folder, PrintWriter err) throws IOException {
        this.config = config;
        this.folder = folder;
        this.err = err;
        this.named = ClusterConfig.archiveOf(folder);
        if (named.isPresent()
                && !ObjectStore.isS3(named.get())
                && !Path.of(named.get()).isAbsolute()) {
            throw CommandException.badUsage(
                    line() + " would mean another archive in each working folder; write an absolute path there");
        }
    }

    /** Has the client's first status followed by telling the cluster what only the folder knows. */
    synchronized void tellThrough(ClusterClient client) {
        untold = client;
    }

    @Override
    public ClusterStatus vouchFor(Supplier<ClusterStatus> ask) throws IOException {
        while (true) {
            Optional<Choice> used = Optional.ofNullable(choice);
            Optional<ArchiveWitness> witness = used.flatMap(this::witnessOf);
            ClusterStatus status = witness.isPresent() ? vouchedBy(witness.get(), ask) : ask.get();
            Choice due = choiceFor(status);
            boolean isVouchedFor = due.store().isEmpty() || used.equals(Optional.of(due));
            if (isVouchedFor && !tell(status)) {
                return status;
            }
        }
    }

    @Override
    public boolean isIdle() {
        Choice now = choice;
        return now != null && now.store().isEmpty();
    }

    /** Returns the choice for the last status that a client has had, and asks for one if it has had none. */
    Choice choiceOf(ClusterClient client) throws IOException {
        Choice now = settledChoice();
        return now != null ? now : choiceFor(client.status());
    }

    Choice choiceFor(ClusterStatus status) throws IOException {
        Setting setting = status.safeguards().archive();
        Choice now = choice;
        if (now == null || !now.setting().equals(setting)) {
            now = new Choice(setting, placeUnder(setting).map(ClusterSafeguards::open));
            choice = now;
        }
        return now;
    }

    Optional<ArchiveWitness> witnessOf(Choice chosen) {
        return chosen.store().map(store -> new ArchiveWitness(store, config, chosen.setting()));
    }

    /** Makes the folder's archive the cluster's in place of another, unless the cluster has used it before, as it has an outdated folder's. */
    void replaceArchiveIfNew(ClusterClient client) throws IOException {
        Setting present = client.status().safeguards().archive();
        Optional<String> other = named.filter(place -> present.isSet() && !place.equals(present.value()));
        if (other.isPresent() && new ArchiveWitness(open(other.get()), config, present).isUnused()) {
            client.safeguard(new Safeguards(label(other.get(), config), Setting.UNSET), true);
            Errors.warn(err, "the cluster's archive is now " + other.get() + "; fill it with `idem archive`");
        }
    }

    /** Labels a place, and returns the setting that makes it the cluster's archive. */
    static Setting label(String place, ClusterConfig config) throws IOException {
        Setting setting = draw(place);
        new ArchiveWitness(open(place), config, setting).label();
        return setting;
    }

    static Setting draw(String value) {
        return Setting.of(value, new SecureRandom().nextLong() | 1);
    }

    private synchronized @Nullable Choice settledChoice() {
        return untold == null ? choice : null;
    }

    private ClusterStatus vouchedBy(ArchiveWitness witness, Supplier<ClusterStatus> ask) throws IOException {
        try {
            return witness.vouchFor(ask);
        } catch (IOException e) {
            // By the next try, an operator may have replaced the archive.
            choice = null;
            throw e;
        }
    }

    private Optional<String> placeUnder(Setting setting) throws IOException {
        Optional<String> own = Optional.of(setting.value()).filter(place -> !place.isEmpty());
        if (own.isPresent() && ClusterConfig.declinesArchive(folder)) {
            Errors.warn(
                    err,
                    line()
                            + " keeps this command from using the cluster's archive, and from checking the answers against it");
            return Optional.empty();
        }
        if (setting.isSet() && named.isPresent() && !named.equals(own)) {
            requireSameArchive(named.get(), setting);
        }
        return named.or(() -> own);
    }

    private void requireSameArchive(String place, Setting setting) {
        String trouble = "";
        try {
            if (!setting.value().isEmpty() && new ArchiveWitness(open(place), config, setting).isLabelled()) {
                return;
            }
        } catch (IOException e) {
            trouble = " (" + Errors.describe(e) + ")";
        }
        throw CommandException.badUsage(
                "the cluster's archive is " + (setting.value().isEmpty() ? "off" : setting.value())
                        + ", but " + line() + " names another" + trouble
                        + "; take that line out, or change the cluster's with `idem cluster set --archive`");
    }

    /**
     * Says whether it has changed anything. Other threads wait meanwhile, so that no submission comes first. A cluster that can't note
     * it, as on full disks, still answers.
     */
    private synchronized boolean tell(ClusterStatus status) throws IOException {
        ClusterClient client = untold;
        Optional<Runnable> request = client == null ? Optional.empty() : newsFor(status, client);
        untold = null;
        try {
            request.ifPresent(Runnable::run);
        } catch (ClusterException e) {
            if (Thread.currentThread().isInterrupted()) {
                untold = client;
                throw e;
            }
            Errors.warn(err, "the cluster was not told of the settings in " + folder + ": " + e.getMessage());
        }
        return request.isPresent();
    }

    /** A submitter may not choose where other clients write, but it may keep the retention rule waiting. */
    private Optional<Runnable> newsFor(ClusterStatus status, ClusterClient client) throws IOException {
        Safeguards known = status.safeguards();
        Optional<String> place = named.filter(_ -> !known.archive().isSet());
        boolean confirm = !known.confirm().isSet() && Setup.attempt(() -> ClusterConfig.confirmsByDefault(folder));
        if ((place.isPresent() || confirm) && may(Role.OPERATOR)) {
            var news = new Safeguards(
                    place.isPresent() ? label(place.get(), config) : Setting.UNSET,
                    confirm ? draw("true") : Setting.UNSET);
            return Optional.of(() -> client.safeguard(news, false));
        }
        return place.isPresent() && !status.retentionAwaitsArchive() && may(Role.SUBMITTER)
                ? Optional.of(client::awaitArchive)
                : Optional.empty();
    }

    private boolean may(Role role) throws IOException {
        return config.principal().role().includes(role);
    }

    private String line() {
        return "the line archive=" + named.orElse("") + " in " + folder.resolve("cluster.properties");
    }

    private static ObjectStore open(String place) {
        return Setup.attempt(() -> ObjectStore.at(place));
    }
}
