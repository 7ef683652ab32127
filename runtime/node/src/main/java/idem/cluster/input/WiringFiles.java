package idem.cluster.input;

import idem.api.InvalidInputException;
import idem.api.spi.Gzip;
import idem.cluster.transport.Sha256;
import idem.engine.ports.BlobRef;
import idem.engine.ports.BucketRange;
import idem.engine.ports.ChunkedBlob;
import idem.engine.wire.RecordCodec;
import idem.verifier.input.FileContent;
import idem.verifier.input.RandomAccessInput;
import idem.verifier.input.RunInput;
import idem.verifier.input.UnreadableInputError;
import idem.verifier.stored.Tag;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * Says where the cluster has the files that a run's wiring opened, so that a later build can run that again.
 *
 * @param names of all the input's files, opened or not
 * @param handedOver as {@link idem.engine.plan.Plan#input}, where a gzip file is unpacked
 * @param ranges where each other file, and each gzip file as it was stored, lies in {@code joined}
 * @param joined the chunks of those files, one after another, since they may be many and small
 * @param apart the chunks of the large files that only the wiring read, which are not joined, and of each object that stays in a bucket
 */
public record WiringFiles(
        @Tag(1) List<String> names,
        @Tag(2) SortedMap<String, List<BlobRef>> handedOver,
        @Tag(3) SortedMap<String, Range> ranges,
        @Tag(4) List<BlobRef> joined,
        @Tag(5) SortedMap<String, List<BlobRef>> apart) {

    public static final RecordCodec<WiringFiles> CODEC = RecordCodec.of(WiringFiles.class);

    public record Range(@Tag(1) long start, @Tag(2) long size) {}

    /** Returns the input as the first wiring saw it. */
    public RandomAccessInput open(Function<BlobRef, byte[]> fetch) {
        var fetched = new FetchedChunks(fetch);
        return new RandomAccessInput() {
            @Override
            public List<String> files() {
                return names;
            }

            @Override
            public FileContent open(String file) {
                return contentOf(file, fetched);
            }
        };
    }

    /** Returns the same with just the files that a wiring has handed over, as far as it has their chunks. Nodes unpack a gzip object for themselves. */
    public WiringFiles handingOver(RunInput wired) {
        SortedMap<String, List<BlobRef>> chunks = new TreeMap<>();
        wired.files().forEach((name, file) -> {
            if (handedOver.containsKey(name)) {
                chunks.put(name, handedOver.get(name));
            } else {
                inBucket(name)
                        .ifPresent(object -> chunks.put(name, Gzip.isItsName(name) ? unpacked(object, file) : object));
            }
        });
        return new WiringFiles(names, chunks, ranges, joined, apart);
    }

    /** Says which of the files that a wiring of this input has handed over is not what its objects would read, if any. */
    public Optional<String> objectionTo(RunInput wired, Function<BlobRef, byte[]> fetch) {
        var fetched = new FetchedChunks(fetch);
        return wired.files().entrySet().stream()
                .filter(file -> handedOver.containsKey(file.getKey()))
                .filter(file ->
                        !isMadeOf(Objects.requireNonNull(handedOver.get(file.getKey())), file.getValue(), fetched))
                .map(file -> "its objects would read other bytes than its wiring as " + file.getKey())
                .findFirst();
    }

    private Optional<List<BlobRef>> inBucket(String file) {
        return Optional.ofNullable(apart.get(file))
                .filter(chunks -> !ranges.containsKey(file)
                        && !chunks.isEmpty()
                        && chunks.stream().allMatch(BlobRef::isInBucket));
    }

    private static List<BlobRef> unpacked(List<BlobRef> object, FileContent content) {
        BucketRange source = Objects.requireNonNull(object.getFirst().source());
        long packedSize = object.stream().mapToLong(BlobRef::size).sum();
        return LongStream.iterate(
                        0, start -> start < Math.max(1, content.size()), start -> start + ChunkedBlob.CHUNK_BYTES)
                .mapToObj(start -> {
                    byte[] bytes = content.read(start, (int) Math.min(ChunkedBlob.CHUNK_BYTES, content.size() - start));
                    return new BlobRef(Sha256.of(bytes), bytes.length, List.of(), source.unpackedAt(start, packedSize));
                })
                .toList();
    }

    private static boolean isMadeOf(List<BlobRef> chunks, FileContent file, FetchedChunks fetched) {
        return (file instanceof ChunkedFile stored && stored.chunks().equals(chunks))
                || file.sha256().equals(fileOf(chunks, fetched).sha256());
    }

    private FileContent contentOf(String file, FetchedChunks fetched) {
        Range range = ranges.get(file);
        if (range != null) {
            return new Slice(fileOf(joined, fetched), range.start(), range.size());
        }
        List<BlobRef> chunks = Gzip.isItsName(file) ? apart.get(file) : handedOver.getOrDefault(file, apart.get(file));
        if (chunks != null) {
            return fileOf(chunks, fetched);
        }
        if (names.contains(file)) {
            throw new UnreadableInputError(
                    file,
                    "is not in the cluster, since its first wiring did not read it, or its build kept only 256 MiB of such files");
        }
        throw new InvalidInputException(file, "no such file in the input");
    }

    private static FileContent fileOf(List<BlobRef> chunks, FetchedChunks fetched) {
        return new ChunkedFile(
                chunks,
                (chunk, position, into, offset, length) ->
                        fetched.read(chunks.get(chunk), position, into, offset, length));
    }

    private record Slice(FileContent whole, long start, long size) implements FileContent {
        @Override
        public void read(long position, byte[] into, int offset, int length) {
            whole.read(start + position, into, offset, length);
        }
    }
}
