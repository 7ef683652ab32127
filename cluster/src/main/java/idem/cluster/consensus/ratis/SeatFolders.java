package idem.cluster.consensus.ratis;

import idem.cluster.consensus.Fence;
import idem.cluster.consensus.Replica;
import idem.cluster.consensus.SeatDisk;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Seat;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** A folder for each of a node's seats, with Ratis for their server. */
public final class SeatFolders implements SeatDisk {
    private final Path root;
    private final int founders;
    private final Calls calls;
    private final Reserve reserve;
    private final List<String> found;

    /** Calls into Ratis block. On a one-core node, virtual threads would queue them behind the store's work. */
    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("seat").daemon().factory());

    public SeatFolders(Path root, ClusterConfig config, Calls calls) throws IOException {
        this.root = Files.createDirectories(root);
        this.founders = config.founders().size();
        this.calls = calls;
        reserve = new Reserve(root);
        try (Stream<Path> paths = Files.list(root)) {
            found = paths.map(path -> path.getFileName().toString())
                    .filter(Seat::isId)
                    .toList();
        }
    }

    /** Gives a founder its empty seat, if it is one of the first voters. */
    public static void format(Path root, ClusterConfig config, Address address) throws IOException {
        for (Seat seat : Seat.founding(config)) {
            if (seat.address().equals(address)) {
                makeFolder(root.resolve(seat.id()));
            }
        }
    }

    /** Frees the room that is held for the seats in a folder, which are never to open again. */
    public static void giveUpReserve(Path root) {
        new Reserve(root).giveUp();
    }

    @Override
    public Executor io() {
        return threads;
    }

    @Override
    public List<String> found() {
        return found;
    }

    @Override
    public boolean isBlank(String id) {
        return contents(root.resolve(id)).size() <= 1;
    }

    @Override
    public boolean isTrimmed(String id) {
        return contents(root.resolve(id)).stream()
                .anyMatch(path -> path.toFile().getName().startsWith("snapshot."));
    }

    @Override
    public Replica create(Seat seat, List<Seat> first, Fence fence, Runnable onChange) throws IOException {
        reserve.drawIfShort();
        makeFolder(root.resolve(seat.id()));
        return start(seat, first, fence, onChange);
    }

    @Override
    public Replica open(Seat seat, List<Seat> first, Fence fence, Runnable onChange) throws IOException {
        reserve.drawIfShort();
        return start(seat, first, fence, onChange);
    }

    @Override
    public void keepRoom() {
        unlessClosed(reserve::replenish);
    }

    @Override
    public void delete(String id) {
        unlessClosed(() -> contents(root.resolve(id))
                .reversed()
                .forEach(path -> path.toFile().delete()));
    }

    @Override
    public void giveUpRoom() {
        unlessClosed(reserve::giveUp);
    }

    @Override
    public synchronized void close() {
        threads.shutdown();
    }

    /** Lists the folder and everything in it, parents first. A running server may rename files meanwhile. */
    static List<Path> contents(Path folder) {
        List<Path> paths = new ArrayList<>(List.of(folder));
        for (int i = 0; i < paths.size(); i++) {
            File[] children = paths.get(i).toFile().listFiles();
            if (children != null) {
                Arrays.stream(children).map(File::toPath).forEach(paths::add);
            }
        }
        return paths;
    }

    private Replica start(Seat seat, List<Seat> first, Fence fence, Runnable onChange) throws IOException {
        return new Voter(seat, root.resolve(seat.id()), first, founders, fence, calls, onChange);
    }

    /** Once the node has closed, its folder may be another's. */
    private synchronized void unlessClosed(Runnable change) {
        if (!threads.isShutdown()) {
            change.run();
        }
    }

    private static void makeFolder(Path folder) throws IOException {
        Files.createDirectories(folder);
        SealedFile.sync(folder.resolve(".."));
        SealedFile.sync(folder.resolve("../.."));
    }
}
