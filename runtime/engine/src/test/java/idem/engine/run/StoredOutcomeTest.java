package idem.engine.run;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.wire.RecordCodec;
import idem.verifier.outcome.Children;
import idem.verifier.outcome.Outcome;
import idem.verifier.outcome.Thrown;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StoredOutcomeTest {
    @Test
    void anOutcomeThatAnEarlierBuildStoredIsStillRead() {
        byte[] old = HexFormat.of().parseHex("0100" + "01020406" + "0100" + "0100" + "0100");
        assertThat(StoredOutcome.decode(old))
                .isEqualTo(new Outcome(List.of(), new Children(1, 2, 3), Map.of(), List.of(), List.of()));
    }

    @Test
    void whatThrewIsKept() {
        Thrown thrown = Thrown.byTask(0, "book", 3, "java.lang.Error");
        var outcome = new Outcome(List.of(), Children.NONE, Map.of(), List.of(), List.of(), thrown);
        assertThat(StoredOutcome.decode(RecordCodec.of(Outcome.class).encode(outcome)))
                .isEqualTo(outcome);
    }
}
