package idem.cli.verify;

import idem.cli.command.CommandException;
import idem.cli.command.Setup;
import idem.cli.manifest.Manifest;
import idem.cluster.transport.Sha256;
import idem.engine.calls.Values;
import idem.reference.Tapes;
import idem.verifier.outcome.TapeFormat;
import idem.verifier.program.CheckedProgram;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The tapes among a run's results. Each is checked against the manifest when it is first wanted, and no other is read. */
final class TapeFolder implements Tapes {
    /** A process can map only some tens of thousands of files, so smaller ones are read. */
    private static final long MAPPED_FROM_BYTES = 1 << 18;

    /** A tape is not the manifest's. */
    @SuppressWarnings("serial") // Nothing is serialized.
    static final class AlteredException extends RuntimeException {
        AlteredException(String message) {
            super(message);
        }
    }

    private final Path folder;
    private final Map<String, String> hashes;
    private final Values values;
    private final Map<Integer, IntBuffer> opened = new ConcurrentHashMap<>();

    TapeFolder(Path folder, Manifest manifest, CheckedProgram program) {
        this.folder = folder;
        hashes = manifest.results();
        values = new Values(program.loader(), program.classes().keySet());
    }

    @Override
    public IntBuffer of(int object) {
        return opened.computeIfAbsent(object, _ -> open(TapeFormat.nameOf(object)));
    }

    @Override
    public Class<?> classOf(long hash) {
        return values.classOf(hash);
    }

    private IntBuffer open(String name) {
        if (!hashes.containsKey(name)) {
            return IntBuffer.allocate(0);
        }
        if (!Files.isRegularFile(folder.resolve(name))) {
            throw new AlteredException("result " + name + " is missing from " + folder);
        }
        ByteBuffer bytes = Setup.attempt(() -> read(folder.resolve(name)));
        MessageDigest digest = Sha256.digest();
        digest.update(bytes.duplicate());
        if (!Sha256.of(digest).equals(hashes.get(name))) {
            throw new AlteredException("result " + name + " in " + folder + " differs from the manifest");
        }
        return bytes.order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
    }

    private static ByteBuffer read(Path file) throws IOException {
        long size = Files.size(file);
        if (size > Integer.MAX_VALUE) {
            throw CommandException.badUsage(
                    file + " has over 2 GiB, which is the limit for a tape; verify the whole run instead");
        }
        try (FileChannel channel = FileChannel.open(file)) {
            return size < MAPPED_FROM_BYTES
                    ? ByteBuffer.wrap(Files.readAllBytes(file))
                    : channel.map(FileChannel.MapMode.READ_ONLY, 0, size);
        }
    }
}
