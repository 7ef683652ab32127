package idem.cluster.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RoundBatcherTest {
    private final List<CompletableFuture<Boolean>> confirmations = new ArrayList<>();
    private final RoundBatcher reads = new RoundBatcher(() -> {
        confirmations.add(new CompletableFuture<>());
        return confirmations.getLast();
    });

    @Test
    void readsShareOnlyAConfirmationThatBeganAfterThem() {
        var first = reads.next();
        var second = reads.next();
        var third = reads.next();
        confirmations.getFirst().complete(true);
        assertThat(first).isCompleted();
        assertThat(second).isNotDone();

        confirmations.get(1).completeExceptionally(new IOException("deposed"));
        assertThat(second).isCompletedExceptionally();
        assertThat(third).isCompletedExceptionally();
        assertThat(confirmations).hasSize(2);

        assertThat(reads.next()).isNotDone();
        assertThat(confirmations).hasSize(3);
    }
}
