import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;

/**
 * Publishes so many small {@code results}. With several {@code writers}, the first has the most to write, as by Zipf's law, and
 * {@code work} is how many steps of arithmetic come before each result. A result is padded to {@code bytes}.
 */
public final class Notes implements Program {
    public interface Writer {
        void write(long first, long end);
    }

    @Override
    public void wire(Wiring wiring) {
        long count = wiring.setting("results", 10_000L);
        int writers = wiring.setting("writers", 1);
        int work = wiring.setting("work", 0);
        int bytes = wiring.setting("bytes", 0);
        long start = 0;
        for (int writer = 0; writer < writers; writer++) {
            String prefix = writer == 0 ? "note-" : writer + "/note-";
            Publisher results = wiring.publisher(prefix + "*.txt");
            long stop = Math.round(count * Math.log(writer + 2) / Math.log(writers + 1));
            wiring.create("writer-" + writer, Writer.class, (first, end) -> {
                        for (long note = first; note < end; note++) {
                            long odd = note;
                            for (int step = 0; step < work; step++) {
                                odd = odd * 3 | 1;
                            }
                            String text = note + " of " + count + (odd < 0 ? " " : "");
                            results.publish(prefix + note + ".txt", text + " ".repeat(Math.max(0, bytes - text.length())));
                        }
                    })
                    .write(start, stop);
            start = stop;
        }
    }
}
