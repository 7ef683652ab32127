package idem.engine.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import idem.engine.ports.BlobRef;
import idem.engine.ports.PackedResult;
import idem.engine.wire.MalformedException;
import idem.engine.wire.RecordCodec;
import idem.verifier.stored.Tag;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResultListTest {
    private static final RecordCodec<Saved> CODEC = RecordCodec.of(Saved.class);
    private static final BlobRef PACK = new BlobRef(hash(-1), 20_000, List.of(1, 2, 3));

    record Saved(@Tag(1) List<SavedResult> results) {}

    /** A result as formats up to 12 have it. */
    record OldResult(
            @Tag(1) String name,
            @Tag(2) BlobRef firstChunk,
            @Tag(3) List<BlobRef> laterChunks,
            @Tag(4) String joinedSha256) {}

    record OldSaved(@Tag(1) List<OldResult> results) {}

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void itAgreesWithAPlainListThroughAdditionsMendsAndEncodings(long seed) {
        var random = new Random(seed);
        Map<String, SavedResult> model = new LinkedHashMap<>();
        ResultList list = ResultList.of(List.of());
        for (int round = 0; round < 40; round++) {
            List<SavedResult> more = batch(random);
            more.forEach(result -> model.merge(result.name(), result, SavedResult::orMended));
            ResultList before = list;
            list = list.adding(more);
            if (random.nextInt(4) == 0) {
                list = ResultList.of(CODEC.decode(CODEC.encode(new Saved(list))).results());
            }

            List<SavedResult> expected = new ArrayList<>(model.values());
            int from = random.nextInt(expected.size());
            int to = random.nextInt(from, expected.size() + 1);
            int shared = list.sharedWith(before);
            assertThat(new ArrayList<>(list)).isEqualTo(expected);
            assertThat(list).isEqualTo(ResultList.of(expected));
            assertThat(list.get(from)).isEqualTo(expected.get(from));
            assertThat(list.subList(from, to)).isEqualTo(expected.subList(from, to));
            assertThat(before.subList(0, shared)).isEqualTo(expected.subList(0, shared));
            assertThat(list.named(expected.get(from).name())).isEqualTo(expected.get(from));
            assertThat(list.named("none")).isNull();
            assertThat(list.blobs().distinct())
                    .isEqualTo(expected.stream()
                            .flatMap(result -> result.chunks().stream())
                            .distinct()
                            .toList());
            assertThat(list.withBlobs(blob -> blob.alsoOn(List.of(9))))
                    .isEqualTo(expected.stream()
                            .map(result -> result.withChunks(blob -> blob.alsoOn(List.of(9))))
                            .toList());
        }
    }

    @Test
    void aListThatWasStoredWithoutPagesIsRead() {
        var old = new OldSaved(
                List.of(new OldResult("one", PACK, List.of(), ""), new OldResult("two", PACK, List.of(PACK), hash(2))));

        assertThat(CODEC.decode(RecordCodec.of(OldSaved.class).encode(old)).results())
                .containsExactly(new SavedResult("one", PACK), SavedResult.of("two", hash(2), List.of(PACK, PACK)));
    }

    @Test
    void aPackedResultTakesLittleMoreThanItsHash() {
        List<SavedResult> results = IntStream.range(0, 1000)
                .mapToObj(at -> SavedResult.of(new PackedResult("notes/" + at + ".txt", hash(at), 20 * at, 20), PACK))
                .toList();

        assertThat(CODEC.encode(new Saved(results)).length).isLessThan(45 * results.size());
    }

    @Test
    void alteredBytesAreRefusedWhenDecodedOrElseCanAllBeRead() {
        var random = new Random(1);
        byte[] sound = CODEC.encode(new Saved(batch(random)));
        for (int trial = 0; trial < 5_000; trial++) {
            byte[] altered = sound.clone();
            altered[random.nextInt(altered.length)] = (byte) (random.nextBoolean() ? random.nextInt() : trial % 4);
            List<Saved> decoded = new ArrayList<>();

            Throwable refusal = catchThrowable(() -> decoded.add(CODEC.decode(altered)));

            if (refusal == null) {
                List<SavedResult> results = decoded.getFirst().results();
                assertThat(results.stream().count()).isEqualTo(results.size());
            } else {
                assertThat(refusal).isInstanceOf(MalformedException.class);
            }
        }
    }

    /** Names repeat, always with the same bytes, but stored in any way. A blob may have no holder. */
    private static List<SavedResult> batch(Random random) {
        List<SavedResult> results = new ArrayList<>();
        BlobRef pack = PACK;
        for (int left = 1 + random.nextInt(150); left > 0; left--) {
            int number = random.nextInt(3_000);
            String name = "é/" + "x".repeat(number % 90) + number;
            var blob = new BlobRef(hash(number), 7, random.nextInt(3) == 0 ? List.of() : List.of(number % 5));
            pack = random.nextInt(10) == 0 ? blob : pack;
            results.add(
                    switch (random.nextInt(8)) {
                        case 0 -> new SavedResult(name, blob);
                        case 1 -> SavedResult.of(name, hash(number), List.of(PACK, blob, PACK));
                        default -> SavedResult.of(new PackedResult(name, hash(number), random.nextInt(999), 7), pack);
                    });
        }
        return results;
    }

    private static String hash(long number) {
        return HexFormat.of().toHexDigits(number).repeat(4);
    }
}
