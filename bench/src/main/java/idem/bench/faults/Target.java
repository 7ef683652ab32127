package idem.bench.faults;

import idem.cluster.local.Folders;
import idem.cluster.local.LocalCluster;
import idem.cluster.local.LocalNode;
import idem.cluster.net.Address;
import idem.cluster.net.Faults;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One node under faults that may overlap. It recovers from each kind when the last of that kind is undone. */
final class Target {
    private final LocalCluster cluster;
    private final LocalNode node;
    private final Faults usual;
    private final List<Address> cutTo = new ArrayList<>();
    private final List<Address> cutFrom = new ArrayList<>();
    private int kills;
    private int pauses;

    Target(LocalCluster cluster, LocalNode node, Faults usual) {
        this.cluster = cluster;
        this.node = node;
        this.usual = usual;
    }

    synchronized boolean isAwake() {
        return kills == 0 && pauses == 0;
    }

    /** Starts a fault. A cut separates this node from {@code others}. */
    synchronized void suffer(Fault fault, List<Address> others) throws IOException, InterruptedException {
        if (kills == 0 && node.process().isEmpty()) {
            throw new IOException("node " + node.index() + " stopped of its own accord; see " + node.log());
        }
        switch (fault) {
            case KILL, WIPE, OLD_DISK -> {
                kills++;
                node.kill();
                if (fault.harmsDisk()) {
                    node.wipe();
                }
                if (fault == Fault.OLD_DISK) {
                    Files.move(oldDisk(), node.data());
                }
            }
            case PAUSE -> {
                if (pauses++ == 0 && kills == 0) {
                    node.pause();
                }
            }
            case CUT, DEAFEN, MUTE -> changeCuts(fault, cuts -> cuts.addAll(others));
            case RESET -> {
                if (isAwake()) {
                    tell(() -> cluster.resetConnections(node));
                }
            }
        }
    }

    synchronized void recover(Fault fault, List<Address> others) throws IOException, InterruptedException {
        switch (fault) {
            case KILL, WIPE, OLD_DISK -> {
                if (--kills == 0) {
                    cluster.restart(node);
                    if (pauses > 0) {
                        node.pause();
                    }
                }
            }
            case PAUSE -> {
                if (--pauses == 0 && kills == 0) {
                    node.resume();
                }
            }
            case CUT, DEAFEN, MUTE -> changeCuts(fault, cuts -> others.forEach(cuts::remove));
            case RESET -> {}
        }
        applyCuts();
    }

    /** Keeps a copy of the disk. The node stands still meanwhile, so the copy is what a crash would have left. */
    synchronized void copyDisk() throws IOException, InterruptedException {
        suffer(Fault.PAUSE, List.of());
        Folders.delete(oldDisk());
        Folders.copy(node.data(), oldDisk());
        recover(Fault.PAUSE, List.of());
    }

    private Path oldDisk() {
        return node.data().resolveSibling("old-data");
    }

    private void changeCuts(Fault fault, Consumer<List<Address>> change) {
        if (fault != Fault.DEAFEN) {
            change.accept(cutTo);
        }
        if (fault != Fault.MUTE) {
            change.accept(cutFrom);
        }
        applyCuts();
    }

    /** A node that can't answer is told when it recovers. */
    private void applyCuts() {
        if (isAwake()) {
            tell(() -> cluster.inject(node, usual.withCuts(Set.copyOf(cutTo), Set.copyOf(cutFrom))));
        }
    }

    /** The first request after a restart can still go down the old connection. */
    private static void tell(Supplier<CompletableFuture<?>> request) {
        if (request.get().handle((_, failure) -> failure != null).join()) {
            request.get().join();
        }
    }
}
