package idem.engine.insight;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.wire.RecordCodec;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SummaryBuilderTest {
    private static final int OBJECTS = 48_000;

    @Test
    void sixHundredSummariesAddUpToTheSummaryOfAll() {
        ObjectSummary whole = objectSummaryOf(IntStream.range(0, OBJECTS));
        ObjectSummary summed = ObjectSummary.sum(IntStream.range(0, 600)
                .mapToObj(node -> objectSummaryOf(IntStream.range(0, OBJECTS).filter(id -> id % 600 == node)))
                .toList());

        assertThat(summed).usingRecursiveComparison().ignoringFields("awaited").isEqualTo(whole);
        assertThat(summed.total().objects()).isEqualTo(OBJECTS);
        assertThat(summed.busiest().getFirst().name()).isEqualTo("object-47999");
        assertThat(summed.awaited().getFirst()).isEqualTo(new Awaited("the hub", OBJECTS / 4));
        assertThat(RecordCodec.of(ObjectSummary.class).encode(summed)).hasSizeLessThan(4096);
    }

    @Test
    void aCommonCauseIsFoundBehindAnyNumberOfRareOnes() {
        var tally = new SummaryBuilder();
        List<ObjectView> objects =
                IntStream.range(0, OBJECTS).mapToObj(SummaryBuilderTest::object).toList();
        objects.stream().filter(object -> !object.cause().equals("the hub")).forEach(tally::add);
        objects.stream().filter(object -> object.cause().equals("the hub")).forEach(tally::add);

        Awaited most = tally.objectSummary().awaited().getFirst();
        assertThat(most.what()).isEqualTo("the hub");
        assertThat(most.waiters()).isBetween(OBJECTS / 4L - 10, OBJECTS / 4L);
    }

    private static ObjectSummary objectSummaryOf(IntStream ids) {
        var tally = new SummaryBuilder();
        ids.mapToObj(SummaryBuilderTest::object).forEach(tally::add);
        return tally.objectSummary();
    }

    private static ObjectView object(int id) {
        return new ObjectView(
                "object-" + id,
                "Class" + id % 3,
                ObjectActivity.AWAITING_SENDER,
                id / 600 % 4 == 0 ? "the hub" : "object-" + (id + 1),
                "Model.java:" + id % 2,
                0,
                id,
                id % 1000);
    }
}
