package idem.engine.reuse;

/**
 * The code that a wired object may run, with that of its tasks and children.
 *
 * @param sha256 in hex
 * @param readsIds whether it asks a {@link idem.api.Sender} for its id, or makes one
 */
public record ObjectCode(String sha256, boolean readsIds) {}
