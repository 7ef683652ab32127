package idem.engine.run;

/** Live counts for status. They can step back after a recovery, so nothing is decided by them. */
public record Progress(long objects, long requests) {}
