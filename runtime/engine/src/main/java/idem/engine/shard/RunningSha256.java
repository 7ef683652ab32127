package idem.engine.shard;

import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.verifier.heap.RawFields;
import java.lang.invoke.VarHandle;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * The JDK's SHA-256, made to go into a checkpoint. The JDK has no method that gives a digest's state, and the libraries that do
 * can't use the processor's instructions for it. So this reads the fields, as snapshots do those of the JDK's collections.
 */
final class RunningSha256 {
    private static final int BLOCK_BYTES = 64;
    private static final VarHandle ENGINE = field("java.security.MessageDigest$Delegate", "digestSpi");
    private static final VarHandle STATE = field("sun.security.provider.SHA2", "state");
    private static final VarHandle OPEN_BLOCK = field("sun.security.provider.DigestBase", "buffer");
    private static final VarHandle LENGTH = field("sun.security.provider.DigestBase", "bytesProcessed");

    private final MessageDigest digest;

    RunningSha256() {
        try {
            digest = MessageDigest.getInstance("SHA-256", "SUN");
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every OpenJDK has SHA-256", e);
        }
    }

    static RunningSha256 read(ImageReader in) {
        var restored = new RunningSha256();
        Object engine = ENGINE.get(restored.digest);
        Arrays.setAll((int[]) STATE.get(engine), _ -> in.readInt());
        LENGTH.set(engine, in.readLong() * BLOCK_BYTES);
        restored.add(in.readBytes());
        return restored;
    }

    void write(ImageWriter out) {
        Object engine = ENGINE.get(digest);
        long length = (long) LENGTH.get(engine);
        Arrays.stream((int[]) STATE.get(engine)).forEach(out::writeInt);
        out.writeLong(length / BLOCK_BYTES);
        out.writeBytes(Arrays.copyOf((byte[]) OPEN_BLOCK.get(engine), (int) (length % BLOCK_BYTES)));
    }

    void add(byte[] bytes) {
        digest.update(bytes);
    }

    /** Returns the hash in hex. Nothing may be added afterwards. */
    String finish() {
        return HexFormat.of().formatHex(digest.digest());
    }

    private static VarHandle field(String type, String name) {
        try {
            return RawFields.trustedLookup()
                    .unreflectVarHandle(Class.forName(type).getDeclaredField(name));
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("this JDK's SHA-256 is not OpenJDK 25's; use a build of that", e);
        }
    }
}
