package idem.api;

/**
 * Names an object as a source of requests, for {@link Selective} and {@link Idem#serve}. It comes from {@link
 * Wiring#sender}. Unlike a reference it can't be called, so holding one adds no edge to the graph.
 *
 * @param id the object's place in the wiring order
 */
public record Sender(int id) {}
