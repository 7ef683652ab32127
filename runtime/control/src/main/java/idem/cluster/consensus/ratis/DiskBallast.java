package idem.cluster.consensus.ratis;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Room that a voter holds for its log, as a file of ballast. The store stops short of filling a disk, but other programs
 * don't, and without room for a few entries there is no leader to say where any result is.
 *
 * <p>It is given up only as a replica opens, and a part at a time, since whatever filled the disk may take that part too.
 */
final class DiskBallast {
    private static final int MIB = 1 << 20;
    private static final long WHOLE_BYTES = 16L * MIB;
    private static final long PART_BYTES = 4L * MIB;

    /** It is taken back only while this much stays free. */
    private static final long PLENTY_BYTES = 32L * MIB;

    private static final Logger LOG = LoggerFactory.getLogger(DiskBallast.class);

    private final File folder;
    private final File ballast;

    DiskBallast(Path folder) {
        this.folder = folder.toFile();
        this.ballast = folder.resolve("reserve").toFile();
    }

    /** Frees a part, if the disk is nearly full. */
    synchronized void drawIfShort() {
        long shortBytes = PART_BYTES - folder.getUsableSpace();
        if (shortBytes > PART_BYTES / 2 && ballast.length() > 0) {
            try (RandomAccessFile file = new RandomAccessFile(ballast, "rw")) {
                file.setLength(Math.max(0, file.length() - shortBytes));
                LOG.warn("the disk of {} is full, so the control group draws on its reserve; free some space", folder);
            } catch (IOException e) {
                LOG.warn("{} could not be shortened: {}", ballast, e.toString());
            }
        }
    }

    synchronized void giveUp() {
        var _ = ballast.delete();
    }

    /** Takes back a little of what is missing, if the disk can spare it. */
    synchronized void replenish() {
        if (ballast.length() < WHOLE_BYTES && folder.getUsableSpace() > PLENTY_BYTES) {
            // Zeros take no room on a file system that compresses.
            byte[] noise = new byte[MIB];
            new SplittableRandom(ballast.length()).nextBytes(noise);
            try (RandomAccessFile file = new RandomAccessFile(ballast, "rw")) {
                file.seek(file.length());
                file.write(noise);
            } catch (IOException e) {
                LOG.debug("{} could not be lengthened, and will be tried again", ballast, e);
            }
        }
    }
}
