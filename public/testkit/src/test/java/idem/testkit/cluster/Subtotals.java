package idem.testkit.cluster;

import idem.api.Merged;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;

/** Sources stream to a book, which reports to a group now and then. Nothing paces them, so the book's turns end anywhere. Only the book multiplies. */
public final class Subtotals implements Program {
    static final int CLAIMS = 400_000;
    private static final int SOURCES = 4;

    public interface Source {
        void start();
    }

    public interface Account extends Merged {
        void add(int key, long amount);
    }

    @Override
    public void wire(Wiring wiring) {
        Publisher results = wiring.publisher("total-*");
        Account group = wiring.create(
                "group", Account.class, (key, total) -> results.publish("total-" + key, Long.toString(total)));
        Account book = wiring.create("book", Account.class, new Book(group));
        for (int source = 0; source < SOURCES; source++) {
            wiring.create("source-" + source, Source.class, () -> {
                        for (int key = 0; key < CLAIMS / SOURCES; key++) {
                            long amount = key;
                            for (int i = 0; i < 2; i++) {
                                amount += i;
                            }
                            book.add(key, amount);
                        }
                        book.close();
                    })
                    .start();
        }
    }

    private static final class Book implements Account {
        private final Account group;
        private int claims;
        private long total;

        Book(Account group) {
            this.group = group;
        }

        @Override
        public void add(int key, long amount) {
            total = 31 * total + amount;
            if (++claims % 10_000 == 0) {
                group.add(key, total);
            }
        }
    }
}
