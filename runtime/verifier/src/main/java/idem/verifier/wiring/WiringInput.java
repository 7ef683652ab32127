package idem.verifier.wiring;

import idem.api.Input;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The input as a program sees it: only while it is being wired, and with nothing of the host showing through. */
final class WiringInput extends Anonymous implements Input {
    private final Input files;
    private final WiringActivity activity;
    private @Nullable UncheckedIOException readFailure;

    WiringInput(Input files, WiringActivity activity) {
        super("input");
        this.files = files;
        this.activity = activity;
    }

    @Override
    public List<String> files() {
        activity.requireOpen();
        return List.copyOf(files.files());
    }

    @Override
    public byte[] bytes(String file) {
        activity.requireOpen();
        try {
            return files.bytes(file);
        } catch (UncheckedIOException e) {
            readFailure = e;
            throw e;
        }
    }

    /** Throws if a read failed. A wiring that caught the failure and went on has built a graph that depends on it. */
    void requireAllRead() {
        if (readFailure != null) {
            throw readFailure;
        }
    }
}
