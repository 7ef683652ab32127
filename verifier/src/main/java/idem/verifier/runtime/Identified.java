package idem.verifier.runtime;

/** Marks the program's own classes, which the rewrites have given a stable identity. */
public interface Identified {}
