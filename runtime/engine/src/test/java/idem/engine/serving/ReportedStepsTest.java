package idem.engine.serving;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.verifier.heap.StaticObjects;
import idem.verifier.program.Steps;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ReportedStepsTest {
    @Test
    void aRestoredShardKeepsWhatWasReportedAndReplacesAnObjectsLastReport() {
        var before = new ReportedSteps();
        before.put(1, new Steps(10, 100));
        before.put(2, new Steps(5, 5));
        before.retire(2);
        var statics = StaticObjects.of(new TreeMap<>(), getClass().getClassLoader());
        var image = new ImageWriter(statics);
        before.write(image);

        var restored = new ReportedSteps();
        restored.read(new ImageReader(statics, List.of(image.finish().blob())));
        restored.put(1, new Steps(20, 100));

        assertThat(restored.sum()).isEqualTo(new Steps(25, 105));
    }
}
