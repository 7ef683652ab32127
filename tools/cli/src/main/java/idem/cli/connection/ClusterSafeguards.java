package idem.cli.connection;

import idem.cli.archive.ArchiveWitness;
import idem.cli.archive.ObjectStore;
import idem.cli.command.CommandException;
import idem.cli.command.Errors;
import idem.cli.command.Setup;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.ClusterException;
import idem.cluster.client.Witness;
import idem.cluster.ledger.Safeguards;
import idem.cluster.ledger.Safeguards.Setting;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Request;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.Role;
import idem.cluster.transport.Signed;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds a command to the cluster's {@link Safeguards}, whatever its own folder lacks. A line of that folder tells the cluster of one that
 * was never set. Once an operator has chosen the archive on purpose, a line can only say where it is on this machine.
 */
public final class ClusterSafeguards implements Witness {
    /** The archive that a command uses while the cluster has a certain setting. It is {@code another} if the folder disagrees with that. */
    public record Choice(
            Setting setting, Optional<ObjectStore> store, boolean another, List<ArchiveWitness> witnesses) {}

    private final ClusterConfig config;
    private final Path folder;
    private final Optional<String> named;
    private final PrintWriter err;
    private volatile @Nullable Choice choice;
    private volatile @Nullable ClusterClient client;
    private volatile boolean hasHadStore;
    private volatile boolean isBrake;
    private volatile boolean isRefused;
    private final AtomicBoolean hasFailed = new AtomicBoolean();
    private boolean hasTold;

    public ClusterSafeguards(ClusterConfig config, Path folder, PrintWriter err) throws IOException {
        this.config = config;
        this.folder = folder;
        this.err = err;
        this.named = ClusterConfig.archiveOf(folder);
    }

    /** Has the client's first status followed by telling the cluster what only the folder knows. */
    void tellThrough(ClusterClient connected) {
        client = connected;
    }

    /** Lets a command that only stops deletions go on though the archive can't be used. */
    public void allowBrake() {
        isBrake = true;
    }

    @Override
    public ClusterStatus vouchFor(Supplier<ClusterStatus> ask, Function<Request.SignHolds, Signed> leader)
            throws IOException {
        try {
            return vouched(ask, leader);
        } catch (IOException | CommandException e) {
            // By the next try, an operator may have replaced the archive.
            choice = null;
            if (!Thread.currentThread().isInterrupted() && (e instanceof IOException || isRefused)) {
                takeReportsBack(e);
                if (isBrake) {
                    return ask.get();
                }
            }
            throw e;
        }
    }

    /**
     * Fails if the cluster's witness or the folder's shows that the cluster has gone back, since either may be the later one. One that
     * can't be used says nothing, so that it can be replaced.
     *
     * @return the cluster's witness, if it has one that can be used
     */
    public Optional<ArchiveWitness> refuseIfGoneBack(ClusterClient unvouched) {
        Setting setting = unvouched.status().safeguards().archive();
        Optional<String> another = named.filter(place -> !isRelative(place) && !place.equals(setting.value()));
        another.ifPresent(place -> consult(place, Setting.UNSET, unvouched));
        Optional<ArchiveWitness> mounted = another.flatMap(place -> labelled(place, setting));
        if (setting.value().isEmpty() || mounted.isPresent()) {
            return mounted;
        }
        consult(setting.value(), setting, unvouched);
        return labelled(setting.value(), setting);
    }

    private void consult(String place, Setting setting, ClusterClient unvouched) {
        try {
            var _ = new ArchiveWitness(ObjectStore.at(place), config, setting)
                    .vouchFor(unvouched::status, unvouched.access()::signHolds);
        } catch (IOException | CommandException unusable) {
            Errors.warn(
                    err, "the cluster was not checked against the archive " + place + ": " + Errors.describe(unusable));
        }
    }

    private static boolean isRelative(String place) {
        return !ObjectStore.isS3(place) && !Path.of(place).isAbsolute();
    }

    private ClusterStatus vouched(Supplier<ClusterStatus> ask, Function<Request.SignHolds, Signed> leader)
            throws IOException {
        while (true) {
            Optional<Choice> used = Optional.ofNullable(choice);
            ClusterStatus status = null;
            for (ArchiveWitness witness : used.map(Choice::witnesses).orElse(List.of())) {
                status = witness.vouchFor(ask, leader);
            }
            status = Objects.requireNonNullElseGet(status, ask);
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

    @Override
    public boolean needsAllRuns() {
        return hasHadStore;
    }

    /** Returns the choice for the last status that a client has had, and asks for one if it has had none. */
    public Choice choiceOf(ClusterClient client) throws IOException {
        Choice now = settledChoice();
        return now != null ? now : choiceFor(client.outline());
    }

    public Choice choiceFor(ClusterStatus status) throws IOException {
        return choiceFor(status.safeguards().archive());
    }

    public Choice choiceFor(Setting setting) throws IOException {
        Choice now = choice;
        if (now == null || !now.setting().equals(setting)) {
            now = choose(setting);
            if (now.store().isPresent()) {
                hasHadStore = true;
            }
            choice = now;
        }
        return now;
    }

    /** The disks may be from before the archive was replaced, so a recovery also takes the one that the folder names, which other commands would refuse. */
    public List<ArchiveWitness> witnessesOfARecovery(Setting found) throws IOException {
        Optional<String> another = otherThan(found).filter(_ -> found.isDeliberate());
        return another.isPresent() && new ArchiveWitness(ObjectStore.at(another.get()), config, found).wasEverLabelled()
                ? bothWitnesses(ObjectStore.at(another.get()), found)
                : choiceFor(found).witnesses();
    }

    /** Labels a place, and returns the setting that makes it the cluster's archive. */
    public static Setting label(String place, ClusterConfig config) throws IOException {
        Setting setting = draw(place);
        new ArchiveWitness(ObjectStore.at(place), config, setting).label();
        return setting;
    }

    public static Setting draw(String value) {
        return Setting.of(value, new SecureRandom().nextLong() | 1);
    }

    private synchronized @Nullable Choice settledChoice() {
        return hasTold ? choice : null;
    }

    private Choice choose(Setting setting) throws IOException {
        if (named.filter(ClusterSafeguards::isRelative).isPresent()) {
            throw refusal(line() + " would mean another archive in each working folder; write an absolute path there");
        }
        Optional<String> own = Optional.of(setting.value()).filter(place -> !place.isEmpty());
        if (own.isPresent() && ClusterConfig.declinesArchive(folder)) {
            Errors.warn(
                    err,
                    line()
                            + " keeps this command from using the cluster's archive, and from checking the answers against it");
            return new Choice(setting, Optional.empty(), false, List.of());
        }
        Optional<String> another = otherThan(setting);
        if (another.isPresent()) {
            return disagreeing(another.get(), setting);
        }
        Optional<String> place = named.or(() -> own);
        Optional<ObjectStore> store = place.map(this::openOrRefuse);
        return new Choice(
                setting,
                store,
                false,
                store.map(one -> new ArchiveWitness(one, config, setting)).stream()
                        .toList());
    }

    /** Of two folders, either may be the outdated one, so both witnesses count as far as they can be reached. */
    private Choice disagreeing(String place, Setting setting) {
        String difference = "the cluster's archive is " + (setting.value().isEmpty() ? "off" : setting.value())
                + ", but " + line() + " names another, or one that can't be reached; ";
        if (setting.isDeliberate()) {
            throw refusal(difference + "take that line out, or change the cluster's with `idem cluster set --archive`");
        }
        Errors.warn(err, difference + "have an operator choose with `idem cluster set --archive`");
        ObjectStore store = openOrRefuse(place);
        return new Choice(setting, Optional.of(store), true, bothWitnesses(store, setting));
    }

    /** Returns the place that the folder names, unless that is the cluster's archive, perhaps as mounted elsewhere. */
    private Optional<String> otherThan(Setting setting) {
        return named.filter(place -> setting.isSet()
                && !isRelative(place)
                && !place.equals(setting.value())
                && labelled(place, setting).isEmpty());
    }

    private List<ArchiveWitness> bothWitnesses(ObjectStore folders, Setting setting) {
        return Stream.concat(
                        labelled(setting.value(), setting).stream(),
                        Stream.of(new ArchiveWitness(folders, config, Setting.UNSET)))
                .toList();
    }

    private Optional<ArchiveWitness> labelled(String place, Setting setting) {
        try {
            var witness = new ArchiveWitness(ObjectStore.at(place), config, setting);
            return witness.isLabelled() ? Optional.of(witness) : Optional.empty();
        } catch (IOException unreachable) {
            return Optional.empty();
        }
    }

    private ObjectStore openOrRefuse(String place) {
        try {
            return ObjectStore.at(place);
        } catch (IOException e) {
            throw refusal(Errors.describe(e));
        }
    }

    private CommandException refusal(String why) {
        isRefused = true;
        return CommandException.badUsage(why);
    }

    /** The archive may be lost, and the cluster may have the last copies. */
    private void takeReportsBack(Exception cause) throws IOException {
        ClusterClient connected = client;
        if (connected != null && may(Role.SUBMITTER) && !hasFailed.getAndSet(true)) {
            connected.awaitArchive(false);
            Errors.warn(
                    err,
                    "the archive can't be used, so any retention rule waits for the next `idem archive`"
                            + (isBrake ? ": " + Errors.describe(cause) : ""));
        }
    }

    /**
     * Says whether it has changed anything. Other threads wait meanwhile, so that no submission comes first. A cluster that can't note
     * it, as on full disks, still answers.
     */
    private synchronized boolean tell(ClusterStatus status) throws IOException {
        ClusterClient connected = client;
        Optional<Runnable> request = hasTold || connected == null ? Optional.empty() : newsFor(status, connected);
        hasTold = true;
        try {
            request.ifPresent(Runnable::run);
        } catch (ClusterException e) {
            if (Thread.currentThread().isInterrupted()) {
                hasTold = false;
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
        boolean disputes = choiceFor(status).another() && !known.archive().isDisputed();
        if (!disputes && (place.isPresent() || confirm) && may(Role.OPERATOR)) {
            var news = new Safeguards(
                    place.isPresent() ? label(place.get(), config) : Setting.UNSET,
                    confirm ? draw("true") : Setting.UNSET);
            return Optional.of(() -> client.safeguard(news, false));
        }
        return (disputes || (place.isPresent() && !status.retentionAwaitsArchive())) && may(Role.SUBMITTER)
                ? Optional.of(() -> client.awaitArchive(disputes))
                : Optional.empty();
    }

    private boolean may(Role role) throws IOException {
        return config.principal().role().includes(role);
    }

    private String line() {
        return "the line archive=" + named.orElse("") + " in " + folder.resolve("cluster.properties");
    }
}
