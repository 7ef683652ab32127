package idem.api.data;

/**
 * How a stage's elements are divided. They are in numbered <em>blocks</em>, one after another. Those after a shuffle are also called
 * buckets. Block {@code b} belongs to worker {@code b % workers}, and nothing else depends on the number of workers.
 *
 * @param shift how many low bits of a row's place don't count for its bucket
 */
record Shape(Head head, int blocks, int shift, int workers) {
    /** Returns the first of a worker's blocks that is not before {@code block}. */
    int firstOf(int worker, int block) {
        return block + Math.floorMod(worker - block, workers);
    }

    /** Returns the first block of the stage before that has rows for the buckets from {@code bucket} on. */
    int firstFed(int bucket) {
        return head == Head.SAMPLE ? bucket : 0;
    }

    /** Returns the end of those of its {@code feedBlocks} that have rows for the buckets up to {@code bucket}. */
    int endFed(int bucket, int feedBlocks) {
        return head == Head.SAMPLE ? bucket : feedBlocks;
    }
}
