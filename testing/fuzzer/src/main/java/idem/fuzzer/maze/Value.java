package idem.fuzzer.maze;

import idem.api.Future;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What requests and replies carry. */
public sealed interface Value {
    record Num(long value) implements Value {}

    record Many(List<HeldFuture> held, int[] padding) implements Value {}

    record Text(String text, byte[] bytes, Optional<Value> more) implements Value {}

    record Keyed(Map<Future<Value>, Integer> rounds, Set<Long> numbers) implements Value {}

    record Wrapped(int round, Future<Future<Value>> future) implements Value {}

    record Lent(int round, Future<Table> future) implements Value {}

    /** It is only ever read, so the objects on a node share it. */
    record Table(long[] first, long[] second, long stamp) {}
}
