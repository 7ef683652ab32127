package idem.api.data;

/** An object that a stage sends its rows to. It takes them in the order of their blocks: see {@link Feed}. */
interface Inlet {
    /**
     * Takes its share of a batch, which may be empty.
     *
     * @param batchBytes the size of the whole batch, from which every receiver knows what all of them have been sent
     */
    void take(Rows rows, long batchBytes, boolean endsBlock);
}
