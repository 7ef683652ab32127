package idem.engine.scheduling;

/** What a shard may run in one turn, once it has seen to its mail. */
public enum Work {
    NOTHING,
    OBJECTS,
    TASKS
}
