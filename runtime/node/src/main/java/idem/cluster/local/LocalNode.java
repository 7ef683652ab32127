package idem.cluster.local;

import idem.cluster.node.TwinJvm;
import idem.cluster.node.disk.DataFolder;
import idem.cluster.node.disk.DiskReader;
import idem.cluster.node.memory.SmallHeapMode;
import idem.cluster.protocol.VoterId;
import idem.cluster.store.Folders;
import idem.cluster.transport.Address;
import idem.cluster.transport.FolderStamp;
import idem.cluster.transport.Secrets;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node of a {@link LocalCluster}, through all its lives. Its process is only ever addressed by its id. */
public final class LocalNode {
    /** In a smaller cluster the voters run objects too, and would take the cores from the other nodes. */
    private static final int YIELDING_FROM = 100;

    private static final String STAMPED = "@";
    private static final Path NICE = Path.of("/usr/bin/nice");
    private static final Path SETSID = Path.of("/usr/bin/setsid");

    private final int index;
    private final Address address;
    private final NodeFiles files;
    private @Nullable ProcessHandle process;
    /** Keeps the pipe to a tied child open. */
    private @Nullable Process child;

    /** They may outlast their parent by a moment, and still write to its folder. */
    private final List<ProcessHandle> killedChildren = new ArrayList<>();

    LocalNode(Path cluster, int index, Address address) throws IOException {
        this.index = index;
        this.address = address;
        this.files = NodeFiles.of(cluster, index);
        if (Files.exists(files.process())) {
            String record = Files.readString(files.process());
            // A copy of the cluster's folder has the records of the original's processes. Older ones have no stamp.
            process = !record.contains(STAMPED) || FolderStamp.isIn(record, cluster) ? find(record) : null;
        }
    }

    public int index() {
        return index;
    }

    public Address address() {
        return address;
    }

    public Path data() {
        return files.data();
    }

    boolean hasData() {
        return new DiskReader(files.data()).isDataFolder();
    }

    /** Returns the file to which all of its lives have written. */
    public Path log() {
        return files.log();
    }

    /** Returns its process, if it has one that is running or paused. */
    public synchronized Optional<ProcessHandle> process() {
        // A child has no command for a moment while setsid or nice makes way for the JVM.
        return Optional.ofNullable(process).filter(known -> child != null ? child.isAlive() : isRunning(known));
    }

    /** Kills it without warning, and waits until it is dead. */
    public synchronized void kill() throws InterruptedException {
        signalKill();
        while (process().isPresent() || killedChildren.stream().anyMatch(LocalNode::isRunning)) {
            Thread.sleep(2);
        }
        killedChildren.clear();
        if (child != null) {
            child.waitFor();
        }
    }

    public void pause() throws IOException, InterruptedException {
        signal("STOP");
    }

    public void resume() throws IOException, InterruptedException {
        signal("CONT");
    }

    /** Kills it, and deletes its data folder. */
    public synchronized void wipe() throws IOException, InterruptedException {
        kill();
        Folders.delete(files.data());
    }

    /** Returns its process, followed by its {@link AttachedWorker} if it has one, and any other children then. */
    public synchronized List<ProcessHandle> processes() {
        // Finding the children means reading the whole table of processes.
        boolean hasWorker = Files.exists(DataFolder.workerIn(files.data()));
        return process().stream()
                .flatMap(own -> Stream.concat(Stream.of(own), hasWorker ? own.children() : Stream.empty()))
                .toList();
    }

    synchronized void signalKill() {
        processes().stream().skip(1).forEach(killedChildren::add);
        // One that is restarting itself has no command for a moment, and must not be missed.
        Optional.ofNullable(process).ifPresent(ProcessHandle::destroyForcibly);
        killedChildren.forEach(ProcessHandle::destroyForcibly);
    }

    synchronized void launch(Path cluster, NodeOptions options, Lifetime lifetime, int nodes, boolean isTemporary)
            throws IOException {
        List<String> command = new ArrayList<>();
        if (lifetime == Lifetime.DETACHED && Files.isExecutable(SETSID)) {
            // In a session of its own, it is deaf to the terminal's Ctrl-C and hang-up.
            command.add(SETSID.toString());
        }
        boolean crowded = SmallHeapMode.isCrowded(options.heapMiB());
        if (crowded && nodes >= YIELDING_FROM && index >= VoterId.MOST && Files.isExecutable(NICE)) {
            // The first voters serve all the others, and need more than an equal share of the cores.
            command.addAll(List.of(NICE.toString(), "-n", "19"));
        }
        String mark = "-Didem.launch=" + UUID.randomUUID() + STAMPED + FolderStamp.of(cluster);
        List<String> jvmOptions = new ArrayList<>(options.jvmOptions());
        if (LocalRoll.isForTwins(cluster, address)) {
            jvmOptions.addAll(TwinJvm.OPTIONS);
        }
        List<String> java = options.withJvmOptions(jvmOptions).javaCommand();
        // It comes first, since Java reports only the beginning of a long command line.
        java.add(1, mark);
        command.addAll(java);
        command.addAll(List.of(NodeMain.class.getName(), cluster.toString(), Integer.toString(index)));
        command.addAll(List.of(
                Integer.toString(options.cores()),
                Boolean.toString(options.faults() != null),
                lifetime.name(),
                Boolean.toString(isTemporary)));
        Secrets.createPrivateFolder(Objects.requireNonNull(files.data().getParent()));
        Secrets.createPrivateFolder(files.data());
        Files.deleteIfExists(files.listening());
        Files.deleteIfExists(files.warmedUp());
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(files.log().toFile()));
        builder.environment()
                .put(
                        "CLASSPATH",
                        StartCache.ofThisBuild()
                                .map(StartCache::classPath)
                                .orElse(System.getProperty("java.class.path")));
        builder.environment().putIfAbsent("MALLOC_ARENA_MAX", crowded ? "1" : "2");
        child = builder.start();
        process = child.toHandle();
        Files.writeString(files.process(), process.pid() + " " + mark);
    }

    /** Says whether its process is running, and has yet to end its {@linkplain NodeOptions#warmUp warm-up}. */
    public boolean isWarmingUp() {
        return process().isPresent() && !Files.exists(files.warmedUp());
    }

    /** Says whether it has opened its port yet, or throws if it never will. */
    boolean isListening() throws IOException {
        if (process().isEmpty()) {
            List<String> lines = new String(Files.readAllBytes(files.log()), StandardCharsets.UTF_8)
                    .lines()
                    // Stack frames and the launcher's stock phrases come after the line that says why.
                    .filter(line -> !line.startsWith("\t") && !line.matches("Error: (Could not create|A fatal).*"))
                    .toList();
            throw new IOException(
                    "the node at " + address + " stopped" + (lines.isEmpty() ? "" : ": " + lines.getLast()));
        }
        return hasListened();
    }

    /** Says whether its latest process got as far as opening its port. */
    boolean hasListened() {
        return Files.exists(files.listening());
    }

    private void signal(String name) throws IOException, InterruptedException {
        String pids =
                processes().stream().map(each -> Long.toString(each.pid())).collect(Collectors.joining(" "));
        if (pids.isEmpty()) {
            throw new IOException("the node at " + address + " is not running");
        }
        if (new ProcessBuilder("sh", "-c", "kill -" + name + " " + pids).start().waitFor() != 0) {
            throw new IOException("could not send SIG" + name + " to process " + pids);
        }
    }

    /** An orphan that nobody reaps stays in the process table, but no longer has a command. */
    private static boolean isRunning(ProcessHandle process) {
        return process.isAlive() && process.info().commandLine().isPresent();
    }

    /** Ids are reused, so the process must bear its launch's mark. Its start time would move with the time of day. */
    private static @Nullable ProcessHandle find(String record) {
        if (!record.matches("\\d{1,18} \\S+")) {
            return null;
        }
        int space = record.indexOf(' ');
        return ProcessHandle.of(Long.parseLong(record.substring(0, space)))
                .filter(process -> process.info().commandLine().orElse("").contains(record.substring(space)))
                .orElse(null);
    }
}
