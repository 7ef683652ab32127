package idem.fuzzer.maze;

import idem.api.Future;
import idem.api.Merged;

/** What any object of a maze can be asked. A request starts with its key, by which a merged receiver orders it. */
public interface Peer {
    void start(int key);

    void step(int key);

    void end(long key, int from);

    void flatInt(int key, int round);

    void flatLong(long key, int round, double x, boolean b);

    void flatFuture(long key, Future<Value> future, int label, int round);

    void tell(long key, int round, Value value);

    Future<Value> ask(long key, int round, Value value);

    Future<Value> askFlat(long key, int round, long x);

    Future<Value.Table> table(long key, int round, int size);

    interface Merging extends Peer, Merged {}
}
