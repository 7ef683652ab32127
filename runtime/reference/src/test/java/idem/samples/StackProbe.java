package idem.samples;

import idem.corpus.Scenario;

/** Tries to publish how deep the stack is, through both a catch and a finally. */
public final class StackProbe extends Scenario {
    private int depth;

    @Override
    @SuppressWarnings("finally")
    public Object compute() {
        try {
            descend();
        } finally {
            return depth;
        }
    }

    private void descend() {
        try {
            depth++;
            descend();
        } catch (Throwable overflow) {
            depth--;
        }
    }
}
