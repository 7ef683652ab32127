package idem.engine.frames;

/** Marks the class through which the run loop starts a request. Only what stands on its frame can be suspended. */
public interface Dispatcher {}
