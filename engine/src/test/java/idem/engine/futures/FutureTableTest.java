package idem.engine.futures;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.calls.Values;
import idem.engine.wire.WordBuffer;
import idem.engine.wire.WordCursor;
import java.util.List;
import org.junit.jupiter.api.Test;

class FutureTableTest {
    private static final FutureName NAME = new FutureName(7, 0);

    /** A deadlock's report names the request, and must be the reference's whatever was replayed. */
    @Test
    void aHomeThatHasYetToRepeatACallDoesNotMakeOthersForgetIt() {
        FutureTable holder = table(false);
        Cell known = holder.mention(NAME, "book", "total");
        String origin = known.origin();
        var words = new WordBuffer();
        CellWriter writer = CellWriter.forMessage();
        writer.add(table(true).named(NAME));
        writer.writeTo(words);

        Cell[] read = holder.absorb(new WordCursor(words.toBytes()));

        assertThat(read).containsExactly(known);
        assertThat(known.origin()).isEqualTo(origin);
    }

    private static FutureTable table(boolean home) {
        var values = new Values(FutureTableTest.class.getClassLoader(), List.of());
        return new FutureTable(values, _ -> home, new Deaf(), _ -> {});
    }

    private static final class Deaf implements FutureTable.Listener {
        @Override
        public void wanted(FutureName name) {}

        @Override
        public void noLongerWanted(FutureName name) {}

        @Override
        public void released(FutureName name) {}

        @Override
        public void available(Cell cell) {}
    }
}
