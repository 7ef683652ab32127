package idem.cluster.disks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToIntBiFunction;

/** A folder that behaves like a disk of its own, which can fill up, fail a call, or lose power. */
final class FaultyDisk implements AutoCloseable {
    private static final long BLOCK_BYTES = 4096;
    private static final long PLENTY_BYTES = 1L << 40;

    private final Path root;
    private final AtomicBoolean powered;
    private final ToIntBiFunction<FaultyDisk, Call> errors;
    private Platter platter;
    private volatile boolean unplugged;
    private volatile long capacityBytes = PLENTY_BYTES;

    /**
     * @param powered is shared by disks that lose their power at the same instant
     * @param errors sees each call first, and returns the errno that it is to fail with, or 0
     */
    FaultyDisk(Path root, AtomicBoolean powered, ToIntBiFunction<FaultyDisk, Call> errors) throws IOException {
        this.root = Files.createDirectories(root);
        this.powered = powered;
        this.errors = errors;
        this.platter = new Platter(root);
        Shim.mount(root, this);
    }

    Path root() {
        return root;
    }

    /** Names a file in a way that is the same on every node, and in every trial. */
    String kindOf(Path file) {
        return ("/" + root.relativize(file))
                .replaceAll("[0-9a-f]{8}-[0-9a-f-]{27}", "ID")
                .replaceAll("[0-9a-f]{64}", "HASH")
                .replaceAll("control/\\d+-[0-9a-f]+", "control/REPLICA")
                .replaceAll("(?<!md)\\d+([-_]\\d+)*", "N");
    }

    /** Fills it to its last block. What a node then deletes is free again. */
    void fill() {
        capacityBytes = usedBytes();
    }

    /** Fills it as a process does that takes each block the moment it is freed. */
    void keepFull() {
        capacityBytes = 0;
    }

    void free() {
        capacityBytes = PLENTY_BYTES;
    }

    /** Cuts the power to this disk alone. */
    void unplug() {
        unplugged = true;
    }

    /** Leaves what a power cut would. Its node must have stopped. */
    void settleAfterPowerCut(boolean torn) throws IOException {
        offline(() -> {
            if (torn) {
                platter.tearUnsynced();
            } else {
                platter.dropUnsynced();
            }
            unplugged = false;
        });
    }

    interface Change {
        void make() throws IOException;
    }

    /** Changes the files as if the disk were in another machine, after which all of them are durable. */
    synchronized void offline(Change change) throws IOException {
        change.make();
        platter.close();
        platter = new Platter(root);
    }

    /** Returns a negated errno, or else the free bytes if they were asked for, or else 0. */
    long answer(Call call) throws IOException {
        if (Thread.holdsLock(this)) {
            // The call is part of an offline change, for which any thread that a node has left behind must wait.
            return 0;
        }
        if (call.kind() == Call.Kind.MEASURE) {
            return freeBytes();
        }
        int error = errors.applyAsInt(this, call);
        if (call.kind() == Call.Kind.READ) {
            return -error;
        }
        synchronized (this) {
            if (error != 0 || unplugged || !powered.get()) {
                return error != 0 ? -error : -Shim.EIO;
            }
            if (call.kind() == Call.Kind.SYNC) {
                platter.sync(call.path());
            }
        }
        return growthBytes(call) > freeBytes() ? -Shim.ENOSPC : 0;
    }

    @Override
    public synchronized void close() throws IOException {
        Shim.unmount(root);
        platter.close();
    }

    private long freeBytes() {
        long capacity = capacityBytes;
        return capacity == PLENTY_BYTES ? capacity : Math.max(0, capacity - usedBytes());
    }

    private long usedBytes() {
        return Platter.walk(root).stream()
                .mapToLong(path -> Files.isDirectory(path)
                        ? BLOCK_BYTES
                        : inBlocks(path.toFile().length()))
                .sum();
    }

    private static long growthBytes(Call call) {
        return switch (call.kind()) {
            case WRITE -> inBlocks(call.end()) - inBlocks(call.path().toFile().length());
            case MKDIR -> BLOCK_BYTES;
            default -> 0;
        };
    }

    private static long inBlocks(long bytes) {
        return Math.ceilDiv(bytes, BLOCK_BYTES) * BLOCK_BYTES;
    }
}
