package idem.engine.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.run.Owner;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NewOwnersTest {
    private final List<Owner> dealt = IntStream.range(0, 4400)
            .mapToObj(shard -> new Owner(shard % 595, 2))
            .toList();

    @Test
    void theFirstViewNamesEveryShardInFewBytes() {
        NewOwners first = NewOwners.since(0, dealt);
        assertThat(first.after(0).values()).containsExactlyElementsOf(dealt);
        assertThat(first.packed().length).isLessThan(1000);
    }

    @Test
    void aLaterViewNamesOnlyWhatTheHostLacks() {
        List<Owner> moved = new ArrayList<>(dealt);
        moved.set(7, new Owner(600, 9));
        moved.set(4000, new Owner(3, 5));
        assertThat(NewOwners.since(2, moved).after(2))
                .containsExactly(Map.entry(7, moved.get(7)), Map.entry(4000, moved.get(4000)));
        assertThat(NewOwners.since(2, moved).after(5)).containsOnlyKeys(7);
        assertThat(NewOwners.since(9, moved).after(0)).isEmpty();
    }
}
