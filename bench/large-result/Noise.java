import idem.api.Program;
import idem.api.Publisher;
import idem.api.Table;
import idem.api.Wiring;
import java.nio.ByteBuffer;

/** Appends so many MiB that never repeat to one result, as its only setting, {@code mib}, says. */
public final class Noise implements Program {
    private static final String NAME = "noise/all.bin";

    public interface Writer {
        void write(long mib);
    }

    @Override
    public void wire(Wiring wiring) {
        Table settings = Table.open(wiring.input(), "settings.csv", "value");
        settings.next();
        Publisher results = wiring.publisher(NAME);
        wiring.create("writer", Writer.class, mib -> {
                    ByteBuffer piece = ByteBuffer.allocate(1 << 20);
                    long word = 0;
                    for (long done = 0; done < mib; done++) {
                        for (piece.clear(); piece.hasRemaining(); word++) {
                            piece.putLong(word * 0x9E3779B97F4A7C15L);
                        }
                        results.append(NAME, piece.array());
                    }
                    results.publish(NAME);
                })
                .write(settings.longInteger("value"));
    }
}
