package idem.engine.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HashingTest {
    @Test
    void itIsTheSha256OfEachPartAfterItsLength() throws NoSuchAlgorithmException {
        var random = new Random(1);
        var hashing = new Hashing();
        for (int trial = 0; trial < 5_000; trial++) {
            ByteBuffer plain = ByteBuffer.allocate(1 << 16).order(ByteOrder.LITTLE_ENDIAN);
            for (int parts = random.nextInt(8); parts > 0; parts--) {
                int length = random.nextInt(random.nextBoolean() ? 9 : 1_300);
                plain.putInt(length);
                if (random.nextBoolean()) {
                    byte[] bytes = new byte[length];
                    random.nextBytes(bytes);
                    hashing.add(bytes);
                    plain.put(bytes);
                } else {
                    int[] words = random.ints(length + 2).toArray();
                    hashing.add(words, 1, length + 1);
                    for (int at = 1; at <= length; at++) {
                        plain.putInt(words[at]);
                    }
                }
            }
            MessageDigest expected = MessageDigest.getInstance("SHA-256");
            expected.update(plain.flip());

            assertThat(hashing.finish()).as("trial %d", trial).isEqualTo(expected.digest());
        }
    }
}
