package idem.testkit.simulation;

import idem.api.Column;
import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.TableWriter;
import idem.api.Wiring;
import java.util.Random;

/**
 * An author dictates to two scribes. Each has several results open at once, whose pieces range from nothing to many chunks. Their
 * volumes begin alike, so they share chunks, and the blank pages repeat within one result.
 */
public final class Scribes implements Program {
    private static final int VOLUMES = 3;
    private static final int PAGES = 12;

    public interface Scribe {
        Future<Integer> write(int volume, int page);
    }

    public static Workload workload() {
        return Workload.sized(Scribes.class);
    }

    @Override
    public void wire(Wiring wiring) {
        Scribe left = scribe(wiring, "left");
        Scribe right = scribe(wiring, "right");
        wiring.create("author", Floods.Source.class, () -> {
                    for (int page = 0; page < VOLUMES * PAGES; page++) {
                        Future<Integer> written = left.write(page / PAGES, page % PAGES);
                        right.write(page / PAGES, page % PAGES).get();
                        written.get();
                    }
                })
                .start();
    }

    private static Scribe scribe(Wiring wiring, String name) {
        Publisher results = wiring.publisher(name + "/volume=*/*.bin", name + ".txt", name + ".csv.gz");
        TableWriter index = TableWriter.to(results, name + ".csv.gz", Column.int32("page"), Column.int32("bytes"));
        return wiring.create(name, Scribe.class, (volume, page) -> {
            String book = name + "/volume=" + volume + "/text.bin";
            Random random = new Random(page < PAGES / 2 ? page : name.hashCode() + volume * PAGES + page);
            byte[] text = new byte[page == 7 ? 20_000 : random.nextInt(5) * random.nextInt(1_500)];
            if (page != 7) {
                random.nextBytes(text);
            }
            results.append(name + ".txt", page + " ");
            index.add(page).add(text.length).endRow();
            if (page < PAGES - 1) {
                results.append(book, text);
            } else {
                results.publish(book, text);
            }
            if (volume == VOLUMES - 1 && page == PAGES - 1) {
                results.publish(name + ".txt");
                index.publish();
            }
            return Future.of(text.length);
        });
    }
}
