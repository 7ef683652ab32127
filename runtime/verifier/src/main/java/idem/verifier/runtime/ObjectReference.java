package idem.verifier.runtime;

/** Marks an executor's reference to an active object. It hashes as that object's id does. */
public interface ObjectReference {}
