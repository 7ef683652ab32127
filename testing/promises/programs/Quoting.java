package probe;

import idem.api.*;

/** Each object publishes words that come from Idem itself, so its results show which build computed them. */
public final class Quoting implements Program {
    interface Quoter {
        void quote(InputFile table);
    }

    @Override
    public void wire(Wiring w) {
        int rounds = Kit.setting(w, "rounds");
        for (int i = 0; i < 12; i++) {
            String name = "quoter" + i;
            Publisher results = w.publisher(name + "-*");
            Quoter quoter = w.create(name, Quoter.class, table -> {
                for (int round = 0; round < rounds; round++) {
                    Table rows = Table.open(table, "key");
                    rows.next();
                    String words = rows.mustBe("key", "quoted").getMessage();
                    results.publish(name + "-" + round, words + Kit.spin(round, 50_000_000));
                }
            });
            quoter.quote(w.input().file("settings.csv"));
        }
    }
}
