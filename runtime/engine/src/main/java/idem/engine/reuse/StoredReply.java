package idem.engine.reuse;

/** A task's reply, a piece of one, or a piece of a tape, with the query that is to find it. */
public record StoredReply(Query query, SealedReply reply) {}
