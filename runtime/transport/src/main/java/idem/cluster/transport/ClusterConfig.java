package idem.cluster.transport;

import idem.cluster.overlay.Grid;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a node or a client must know to take part in a cluster. It is kept in a folder, of which the {@link Authority} writes one for each.
 *
 * @param id drawn at random when the cluster is made; it is secret, since on loopback it is all that a caller must know
 * @param founders the nodes that the cluster began with, and through which others find it
 * @param credentials for mutual TLS, or null if the cluster is confined to loopback
 * @param directUpTo the most nodes that all connect to each other; more than that talk through a {@link Grid}
 * @param largeFrom the fewest nodes that follow the rules for hundreds; only tests change it
 * @param generation the one that a node's data folder is in. A client reaches nodes of that generation, or of a later one.
 * @param folder where it is kept, or null if nowhere
 */
public record ClusterConfig(
        String id,
        List<Address> founders,
        @Nullable Credentials credentials,
        int directUpTo,
        int largeFrom,
        ClusterGeneration generation,
        @Nullable Path folder) {
    public static final int USUAL_DIRECT_UP_TO = 48;
    public static final int USUAL_LARGE_FROM = 100;

    private static final int MANY_CORES = 4;
    private static final long DIRECT_FACTOR_OF_MANY_CORES = 3;

    private static final String FILE = "cluster.properties";

    /** Builds before format 13 drew ids of hexadecimal digits alone. */
    private static final String NEW_ID_ENDING = "n";

    public ClusterConfig {
        founders = List.copyOf(founders);
        if (founders.isEmpty() || Set.copyOf(founders).size() < founders.size()) {
            throw new IllegalArgumentException("a cluster needs one or more addresses, all different: " + founders);
        }
    }

    public ClusterConfig(String id, List<Address> founders, @Nullable Credentials credentials, int directUpTo) {
        this(id, founders, credentials, directUpTo, USUAL_LARGE_FROM, ClusterGeneration.FIRST, null);
    }

    public ClusterConfig(String id, List<Address> founders, @Nullable Credentials credentials) {
        this(id, founders, credentials, USUAL_DIRECT_UP_TO);
    }

    /** Describes a new cluster without TLS, and writes nothing. */
    public static ClusterConfig onLoopback(List<Address> founders) {
        return new ClusterConfig(Secrets.draw() + NEW_ID_ENDING, founders, null);
    }

    /** Writes a new cluster's folder, with credentials if they are asked for or any founder is not on loopback. */
    public static ClusterConfig create(Path folder, List<Address> founders, boolean tls) throws IOException {
        return create(folder, founders, tls, USUAL_DIRECT_UP_TO);
    }

    public static ClusterConfig create(Path folder, List<Address> founders, boolean tls, int directUpTo)
            throws IOException {
        if (existsIn(folder)) {
            throw new IOException(folder + " already describes a cluster; choose another folder, or delete this one");
        }
        ClusterConfig config = new ClusterConfig(Secrets.draw() + NEW_ID_ENDING, founders, null, directUpTo);
        if (!Files.isDirectory(folder)) {
            Secrets.createPrivateFolder(folder);
        }
        BootstrapToken.grant(folder);
        boolean secured = tls || !founders.stream().allMatch(Address::isLoopback);
        config = new ClusterConfig(
                config.id,
                founders,
                secured ? Authority.create(folder) : null,
                directUpTo,
                USUAL_LARGE_FROM,
                ClusterGeneration.FIRST,
                folder);
        Secrets.write(
                folder.resolve(FILE),
                "id=" + config.id + "\nfounders=" + listOf(founders) + "\ntls=" + secured + "\ndirectUpTo=" + directUpTo
                        + "\n");
        FoundingPermit.grant(folder);
        return config;
    }

    /** Says whether a build before format 13 may have made this cluster. */
    public boolean mayBeOld() {
        return !id.endsWith(NEW_ID_ENDING);
    }

    /** Puts first some addresses through which a recovered cluster is found. Of two lines with one key, the later counts. */
    public static void addFounders(Path folder, List<Address> more) throws IOException {
        List<Address> all = Stream.concat(more.stream(), load(folder).founders.stream())
                .distinct()
                .toList();
        append(folder, "founders=" + listOf(all));
    }

    /** Notes a recovery, unless a later one is. Clients then pass over the nodes that have not followed it, and nodes follow it as they start. */
    public static void enter(Path folder, ClusterGeneration generation) throws IOException {
        if (generation.isAfter(load(folder).generation)) {
            append(folder, "era=" + generation);
        }
    }

    /** Notes that a recovery has skipped the runs' numbers up to this one, for a later recovery from disks that have missed it. */
    public static void noteLastRun(Path folder, long number) throws IOException {
        append(folder, "last-run=" + number);
    }

    /** Returns 0 if no recovery has noted one. */
    public static long lastRunIn(Path folder) throws IOException {
        String value = property(folder, "last-run").orElse("0");
        if (!value.matches("\\d{1,18}")) {
            throw new IOException(folder.resolve(FILE) + " has last-run=" + value + "; write a run's number there");
        }
        return Long.parseLong(value);
    }

    /** Has a cluster of so few nodes follow the rules for hundreds, so that a test can run them. Call it before any node starts. */
    public static void countAsLargeFrom(Path folder, int nodes) throws IOException {
        append(folder, "largeFrom=" + nodes);
    }

    /** Has submissions that are made with this folder confirmed, unless they say otherwise. */
    public static void confirmByDefault(Path folder) throws IOException {
        append(folder, "confirm=true");
    }

    public static boolean confirmsByDefault(Path folder) throws IOException {
        String value = property(folder, "confirm").orElse("false");
        if (!value.equals("true") && !value.equals("false")) {
            throw new IOException(folder.resolve(FILE) + " has confirm=" + value + "; write true or false there");
        }
        return value.equals("true");
    }

    /** Notes the archive that this folder's clients use. */
    public static void archiveIn(Path folder, String place) throws IOException {
        append(folder, "archive=" + place.replace("\\", "\\\\"));
    }

    public static Optional<String> archiveOf(Path folder) throws IOException {
        return property(folder, "archive").filter(place -> !place.isEmpty());
    }

    /** Says whether the folder's holder has chosen to do without the cluster's archive, by a line that names no place. */
    public static boolean declinesArchive(Path folder) throws IOException {
        return property(folder, "archive").filter(String::isEmpty).isPresent();
    }

    /** Takes out the lines of a key, so that the cluster's own setting counts. */
    public static void unset(Path folder, String key) throws IOException {
        if (property(folder, key).isPresent()) {
            Path file = folder.resolve(FILE);
            Set<PosixFilePermission> modes = Files.getPosixFilePermissions(file);
            Secrets.write(file, Files.readString(file).replaceAll("(?m)^\\h*" + key + "\\b.*\\R?", ""));
            Files.setPosixFilePermissions(file, modes);
        }
    }

    static Optional<String> property(Path folder, String key) throws IOException {
        Properties values = new Properties();
        try (Reader reader = Files.newBufferedReader(folder.resolve(FILE))) {
            values.load(reader);
        }
        return Optional.ofNullable(values.getProperty(key)).map(String::strip);
    }

    /** Writes the settings of one folder to another, without the credentials. */
    static void copy(Path from, Path to) throws IOException {
        Secrets.write(to.resolve(FILE), Files.readString(from.resolve(FILE)));
    }

    public static boolean existsIn(Path folder) {
        return Files.exists(folder.resolve(FILE));
    }

    public static ClusterConfig load(Path folder) throws IOException {
        return load(folder, true);
    }

    /** Reads only who the founders are, which takes no credentials. */
    public static List<Address> foundersIn(Path folder) throws IOException {
        return load(folder, false).founders();
    }

    private static ClusterConfig load(Path folder, boolean withCredentials) throws IOException {
        if (!existsIn(folder)) {
            throw new IOException(folder + " has no " + FILE + "; name the folder that `idem cluster init` wrote");
        }
        Properties values = new Properties();
        try (Reader reader = Files.newBufferedReader(folder.resolve(FILE))) {
            values.load(reader);
            return new ClusterConfig(
                    required(values, "id"),
                    Stream.of(required(values, "founders").split(","))
                            .map(Address::parse)
                            .toList(),
                    required(values, "tls").equals("false") || !withCredentials ? null : Credentials.load(folder),
                    Integer.parseInt(values.getProperty("directUpTo", "" + USUAL_DIRECT_UP_TO)
                            .strip()),
                    Integer.parseInt(values.getProperty("largeFrom", "" + USUAL_LARGE_FROM)
                            .strip()),
                    ClusterGeneration.parse(values.getProperty("era", ClusterGeneration.FIRST.toString())
                            .strip()),
                    folder);
        } catch (IllegalArgumentException e) {
            throw new IOException(
                    folder.resolve(FILE) + " is damaged (" + e.getMessage() + "); copy it again from another machine",
                    e);
        }
    }

    public ClusterConfig in(ClusterGeneration other) {
        return new ClusterConfig(id, founders, credentials, directUpTo, largeFrom, other, folder);
    }

    /** Says whether the cluster follows the rules for hundreds from its first moment. That is all that a node can know of its scale before it has joined. */
    public boolean isFoundedLarge() {
        return founders.size() >= largeFrom;
    }

    /** Says whether the cluster is too large for all to connect to all, when it has, or was founded with, so many. */
    public boolean isLarge(int nodes) {
        return isLarge(nodes, 1);
    }

    /** Does the same for nodes of at least so many cores. Large ones fill their writes anyway, so a grid would only double their bytes. */
    public boolean isLarge(int nodes, int leastCores) {
        long mostDirect = leastCores >= MANY_CORES ? DIRECT_FACTOR_OF_MANY_CORES * directUpTo : directUpTo;
        return Math.max(nodes, founders.size()) > mostDirect;
    }

    /** Returns who this folder's holder is to the cluster. */
    public Principal principal() throws IOException {
        return credentials == null ? Principal.OWNER : credentials.read().principal();
    }

    /** Returns nothing without TLS, where whoever can use the cluster is its owner. */
    public Optional<Signatures> signatures() throws IOException {
        return credentials == null ? Optional.empty() : Optional.of(new Signatures(credentials.read()));
    }

    public Credentials requireCredentials() throws BadSetupException {
        if (credentials == null) {
            throw new BadSetupException("this cluster is confined to loopback, and has no certificates or roles;"
                    + " make one that has with `idem cluster init --tls`");
        }
        return credentials;
    }

    /** Refuses an address that this cluster could reach, or be reached on, only in the clear. */
    void checkAllowed(Address address) throws TurnedAwayException {
        if (credentials == null && !address.isLoopback()) {
            throw new TurnedAwayException(address + " is not on loopback, and this cluster has no credentials;"
                    + " make one that has with `idem cluster init --tls`");
        }
    }

    static void append(Path folder, String line) throws IOException {
        Files.writeString(folder.resolve(FILE), "\n" + line + "\n", StandardOpenOption.APPEND, StandardOpenOption.SYNC);
    }

    private static String listOf(List<Address> addresses) {
        return addresses.stream().map(Address::toString).collect(Collectors.joining(","));
    }

    private static String required(Properties values, String key) {
        String value = values.getProperty(key, "").strip();
        if (value.isEmpty()) {
            throw new IllegalArgumentException("it has no " + key);
        }
        return value;
    }
}
