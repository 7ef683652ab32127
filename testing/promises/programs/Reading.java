package probe;

import idem.api.*;

/** Publishes its settings, and the rows of each split of a table with their lines. `validate` reads one column, and an object the other. */
public final class Reading implements Program {
    interface Reader {
        void read(Split split);

        void finish(String settings);
    }

    @Override
    public void wire(Wiring w) {
        InputFile file = w.input().file("rows.csv");
        w.validate(() -> Table.open(file, "id").longIntegers("id"));
        Publisher results = w.publisher("*");
        Reader reader = w.create("reader", Reader.class, new Reader() {
            String rows = "";
            String starts = "";

            @Override
            public void read(Split split) {
                starts += split.firstRow() + "\n";
                Csv table = (Csv) Table.open(split);
                while (table.next()) {
                    rows += table.text("id") + " " + table.longInteger("amount") + " " + table.line() + "\n";
                }
            }

            @Override
            public void finish(String settings) {
                results.publish("rows", rows);
                results.publish("starts", starts);
                results.publish("settings", settings);
            }
        });
        for (Split split : Table.splits(file, 1000, "id", "amount")) {
            reader.read(split);
        }
        String settings = "";
        for (Csv rows = Csv.open(w.input(), "settings.csv"); rows.next(); ) {
            settings += rows.text("key") + "=" + rows.text("value") + " ";
        }
        reader.finish(settings);
    }
}
