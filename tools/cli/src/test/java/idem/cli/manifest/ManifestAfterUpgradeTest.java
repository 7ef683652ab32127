package idem.cli.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.InputHashes;
import idem.cluster.ledger.Origin;
import idem.cluster.ledger.ProgramDigest;
import idem.cluster.ledger.RunOptions;
import idem.engine.run.SavedResult;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The manifest of a run that has not finished names a build that has computed all its saved results. */
class ManifestAfterUpgradeTest {
    @ParameterizedTest
    @CsvSource({"2, 2, 2, first, false", "0, 2, 2, second, true", "2, 2, 3, last, true", "0, 0, 0, last, true"})
    void itIsTheOneThatSavedTheLatest(int byFirst, int bySecond, int saved, String named, boolean hasStartedAgain) {
        var origin = new Origin(
                "model.jar",
                Origin.UNKNOWN.jar(),
                "last code",
                Origin.UNKNOWN.inputs(),
                "",
                "last",
                0,
                RunOptions.NONE,
                List.of(
                        new Origin.EarlierBuild("first", "first code", byFirst),
                        new Origin.EarlierBuild("second", "second code", bySecond)),
                "",
                ProgramDigest.UNKNOWN);
        List<SavedResult> results = IntStream.range(0, saved)
                .mapToObj(number -> new SavedResult("result-" + number, Origin.UNKNOWN.jar()))
                .toList();

        Manifest manifest = Manifest.of(
                "run",
                origin,
                new InputHashes(new TreeMap<>(), List.of(), ""),
                results,
                Manifest.checksOf(origin, "", true),
                null);

        assertThat(manifest.provenance().build()).isEqualTo(named);
        assertThat(manifest.provenance().codeSha256()).isEqualTo(named + " code");
        assertThat(manifest.hasStartedAgain()).isEqualTo(hasStartedAgain);
    }
}
