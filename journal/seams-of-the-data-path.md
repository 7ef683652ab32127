# The seams of the next data path

These are the interfaces between the five tracks of [the plan](plan-for-speed.md). They are a design. [What was built](stubs-as-cursors.md) keeps an object for each end of a channel, and so has no rows. Each belongs to the track that implements it, and is changed only together with its callers.
Where there is one implementation, make it a final class once the old one has gone. All but `BlockPool` and `Families` belong to one shard, and are used only on its worker.

A *slot* is an object's place in its shard, and a *row* is a channel's place in `SendTable` or `ReceiveTable`. A *block* is an address, and 0 is none.
Each table writes and reads its own part of a checkpoint. Notes, such as credit, still leave through `BatchAssembler`.

## Implemented by Sending

```java
/** A shard's blocks, in pages from the node's BlockPool. A block has one holder, and never moves while a cursor is open on it. */
public interface Blocks {
    int NEXT = 0, USED = 2, FORM = 3, STAMP = 4, START = 5, START_HASH = 7, MENTION = 9, ENTRIES = 10;

    long allocate(int entryWords);
    int[] array(long block); // The offset is (int) block.
    void free(long block); // Also releases its mention.
    boolean isInSparsePage(long block); // Its holder then copies it, between turns.
    long heldBytes();
}

/** Keeps the futures that blocks mention. Slot 0 is none. */
public interface Mentions {
    int hold(Cell only);
    int hold(Cell[] inOrder);
    Cell find(int mention, long caller, long number);
    void forEach(int mention, Consumer<Cell> action);
}

public interface Sends {
    Stub reference(int slot, Channel channel, Protocol protocol);
    void reply(int slot, long caller, long number, WordList value);

    void beginTurn(int slot);
    /** Closes the turn's cursors, and delivers its calls to itself. Returns a row that is past its credit, or -1. */
    int endTurn();
    /** Hands over all that closed turns wrote. Serving calls it after 64 turns, at 4 MiB, and before it runs dry or a slice ends. */
    void seal();
    long unsealedBytes();

    /** Says whether the row is still past its credit. If so, its sender is woken when that changes. */
    boolean awaitCredit(int row);
    void credit(int row, int fromShard, long limit);
    void halted(int row, long position);
    /** Answers a receiver that doubts the channel, if it is level. */
    void hear(int fromShard, CatchUp.Mark mark);
    long imbalance();

    /** For a family: ends a stretch of sends. Returns false if a follower must wait, and then wakes it later. */
    boolean reachPoint(int slot);
}
```

## Implemented by Receiving

```java
/** What Sending calls for a receiver in the same shard. */
public interface Deliveries {
    int rowOf(Channel channel); // A wired channel's row is in the plan, so this is for replies and children.
    void append(int row, long firstBlock, long lastBlock, int positions); // Takes the blocks over.
    void mark(int row, long key);
}

public interface Queues {
    /** Opens the row's first entry, or at most so many requests of its first run. If it is empty, its object is woken when it is not. */
    boolean open(int row, int mostRequests, Cursor into);
    /** Removes what was begun, and gives any credit that is due. */
    void close(int row, int requestsBegun);
    /** Returns the row to open next for a merged object. It may be that of a sorted round. */
    int nextOfMerge(int slot);
    int rowFrom(int slot, long sender); // Or -1.
    void discard(int slot);

    /** For running on demand: whether a local receiver has run dry, or one of its own inboxes holds half of the credit last given. */
    boolean isInDemand(int slot);
}

/** One for each shard. The i-th request is at first + i * stride, or, in a sorted round, at index[2 * i], from sender index[2 * i + 1]. */
public final class Cursor extends WordReader {
    public int code, first, count, stride;
    public int @Nullable [] index;
    public long sender;
    public @Nullable Cell future;
}

/** What Checkpoints calls. */
public interface QueueImages {
    /** Counts the unserved bytes from lower ranks that have no stamp of this epoch. It walks nothing. */
    long bytesToStore(int epoch);
    /** Leaves out each queue from its first block with that stamp, or nothing if it is 0. Says whether it did, and marks those groups as changed. */
    boolean write(CheckpointParticipant.Draft draft, int stampToLeaveOut);
    /** The census's sum over channels. It is kept as positions change. */
    long imbalance();
}
```

## Implemented by Serving

```java
public interface Turns {
    void wake(int slot);
    /** As wake, but its words are in the cache, so it goes next. */
    void feed(int slot);
    /** Ends the running object's run after this request, and has it suspended at its next poll. */
    void holdBack();
    Cell newFuture(int slot, String callee, String method, boolean halted);
}

/** What Checkpoints reads. A group is 256 slots, and any change to their objects or rows is a change to it. */
public interface ObjectGroups {
    int groups();
    /** Grows with each change. Checkpoints compares it with that of the image that it builds on, so reading it clears nothing. */
    long version(int group);
    long[] counters(int group);
    @Nullable Object heapOf(int slot); // State, statics and frames, as ObjectHeap gives them.
}
```

## Implemented by Checkpoints

```java
/** Added to Links. A receiver is a shard of the plan, and stands for its whole family. */
ByteWriter logTo(int receiver);
void send(int receiver, List<FutureName> unsettled);
void sendNotes(int member, OptionalLong creditSlackNs);
boolean leavesMachine(int receiver);
void follow(List<Owner> owners, Families families); // Copies a parent's log for a fork.

/** Comes with each batch. A repeated one has had its notes applied before the checkpoint. */
public record BatchOrigin(int shard, int stamp, boolean repeated) {}
```

## Implemented by Cluster

```java
/** Part of Course. It is immutable, and changes only with the epoch. */
public interface Families {
    int[] members(int shard); // Just that shard, if it has no copies.
    int lead(int shard);
    /** Lists the members that were forked from this one since the checkpoint of that epoch. */
    int[] forkedSince(int member, int epoch);
    /** Says whether that member sends to the receiver's family. */
    boolean isInShare(int member, int receiver);
    int[] speakers(int sender, int receiver); // One, or a lead and its standby.
    /** The latest epoch in which a shard got an owner or became a lead. */
    int latestChange();
}

record Fork(int epoch, int parent, int node, int[] share, boolean standby) implements RunCommand {}
record Dismiss(int epoch, int member) implements RunCommand {} // If that was the lead, its standby leads.
```

The plan, which Receiving owns, gains `rowOf(sender, receiver)`, `rank(shard)`, `mayBeCopied(shard)` and the first `Families`. The verifier gains `CheckedProgram.mayBeCopied(Class<?>)`.
Only the build that began a run reads its plan, batches and checkpoints, so their layouts need no migration. `ExecutionState` and `RunCommand` are stored, and get new tags.
