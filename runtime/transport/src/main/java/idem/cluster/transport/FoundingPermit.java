package idem.cluster.transport;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.Optional;

/**
 * The short time in which a node may take an empty disk for a new cluster's. It is a line of {@code cluster.properties}, so it goes wherever
 * that file does, and it lapses even where nothing can be written. See journal/founding-permit.md.
 */
public final class FoundingPermit {
    public static final Duration LIFETIME = Duration.ofHours(1);

    private static final String KEY = "found-until";

    /** A clock that is further behind has been reset, and says nothing of the permit's age. */
    private static final Duration MOST_SKEW = Duration.ofHours(1);

    private FoundingPermit() {}

    /** Writes a permit that begins now, and returns its end. */
    public static Instant grant(Path folder) throws IOException {
        return grant(folder, Instant.now());
    }

    public static Instant grant(Path folder, Instant now) throws IOException {
        Instant end = now.plus(LIFETIME).truncatedTo(ChronoUnit.SECONDS);
        ClusterConfig.append(folder, KEY + "=" + end);
        return end;
    }

    /** Says why a folder permits no founding at this time, if it does not. */
    public static Optional<String> objectionAt(Path folder, Instant now) throws IOException {
        Optional<String> line = ClusterConfig.property(folder, KEY);
        if (line.isEmpty()) {
            return Optional.of(folder + " has no permit to begin the cluster");
        }
        String permit = "the permit in " + folder + " to begin the cluster";
        try {
            Instant end = Instant.parse(line.get());
            if (now.isAfter(end)) {
                return Optional.of(permit + " ended at " + end);
            }
            return now.plus(LIFETIME).plus(MOST_SKEW).isBefore(end)
                    ? Optional.of(permit + " was written at a later time than this machine's clock shows")
                    : Optional.empty();
        } catch (DateTimeParseException _) {
            return Optional.of(permit + " is damaged");
        }
    }
}
