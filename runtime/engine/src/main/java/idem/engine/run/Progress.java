package idem.engine.run;

import idem.verifier.program.Steps;

/**
 * Live counts for status. They can step back after a recovery, so nothing is decided by them.
 *
 * @param tasks those that shards have finished since they came to where they are
 * @param steps what the program itself reports
 */
public record Progress(long objects, long requests, long tasks, Steps steps) {
    public static final Progress NONE = new Progress(0, 0, 0, Steps.NONE);

    public Progress plus(Progress other) {
        return new Progress(
                objects + other.objects, requests + other.requests, tasks + other.tasks, steps.plus(other.steps));
    }
}
