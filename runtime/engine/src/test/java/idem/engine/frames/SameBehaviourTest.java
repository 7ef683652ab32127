package idem.engine.frames;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Awkward methods must do just what they did untransformed, wherever they are suspended. */
class SameBehaviourTest {
    private static final LoadedProgram PLAIN = LoadedProgram.ofResources("Operands", "Control", "Dispatch", "Far");
    private static final LoadedProgram TRANSFORMED = PLAIN.transformed();

    static List<String> cases() throws ClassNotFoundException {
        List<String> names = new ArrayList<>();
        for (String group : List.of("Operands", "Control", "Dispatch")) {
            names.addAll(PLAIN.cases(group));
        }
        return names;
    }

    @ParameterizedTest
    @MethodSource("cases")
    void suspendedEverywhereOrNowhereOrAtRandom(String name) {
        List<String> expected = new Trial(false).run(PLAIN, name).history();

        Trial everywhere = new Trial(true).run(TRANSFORMED, name);
        assertThat(everywhere.history()).isEqualTo(expected);
        assertThat(everywhere.locations).isNotEmpty();

        Trial nowhere = new Trial(false).polling(1, () -> false).run(TRANSFORMED, name);
        assertThat(nowhere.history()).isEqualTo(expected);
        assertThat(nowhere.locations).isEmpty();

        for (int seed = 0; seed < 6; seed++) {
            var random = new SplittableRandom(seed);
            Trial sometimes = new Trial(seed % 2 == 0).polling(1 + seed / 2, random::nextBoolean);
            assertThat(sometimes.run(TRANSFORMED, name).history())
                    .as("seed %d", seed)
                    .isEqualTo(expected);
        }
    }

    @Test
    void theSameProgramGivesTheSameBytes() {
        PLAIN.transformed()
                .classes
                .forEach((name, bytes) -> assertThat(bytes).isEqualTo(TRANSFORMED.classes.get(name)));
    }
}
