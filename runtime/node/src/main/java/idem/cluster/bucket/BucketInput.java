package idem.cluster.bucket;

import idem.api.InvalidInputException;
import idem.cluster.client.ClusterException;
import idem.cluster.input.ChunkedFile;
import idem.cluster.input.FetchedChunks;
import idem.engine.ports.BlobRef;
import idem.verifier.input.FileContent;
import idem.verifier.input.RandomAccessInput;
import idem.verifier.input.UnreadableInputError;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/** The objects under a prefix, as the nodes have hashed them. They stay in their bucket, and only what the client itself reads is fetched, through a node. */
public final class BucketInput implements RandomAccessInput {
    private static final int OBJECTS_AT_ONCE = 256;

    /** Every node holds the plan, which names each chunk. An input with more of the finest gets the coarsest. */
    private static final int MOST_FINE_CHUNKS = 65_536;

    private final Map<String, FileContent> byName = new TreeMap<>();

    private BucketInput(BucketClient client, Place folder) {
        List<BucketRequest.Hash> objects = client.list(folder);
        if (objects.isEmpty()) {
            throw new InvalidInputException(
                    folder.toString(), "has nothing under it; give --input the prefix of the input's files");
        }
        var fetched = new FetchedChunks(client::fetch);
        List<Map.Entry<String, BucketClient.Pinned>> files = objects.stream()
                .gather(Gatherers.mapConcurrent(
                        OBJECTS_AT_ONCE,
                        object -> Map.entry(
                                object.place().key().substring(folder.key().length()), client.pin(object))))
                .toList();
        boolean isFine = files.stream()
                        .mapToLong(file -> file.getValue().cuts().getLast().size())
                        .sum()
                <= MOST_FINE_CHUNKS;
        files.forEach(file -> byName.put(file.getKey(), contentOf(file.getKey(), file.getValue(), isFine, fetched)));
        if (!client.list(folder).equals(objects)) {
            throw new InvalidInputException(
                    folder.toString(), "changed while it was read; try again once it is written");
        }
    }

    /**
     * Has the nodes hash what is under {@code s3://BUCKET/PREFIX}, or returns nothing if they may not read it.
     *
     * @param onRefusal hears why not, if they may read other places
     */
    public static Optional<RandomAccessInput> at(String place, BucketClient client, Consumer<String> onRefusal) {
        return Place.folder(place).flatMap(folder -> {
            Optional<BucketAnswer.NotAllowed> refusal = client.objectionTo(folder);
            refusal.filter(BucketAnswer.NotAllowed::allowsOthers).ifPresent(answer -> onRefusal.accept(answer.why()));
            return refusal.isPresent() ? Optional.empty() : Optional.of(new BucketInput(client, folder));
        });
    }

    @Override
    public List<String> files() {
        return List.copyOf(byName.keySet());
    }

    @Override
    public FileContent open(String file) {
        FileContent content = byName.get(file);
        if (content == null) {
            throw new InvalidInputException(file, "no such file in the input");
        }
        return content;
    }

    private static FileContent contentOf(
            String name, BucketClient.Pinned object, boolean isFine, FetchedChunks fetched) {
        List<BlobRef> chunks = isFine ? object.cuts().getLast() : object.cuts().getFirst();
        return new ChunkedFile(object.sha256(), chunks, (chunk, position, into, offset, length) -> {
            try {
                fetched.read(chunks.get(chunk), position, into, offset, length);
            } catch (ClusterException e) {
                throw new UnreadableInputError(name, e);
            }
        });
    }
}
