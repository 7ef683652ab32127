package idem.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FoundingPermitTest {
    @TempDir
    Path folder;

    @BeforeEach
    void createCluster() throws IOException {
        ClusterConfig.create(folder, List.of(Address.loopback(1)), true);
    }

    @Test
    void itLastsAnHourAndGoesWithTheFoldersThatAreIssued() throws IOException {
        Path issued = folder.resolve("a");
        Authority.in(folder).issue("a", Role.NODE, Duration.ofDays(1), issued);

        assertThat(objectionIn(issued, -50)).isEmpty();
        assertThat(objectionIn(issued, 50)).isEmpty();
        assertThat(objectionIn(issued, 61)).contains("ended at");
    }

    @Test
    void aClockThatHasBeenResetDoesNotReviveIt() throws IOException {
        assertThat(objectionIn(folder, -24 * 60)).contains("this machine's clock");
    }

    @Test
    void aDamagedLineOrNonePermitsNothing() throws IOException {
        ClusterConfig.append(folder, "found-until=20");
        assertThat(objectionIn(folder, 0)).contains("is damaged");

        ClusterConfig.unset(folder, "found-until");
        assertThat(objectionIn(folder, 0)).contains("has no permit");
    }

    private static String objectionIn(Path folder, int minutesFromNow) throws IOException {
        return FoundingPermit.objectionAt(folder, Instant.now().plus(Duration.ofMinutes(minutesFromNow)))
                .orElse("");
    }
}
