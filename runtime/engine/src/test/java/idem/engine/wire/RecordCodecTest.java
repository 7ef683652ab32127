package idem.engine.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import idem.engine.ports.SharedBytes;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
    private sealed interface Message {}

    private sealed interface Inner extends Message {}

    private enum Signal implements Inner {
        STOP,
        GO
    }

    private record Numbers(boolean a, byte b, short c, char d, int e, long f, float g, double h) implements Inner {}

    private record Tree(String name, @Nullable Long weight, List<Message> children) implements Message {}

    private record Tables(Set<Integer> set, Map<String, Signal> map, SortedMap<String, Integer> sorted)
            implements Message {}

    @SuppressWarnings("ArrayRecordComponent")
    private record Bulk(byte[] bytes, int[] ints, long[] longs) {}

    private record Chain(@Nullable Chain next) {}

    private static final RecordCodec<Message> CODEC = RecordCodec.of(Message.class);
    private static final Message SAMPLE = new Tree(
            "é",
            null,
            List.of(
                    Signal.GO,
                    new Numbers(true, (byte) -1, (short) 300, '\uffff', Integer.MIN_VALUE, Long.MIN_VALUE, 1.5f, -0.0),
                    new Tree("", 7L, List.of()),
                    new Tables(
                            new LinkedHashSet<>(List.of(3, 1, 2)),
                            Map.of("k", Signal.STOP),
                            new TreeMap<>(Map.of("b", 1, "a", 2)))));

    @Test
    void aMessageComesBackEqualAndInOrder() {
        Message copy = CODEC.decode(CODEC.encode(SAMPLE));
        assertEquals(SAMPLE, copy);
        assertEquals(SAMPLE.toString(), copy.toString());
    }

    @Test
    void arraysComeBack() {
        RecordCodec<Bulk> codec = RecordCodec.of(Bulk.class);
        Bulk bulk = new Bulk(new byte[1000], new int[] {-1, Integer.MAX_VALUE}, new long[] {Long.MAX_VALUE});
        Bulk copy = codec.decode(codec.encode(bulk));
        assertArrayEquals(bulk.bytes(), copy.bytes());
        assertArrayEquals(bulk.ints(), copy.ints());
        assertArrayEquals(bulk.longs(), copy.longs());
    }

    @Test
    void everyOtherLengthIsMalformed() {
        byte[] bytes = CODEC.encode(SAMPLE);
        for (int length = 0; length < bytes.length + 3; length++) {
            byte[] cut = Arrays.copyOf(bytes, length);
            if (length != bytes.length) {
                assertThrows(MalformedException.class, () -> CODEC.decode(cut));
            }
        }
    }

    @Test
    void damageCausesNoOtherException() {
        Random random = new Random(1);
        int refused = 0;
        for (int trial = 0; trial < 20_000; trial++) {
            byte[] bytes = CODEC.encode(SAMPLE);
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            try {
                CODEC.decode(bytes);
            } catch (MalformedException e) {
                refused++;
            }
        }
        assertTrue(refused > 0);
    }

    @Test
    void hugeLengthsAndDepthsAreMalformed() {
        byte[] twoGigabytes = {1, -1, -1, -1, -1, 7};
        assertThrows(MalformedException.class, () -> RecordCodec.of(Bulk.class).decode(twoGigabytes));
        byte[] endless = new byte[1_000_000];
        Arrays.fill(endless, (byte) 1);
        assertThrows(MalformedException.class, () -> RecordCodec.of(Chain.class).decode(endless));
    }

    record Piece(int offset, SharedBytes bytes) {}

    @Test
    void aSliceIsCopiedNeitherToBeSentNorToBeRead() {
        byte[] blob = new byte[20_000];
        new Random(1).nextBytes(blob);
        RecordCodec<Piece> codec = RecordCodec.of(Piece.class);
        var piece = new Piece(7, new SharedBytes(blob, 7, 10_000, null));

        RecordCodec.Parts parts = codec.encodeInParts(piece);
        byte[] whole = parts.rest().copyAfter(parts.head());
        SharedBytes read = codec.decode(whole).bytes();

        assertThat(parts.rest().array()).isSameAs(blob);
        assertThat(whole).isEqualTo(codec.encode(piece));
        assertThat(read.array()).isSameAs(whole);
        assertThat(read.copyAfter(new byte[0])).isEqualTo(Arrays.copyOfRange(blob, 7, 10_007));
    }
}
