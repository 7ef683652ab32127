package idem.engine.insight;

/**
 * What a shard is using a core for.
 *
 * @param object the name of the one that is running, and {@code type} its class; both are empty in other stages
 */
public record CoreActivity(Stage stage, String object, String type) {
    public enum Stage {
        /** Taking in what other shards have sent, or sending to them. */
        MESSAGES,
        OBJECTS,
        CHECKPOINT
    }
}
