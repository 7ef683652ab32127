package idem.cluster.consensus.ratis;

import idem.cluster.consensus.Growth;
import idem.cluster.transport.Address;
import idem.cluster.transport.Era;
import idem.cluster.upgrade.OldRecords;
import idem.engine.wire.RecordCodec;
import java.io.IOException;
import java.nio.file.Path;

/** Keeps a node's {@link Growth} as a {@link MirroredFile} in the cluster's folder, beside its {@link PartnerFile}. */
public final class GrowthFile {
    private static final RecordCodec<Growth> GROWTHS = RecordCodec.of(Growth.class);

    private final Path file;

    public GrowthFile(Path folder, Address node, Era era) {
        file = folder.resolve("growth-" + PartnerFile.suffix(node, era));
    }

    /** Is for a node that begins or joins another history. */
    public void delete() throws IOException {
        if (MirroredFile.exists(file)) {
            MirroredFile.delete(file);
        }
    }

    Growth read() {
        return MirroredFile.readAndMend(file)
                .map(OldRecords::growth)
                .map(GROWTHS::decode)
                .orElse(Growth.NONE);
    }

    void write(Growth growth) throws IOException {
        MirroredFile.write(file, GROWTHS.encode(growth));
    }
}
