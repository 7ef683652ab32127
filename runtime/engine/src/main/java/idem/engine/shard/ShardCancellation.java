package idem.engine.shard;

/** Unwinds the program code of a shard that is no longer wanted. No handler of the program's sees it. */
public final class ShardCancellation extends Error {
    ShardCancellation() {
        super("the shard was dismissed", null, false, false);
    }
}
