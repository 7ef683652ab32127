package idem.cluster.consensus.ratis;

import idem.engine.wire.RecordCodec;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.BytesValue;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.function.CheckedFunction;
import org.jspecify.annotations.Nullable;

/**
 * Carries an entry that is too large for one call. Each time that Ratis offers the entry, one part of it goes with a heartbeat, and
 * Ratis hears that the follower is where it was. So a slow link shows progress to both ends, however large the entry is. With the
 * last part the follower appends the whole, as if it had come at once. It is thread-safe.
 */
final class EntryParts {
    private static final RecordCodec<Part> PARTS = RecordCodec.of(Part.class);
    private static final RecordCodec<Receipt> RECEIPTS = RecordCodec.of(Receipt.class);

    /** Tells entries apart even if two histories have the same term and index. */
    private record Key(long leaderTerm, long index, int size, int hash) {}

    private record Part(byte[] heartbeat, Key entry, int offset, byte[] bytes) {}

    /** Says how much of the entry the follower holds. If that is all, the {@code reply} is to its append. */
    private record Receipt(int heldBytes, byte[] reply) {}

    private record Progress(Key entry, int heldBytes) {}

    private final Map<ByteString, Progress> byFollower = new ConcurrentHashMap<>();
    private @Nullable Key arriving;
    private ByteString arrived = ByteString.EMPTY;

    /** A reply, and the request that it answers, which has the entry only if the follower has been given all of it. */
    record Exchange(AppendEntriesRequestProto request, AppendEntriesReplyProto reply) {}

    static boolean areNeededFor(AppendEntriesRequestProto request) {
        return request.getEntriesCount() == 1 && request.getEntries(0).getSerializedSize() > RatisSettings.CALL_BYTES;
    }

    /** Sends the next part of the only entry of a request. */
    Exchange send(AppendEntriesRequestProto request, CheckedFunction<MessageLite, byte[], IOException> call)
            throws IOException {
        LogEntryProto entry = request.getEntries(0);
        ByteString whole = entry.toByteString();
        var key = new Key(request.getLeaderTerm(), entry.getIndex(), whole.size(), whole.hashCode());
        ByteString follower = request.getServerRequest().getReplyId();
        Progress known = byFollower.get(follower);
        int offset = known != null && known.entry.equals(key) ? known.heldBytes : 0;
        AppendEntriesRequestProto heartbeat = request.toBuilder().clearEntries().build();
        ByteString next = whole.substring(offset, Math.min(whole.size(), offset + RatisSettings.CALL_BYTES));

        Receipt receipt = RECEIPTS.decode(unwrapped(
                call.apply(wrapped(PARTS.encode(new Part(heartbeat.toByteArray(), key, offset, next.toByteArray()))))));

        AppendEntriesReplyProto reply = AppendEntriesReplyProto.parseFrom(receipt.reply);
        if (receipt.heldBytes == whole.size()) {
            byFollower.remove(follower);
            return new Exchange(request, reply);
        }
        byFollower.put(follower, new Progress(key, receipt.heldBytes));
        // The answer to a heartbeat names the end of the follower's log, which may be an earlier leader's entries.
        return new Exchange(
                heartbeat,
                reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS
                        ? reply.toBuilder().setNextIndex(entry.getIndex()).build()
                        : reply);
    }

    /** Takes a part, has {@code append} deal with its heartbeat, or with the entry once that is whole, and returns the answer. */
    MessageLite receive(
            byte[] body, CheckedFunction<AppendEntriesRequestProto, AppendEntriesReplyProto, IOException> append)
            throws IOException {
        Part part = PARTS.decode(unwrapped(body));
        ByteString held = add(part);
        AppendEntriesRequestProto.Builder request = AppendEntriesRequestProto.parseFrom(part.heartbeat).toBuilder();
        if (held.size() == part.entry.size) {
            if (held.hashCode() != part.entry.hash) {
                throw new IOException("the parts of entry " + part.entry.index + " don't fit together");
            }
            request.addEntries(LogEntryProto.parseFrom(held));
        }
        return wrapped(RECEIPTS.encode(
                new Receipt(held.size(), append.apply(request.build()).toByteArray())));
    }

    /** Every other call and answer between replicas is a message of Protocol Buffers too. */
    private static MessageLite wrapped(byte[] bytes) {
        return BytesValue.of(ByteString.copyFrom(bytes));
    }

    private static byte[] unwrapped(byte[] message) throws IOException {
        return BytesValue.parseFrom(message).getValue().toByteArray();
    }

    /** Returns all that has come of a part's entry. A part that does not come next, as after a lost answer or a restart, adds nothing. */
    private synchronized ByteString add(Part part) {
        ByteString held = part.entry.equals(arriving) ? arrived : ByteString.EMPTY;
        if (part.offset == held.size()) {
            held = held.concat(ByteString.copyFrom(part.bytes));
        }
        boolean isOver = held.size() >= part.entry.size;
        arriving = isOver ? null : part.entry;
        arrived = isOver ? ByteString.EMPTY : held;
        return held;
    }
}
