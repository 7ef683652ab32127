package idem.engine.run;

import idem.engine.ports.BlobRef;
import idem.engine.ports.ChunkedBlob;
import idem.verifier.stored.Tag;
import java.util.List;

/** A published result whose bytes are synced on a quorum of machines. */
public record SavedResult(@Tag(1) String name, @Tag(2) BlobRef blob) {
    /** Names its bytes, wherever they are. */
    public ChunkedBlob content() {
        return ChunkedBlob.of(blob.sha256(), chunks());
    }

    /** Lists the blobs that hold its bytes, in order. */
    public List<BlobRef> chunks() {
        return List.of(blob);
    }
}
