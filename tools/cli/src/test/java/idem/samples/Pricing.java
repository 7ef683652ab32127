package idem.samples;

import idem.api.Csv;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.util.HashMap;
import java.util.Map;

/** Publishes its setting {@code note}, and then {@code total} divided by {@code shares}, unless it is {@code endless}. */
public final class Pricing implements Program {
    public interface Pricer {
        void price();
    }

    /** Publishes settings, for a later run to take as its input. */
    public static final class Budget implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("settings.csv");
            wiring.create("pricer", Pricer.class, () -> results.publish("settings.csv", "key,value\ntotal,900\n"))
                    .price();
        }
    }

    /** The check refuses this one. */
    public static final class ByTheClock implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("time.txt");
            wiring.create("pricer", Pricer.class, () -> results.publish("time.txt", "" + System.nanoTime()))
                    .price();
        }
    }

    @Override
    public void wire(Wiring wiring) {
        Map<String, String> settings = new HashMap<>();
        for (Csv rows = Csv.open(wiring.input(), "settings.csv", "key", "value"); rows.next(); ) {
            settings.put(rows.text("key"), rows.text("value"));
        }
        String note = settings.getOrDefault("note", "none");
        long total = Long.parseLong(settings.getOrDefault("total", "60"));
        long shares = Long.parseLong(settings.getOrDefault("shares", "1"));
        boolean endless = "true".equals(settings.get("endless"));
        System.out.println("wiring for " + shares);
        Publisher notes = wiring.publisher("note.txt");
        Publisher prices = wiring.publisher("price.txt");
        wiring.create("pricer", Pricer.class, () -> {
                    System.out.println("note: " + note);
                    notes.publish("note.txt", note);
                    long state = 1;
                    while (endless && state != 0) {
                        state = state * 6364136223846793005L;
                    }
                    prices.publish("price.txt", Long.toString(total / shares * state));
                })
                .price();
    }
}
