package idem.engine.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SeekerTest {
    private final List<CacheMessage> sent = new ArrayList<>();
    private final Seeker seeker = new Seeker(() -> List.of(4), (_, message) -> sent.add(message), 0);

    @Test
    void aLostAnswerCostsLessThanASecond() {
        CompletableFuture<Lookup> lookup = ask();

        tick(40);
        assertThat(sent).singleElement().isInstanceOf(CacheMessage.Question.class);
        var answer = new CacheMessage.Answer(((CacheMessage.Question) sent.getFirst()).number(), List.of(new byte[9]));
        seeker.hear(answer);
        seeker.hear(answer);

        assertThat(lookup.resultNow().offers()).hasSize(1);
    }

    @Test
    void aSilentNodeIsAskedOnlyAFewTimes() {
        CompletableFuture<Lookup> lookup = ask();

        tick(250);

        assertThat(sent).hasSize(4);
        assertThat(lookup.resultNow().offers()).isEmpty();
    }

    /** All that is sent meanwhile is lost. */
    private CompletableFuture<Lookup> ask() {
        CompletableFuture<Lookup> lookup = seeker.find(List.of(new Query(1, 2, 3)));
        seeker.hear(4, new CacheMessage.Catalogue(Map.of(2L, 1L), new int[] {3}));
        sent.clear();
        return lookup;
    }

    private void tick(int times) {
        for (int left = times; left > 0; left--) {
            seeker.tick();
        }
    }
}
