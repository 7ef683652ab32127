package idem.fuzzer.maze;

import idem.api.Future;

/** A future that may be waited for in any round after {@code round}. */
public record HeldFuture(int round, Future<Value> future) {}
