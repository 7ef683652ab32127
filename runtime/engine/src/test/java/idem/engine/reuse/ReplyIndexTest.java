package idem.engine.reuse;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.ports.CacheDisk;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplyIndexTest {
    private final Disk disk = new Disk();

    @Test
    void repliesThatLieTogetherAreReadAtOnceInWhateverOrderTheyAreAskedFor() {
        ReplyIndex index = indexOf(2_000);
        int[] asked = {1_999, 3, 5_000, 1, 1_998, 3, 0};
        disk.reads = 0;

        List<byte[]> replies = index.answer(questionFor(asked), disk).replies();

        assertThat(disk.reads).isEqualTo(2);
        assertThat(replies)
                .containsExactly(IntStream.of(asked)
                        .mapToObj(task -> task < 2_000 ? replyOf(task).bytes() : new byte[0])
                        .toArray(byte[][]::new));
    }

    @Test
    void aFileThatIsCutShortLosesOnlyItsLastReplies() {
        ReplyIndex index = indexOf(2);
        disk.files.replaceAll((_, content) -> Arrays.copyOf(content, content.length - 1));

        assertThat(index.answer(questionFor(1, 0), disk).replies())
                .containsExactly(new byte[0], replyOf(0).bytes());
    }

    @Test
    void aSealHoldsForOneKeyAndForNoOtherBytes() {
        byte[] bytes = replyOf(7).bytes();
        assertThat(new SealedReply(bytes).isSealedWith(keyOf(7))).isTrue();
        assertThat(new SealedReply(bytes).isSealedWith(keyOf(8))).isFalse();
        for (int bit = 0; bit < Byte.SIZE * bytes.length; bit++) {
            byte[] damaged = bytes.clone();
            damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            assertThat(new SealedReply(damaged).isSealedWith(keyOf(7))).isFalse();
            assertThat(new SealedReply(Arrays.copyOf(bytes, bit / Byte.SIZE)).isSealedWith(keyOf(7)))
                    .isFalse();
        }
        System.arraycopy(keyOf(8), 0, bytes, 0, Hashing.BYTES);
        assertThat(new SealedReply(bytes).isSealedWith(keyOf(8))).isFalse();
    }

    private ReplyIndex indexOf(int tasks) {
        var recorder = new Recorder(disk, CacheDisk.REPLIES);
        recorder.add(IntStream.range(0, tasks)
                .mapToObj(task -> new StoredReply(new Query(Hashing.prefixOf(keyOf(task)), 1, 1), replyOf(task)))
                .toList());
        recorder.flush();
        return new ReplyIndex(disk, 1 << 20, _ -> true);
    }

    private static CacheMessage.Question questionFor(int... tasks) {
        return new CacheMessage.Question(
                1,
                IntStream.of(tasks)
                        .mapToLong(task -> Hashing.prefixOf(keyOf(task)))
                        .toArray());
    }

    private static byte[] keyOf(int task) {
        return new Hashing().add(new int[] {task}).finish();
    }

    private static SealedReply replyOf(int task) {
        return SealedReply.of(keyOf(task), new int[] {task, 1, 2}, 3, 1_000);
    }

    private static final class Disk implements CacheDisk, CacheDisk.Bases {
        final Map<String, byte[]> files = new TreeMap<>();
        int reads;

        @Override
        public void add(String name, byte[] content) {
            files.put(name, content);
        }

        @Override
        public <T> CompletableFuture<T> read(Function<Bases, T> job) {
            return CompletableFuture.completedFuture(job.apply(this));
        }

        @Override
        public List<String> files() {
            return List.copyOf(files.keySet());
        }

        @Override
        public byte[] read(String file, long position, int length) {
            reads++;
            byte[] content = requireNonNull(files.get(file));
            return Arrays.copyOfRange(content, (int) position, (int) Math.min(position + length, content.length));
        }
    }
}
