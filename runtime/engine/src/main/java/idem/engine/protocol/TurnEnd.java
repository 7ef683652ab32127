package idem.engine.protocol;

/**
 * A wired object as one of its turns left it, between requests.
 *
 * @param sent how many requests it has sent in this incarnation of its shard, and {@code sentHash} their hash
 * @param timeUs by the run's clock
 */
public record TurnEnd(int object, long served, long history, long sent, long sentHash, long timeUs) {}
