package idem.engine.reuse;

/**
 * Where a task's reply is filed.
 *
 * @param prefix the first bytes of its key
 * @param function the {@link TaskCode#brief} of its function alone
 * @param caller a hash of the name of the object that started it, which stays when the objects are cut into other shards
 */
public record Query(long prefix, long function, int caller) {
    /** Returns where something else of the same task is filed. */
    public Query withKey(TaskKeys.Key key) {
        return new Query(Hashing.prefixOf(key.sha256), function, caller);
    }
}
