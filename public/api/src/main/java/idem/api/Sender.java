package idem.api;

import idem.api.spi.Activity;

/**
 * Names an object as a source of requests, for {@link Selective} and {@link Idem#serve}. It comes from {@link
 * Wiring#sender}. Unlike a reference it can't be called, so holding one adds no edge to the graph.
 *
 * @param id the object's place in the wiring order
 */
public record Sender(int id) {
    @Override
    public int hashCode() {
        Activity.noteId();
        return id;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Sender that && id == that.id;
    }

    @Override
    public String toString() {
        Activity.noteId();
        return "Sender[id=" + id + "]";
    }
}
