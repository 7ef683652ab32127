package idem.engine.plan;

import idem.api.spi.NamedFuture;
import idem.engine.calls.Requests;
import idem.engine.calls.Values;
import idem.engine.calls.WordList;
import idem.engine.partition.Partition;
import idem.engine.snapshot.Externals;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.verifier.program.CheckedProgram;
import idem.verifier.program.WiredObject;
import idem.verifier.program.WiredPublisher;
import idem.verifier.program.WiredReference;
import idem.verifier.program.WiringFuture;
import idem.verifier.program.WiringRequest;
import idem.verifier.runtime.Forwarder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes each shard as the wiring left it. {@code idem.engine.serving.InitialState} reads it.
 *
 * <pre>
 * count | objects:  id, interface, senders, state with static state
 * count | requests: receiver, method, future's number or -1, arguments, numbers of the futures in them
 * count | futures:  number, callee, method       (those mentioned above; on the first shard, all)
 * </pre>
 */
final class InitialImages {
    private final CheckedProgram program;
    private final Values values;
    private final List<List<Integer>> objectsByShard = new ArrayList<>();
    private final List<List<WiringRequest>> requestsByShard = new ArrayList<>();
    private final Map<Long, WiringRequest> requestsByFuture = new HashMap<>();

    InitialImages(CheckedProgram program, Partition partition) {
        this.program = program;
        values = new Values(program.loader(), program.classes().keySet());
        for (int shard = 0; shard < partition.shards(); shard++) {
            objectsByShard.add(new ArrayList<>());
            requestsByShard.add(new ArrayList<>());
        }
        int[] shardOf = partition.shardOf();
        IntStream.range(0, shardOf.length)
                .forEach(id -> objectsByShard.get(shardOf[id]).add(id));
        for (WiringRequest request : program.requests()) {
            requestsByShard.get(shardOf[request.receiver()]).add(request);
            if (request.future() != null) {
                requestsByFuture.put(request.future().number(), request);
            }
        }
    }

    byte[] imageOf(int shard) {
        var out = new ImageWriter(program.statics());
        Set<Long> futures = new TreeSet<>(shard == 0 ? requestsByFuture.keySet() : Set.of());
        var externals = new WiredExternals(futures);
        out.writeInt(objectsByShard.get(shard).size());
        for (int id : objectsByShard.get(shard)) {
            WiredObject object = program.objects().get(id);
            out.writeInt(id);
            out.writeString(object.type().getName());
            out.writeInts(object.senders(), 0, object.senders().length);
            out.writeGraph(new @Nullable Object[] {object.state(), object.statics()}, externals);
        }
        out.writeInt(requestsByShard.get(shard).size());
        requestsByShard.get(shard).forEach(request -> write(request, futures, out));
        out.writeInt(futures.size());
        for (long number : futures) {
            WiringRequest request = Objects.requireNonNull(requestsByFuture.get(number));
            out.writeLong(number);
            out.writeInt(request.receiver());
            out.writeString(request.method().getName());
        }
        return out.finishAsOneBlob();
    }

    private void write(WiringRequest request, Set<Long> futures, ImageWriter out) {
        int method = Requests.numberOf(program.objects().get(request.receiver()).type(), request.method());
        var arguments = new WordList();
        Requests.encode(request.method(), request.arguments(), values, arguments);
        long[] mentioned =
                arguments.futures().stream().mapToLong(NamedFuture::number).toArray();
        out.writeInt(request.receiver());
        out.writeInt(method);
        out.writeLong(request.future() == null ? -1 : request.future().number());
        out.writeInts(arguments.array(), 0, arguments.size());
        out.writeLongs(mentioned);
        for (long number : mentioned) {
            futures.add(number);
        }
    }

    private record WiredExternals(Set<Long> futures) implements Externals {
        @Override
        public boolean isExternal(Class<?> type) {
            return Forwarder.class.isAssignableFrom(type) || type == WiringFuture.class || type == WiredPublisher.class;
        }

        @Override
        public void write(Object object, ImageWriter out) {
            WiredReference reference = WiredReference.behind(object);
            if (reference != null) {
                new External.Reference(
                                reference.id(),
                                object.getClass().getInterfaces()[0].getName(),
                                "")
                        .write(out);
            } else if (object instanceof WiringFuture<?> future) {
                futures.add(future.number());
                new External.Future(future.caller(), future.number()).write(out);
            } else {
                new External.Publisher(((WiredPublisher) object).patterns()).write(out);
            }
        }

        @Override
        public Object read(ImageReader in) {
            throw new UnsupportedOperationException("shards read initial images, with externals of their own");
        }
    }
}
