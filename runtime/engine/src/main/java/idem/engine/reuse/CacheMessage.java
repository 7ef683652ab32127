package idem.engine.reuse;

import idem.engine.wire.PacketKind;
import idem.engine.wire.RecordCodec;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** What the hosts of a run say to each other about its bases' replies. Any of it may be lost or repeated. */
public sealed interface CacheMessage {
    RecordCodec<CacheMessage> CODEC = RecordCodec.of(CacheMessage.class);

    default byte[] toPacket() {
        return PacketKind.CACHE.wrap(CODEC.encode(this));
    }

    /** Asks for a {@link Catalogue}. */
    record Survey() implements CacheMessage {}

    /**
     * What a node's disk has, in the terms of a {@link Query}.
     *
     * @param callers in ascending order
     */
    record Catalogue(Map<Long, Long> costNsByFunction, int[] callers) implements CacheMessage {
        boolean mayHave(long function, int caller) {
            return costNsByFunction.containsKey(function) && Arrays.binarySearch(callers, caller) >= 0;
        }
    }

    record Question(long number, long[] prefixes) implements CacheMessage {}

    /** Has bytes for each of the question's first prefixes, as far as they fit. They are empty where nothing was found. */
    record Answer(long number, List<byte[]> replies) implements CacheMessage {}
}
