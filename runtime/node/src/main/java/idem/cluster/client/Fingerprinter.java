package idem.cluster.client;

import idem.cluster.transport.Sha256;
import idem.verifier.input.FileContent;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.util.Arrays;

/**
 * Tells contents apart several times as fast as SHA-256 does. It shrinks each block to 16 bytes with NH, the universal hash of
 * UMAC and VMAC, and takes the SHA-256 of those.
 *
 * <p>Any two contents that were made without knowing the random key get the same fingerprint with a chance of at most
 * 2<sup>-56</sup>. NH's own bound is 2<sup>-64</sup>, but the carries that are dropped here may differ in 255 ways. It is thread-safe.
 */
final class Fingerprinter {
    /** A block is as long as the key. */
    static final int KEY_BYTES = 2 << 10;

    private static final int SUM_BYTES = 2 * Long.BYTES;
    private static final int BLOCKS_PER_READ = 128;
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final long[] key = new long[KEY_BYTES / Long.BYTES];

    Fingerprinter(byte[] randomKey) {
        ByteBuffer.wrap(randomKey).asLongBuffer().get(key);
    }

    /** Reads every byte of a range. */
    String of(FileContent file, long start, int length) {
        MessageDigest digest = Sha256.digest();
        digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(length).flip());
        byte[] blocks = new byte[BLOCKS_PER_READ * KEY_BYTES];
        ByteBuffer sums = ByteBuffer.allocate(BLOCKS_PER_READ * SUM_BYTES);
        for (int done = 0; done < length; done += blocks.length) {
            int count = Math.min(blocks.length, length - done);
            file.read(start + done, blocks, 0, count);
            Arrays.fill(blocks, count, blocks.length, (byte) 0);
            for (int at = 0; at < count; at += KEY_BYTES) {
                shrink(blocks, at, sums);
            }
            digest.update(sums.flip());
            sums.clear();
        }
        return Sha256.of(digest);
    }

    private void shrink(byte[] blocks, int at, ByteBuffer sums) {
        long low = 0;
        long high = 0;
        for (int i = 0; i < key.length; i += 2) {
            long x = key[i] + (long) WORDS.get(blocks, at + Long.BYTES * i);
            long y = key[i + 1] + (long) WORDS.get(blocks, at + Long.BYTES * (i + 1));
            low += x * y;
            high += Math.unsignedMultiplyHigh(x, y);
        }
        sums.putLong(low).putLong(high);
    }
}
