package idem.examples.oasis;

import idem.api.Future;

/** The total of one kind of loss over the portfolio. */
public interface Report extends LossSink {
    /** {@return a future that is filled once the batch has been added up} */
    Future<Integer> reach(int batch);

    /** Publishes the tables, once the last batch has been added up. */
    void publish(int lastBatch);
}
