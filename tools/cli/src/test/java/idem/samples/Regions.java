package idem.samples;

import idem.api.Csv;
import idem.api.Idem;
import idem.api.Merged;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.util.Map;
import java.util.TreeMap;

/** Sums claims in a merge. Its settings choose the sum's name, how far a quiet sender marks, and what halts. */
public final class Regions implements Program {
    public interface Job {
        void go();
    }

    public interface Total extends Merged {
        void add(long amount);
    }

    static final class Failing implements Job {
        @Override
        public void go() {
            throw new IllegalStateException("too much");
        }
    }

    @Override
    public void wire(Wiring wiring) {
        Map<String, String> settings = new TreeMap<>();
        for (Csv csv = Csv.open(wiring.input(), "settings.csv", "key", "value"); csv.next(); ) {
            settings.put(csv.text("key"), csv.trimmed("value"));
        }
        long claims = Long.parseLong(settings.getOrDefault("claims", "2"));
        long mark = Long.parseLong(settings.getOrDefault("mark", "99"));
        long stray = Long.parseLong(settings.getOrDefault("stray", "0"));
        long fatal = Long.parseLong(settings.getOrDefault("fatal", "0"));
        boolean hasChild = settings.containsKey("child");
        wiring.create("europe", Job.class, () -> {
                    if (hasChild) {
                        Idem.spawn(Job.class, _ -> new Failing(), 0).go();
                    }
                })
                .go();
        Publisher out = wiring.publisher("total-*");
        Total total = wiring.create(settings.getOrDefault("name", "total"), Total.class, amount -> {
            if (amount == fatal) {
                throw new IllegalStateException("too much");
            }
            out.publish("total-" + amount, "added");
        });
        wiring.create("quiet", Job.class, () -> {
                    if (stray > 0) {
                        total.add(stray);
                    }
                    total.mark(mark);
                })
                .go();
        wiring.create("policy", Job.class, () -> {
                    for (long amount = 1; amount <= claims; amount++) {
                        total.add(amount);
                    }
                    total.close();
                })
                .go();
        for (int i = 0; i < Integer.parseInt(settings.getOrDefault("failing", "0")); i++) {
            wiring.create(settings.getOrDefault("prefix", "m") + i, Job.class, new Failing())
                    .go();
        }
    }
}
