import idem.api.Program;
import idem.api.Publisher;
import idem.api.Table;
import idem.api.Wiring;

/** Publishes so many small results, as its only setting, {@code results}, says. */
public final class Notes implements Program {
    public interface Writer {
        void write(long count);
    }

    @Override
    public void wire(Wiring wiring) {
        Table settings = Table.open(wiring.input(), "settings.csv", "value");
        settings.next();
        Publisher results = wiring.publisher("note-*.txt");
        wiring.create("writer", Writer.class, count -> {
                    for (long note = 0; note < count; note++) {
                        results.publish("note-" + note + ".txt", note + " of " + count);
                    }
                })
                .write(settings.longInteger("value"));
    }
}
