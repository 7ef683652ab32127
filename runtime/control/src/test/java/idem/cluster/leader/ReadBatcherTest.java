package idem.cluster.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReadBatcherTest {
    private final List<CompletableFuture<Boolean>> confirmations = new ArrayList<>();
    private final ReadBatcher reads = new ReadBatcher(() -> {
        confirmations.add(new CompletableFuture<>());
        return confirmations.getLast();
    });

    @Test
    void readsShareOnlyAConfirmationThatBeganAfterThem() {
        var first = reads.confirm();
        var second = reads.confirm();
        var third = reads.confirm();
        confirmations.getFirst().complete(true);
        assertThat(first).isCompleted();
        assertThat(second).isNotDone();

        confirmations.get(1).completeExceptionally(new IOException("deposed"));
        assertThat(second).isCompletedExceptionally();
        assertThat(third).isCompletedExceptionally();
        assertThat(confirmations).hasSize(2);

        assertThat(reads.confirm()).isNotDone();
        assertThat(confirmations).hasSize(3);
    }
}
