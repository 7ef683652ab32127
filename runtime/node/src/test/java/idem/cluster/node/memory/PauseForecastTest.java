package idem.cluster.node.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PauseForecastTest {
    private static final long MIB = 1 << 20;

    private final PauseForecast forecast = new PauseForecast();

    /** These are the collections of a node whose map grew to five million records. */
    @Test
    void itCoversTheCollectionsOfAGrowingMap() {
        long[][] oldLiveAndMs = {{469, 338, 293}, {791, 561, 515}, {1183, 789, 811}, {1696, 1060, 1048}};
        for (long[] collection : oldLiveAndMs) {
            assertThat(forecast.pauseMs(collection[0] * MIB)).isBetween(collection[2], 2 * collection[2]);
            forecast.collected(collection[1] * MIB, collection[2]);
        }
    }

    @Test
    void aYoungCollectionIsExpectedToBeSlowOnceTheOldGenerationMustGrow() {
        forecast.collectedYoung(800 * MIB, 90);

        assertThat(forecast.youngPauseMs(2000 * MIB)).isEqualTo(90);
        assertThat(forecast.youngPauseMs(0)).isEqualTo(800);
    }

    @Test
    void aLongYoungCollectionIsForgottenByDegrees() {
        forecast.collectedYoung(0, 1200);
        forecast.collectedYoung(0, 20);
        assertThat(forecast.youngPauseMs(0)).isEqualTo(900);

        for (int collection = 0; collection < 20; collection++) {
            forecast.collectedYoung(0, 20);
        }
        assertThat(forecast.youngPauseMs(0)).isEqualTo(20);
    }

    @Test
    void aSlowMachineExpectsToBeSlowAgain() {
        forecast.collected(400 * MIB, 1200);

        assertThat(forecast.pauseMs(800 * MIB)).isBetween(2390L, 2400L);
    }

    @Test
    void arraysThatWereQuickToCollectAreNotTakenForSmallObjects() {
        forecast.collected(4000 * MIB, 100);

        assertThat(forecast.pauseMs(4100 * MIB)).isEqualTo(200);
    }
}
