package idem.testkit.simulation;

import idem.engine.ports.BlobRef;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import idem.verifier.outcome.Outcome;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks P2 against the modelled disks. */
record SavedForGood(Storage storage) implements Checker {
    @Override
    public void committed(RunState before, @Nullable RunCommand command, RunState after, Consumer<String> breach) {
        List<SavedResult> earlier = before.results();
        List<SavedResult> now = after.results();
        if (now.size() < earlier.size() || !now.subList(0, earlier.size()).equals(earlier)) {
            breach.accept("of " + earlier.size() + " saved results, some have been lost or changed");
            return;
        }
        for (SavedResult result : now.subList(earlier.size(), now.size())) {
            if (!result.chunks().stream().allMatch(storage::hasBeenOnQuorum)) {
                breach.accept(result.name() + " counts as saved, but has not been synced on a quorum");
            }
        }
    }

    @Override
    public void stopped(RunState last, @Nullable Outcome outcome, Consumer<String> breach) {
        last.results().stream()
                .filter(result -> !isWhole(result))
                .forEach(result -> breach.accept("the saved result " + result.name() + " is on no disk"));
    }

    private boolean isWhole(SavedResult result) {
        var content = new ByteArrayOutputStream();
        for (BlobRef chunk : result.chunks()) {
            byte[] bytes = storage.read(chunk);
            if (bytes == null) {
                return false;
            }
            content.writeBytes(bytes);
        }
        int start = result.slice() == null ? 0 : result.slice().offset();
        int end = result.isPacked() ? start + (int) result.size() : content.size();
        return Storage.sha256(Arrays.copyOfRange(content.toByteArray(), start, end))
                .equals(result.sha256());
    }
}
