package archived;

import idem.api.Csv;
import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;

/** The source of archived.jar. So many children halt as the setting "halts" says, with a message of "chars" chars. */
public final class Archived implements Program {
    public interface Squarer {
        Future<Long> square(long number);
    }

    public interface Starter {
        void start();
    }

    @Override
    public void wire(Wiring wiring) {
        Csv rows = Csv.open(wiring.input(), "settings.csv", "key", "value");
        rows.next();
        long halts = rows.longInteger("value");
        rows.next();
        int chars = (int) rows.longInteger("value");
        Publisher results = wiring.publisher("sum.txt");
        Squarer squarer = wiring.create("squarer", Squarer.class, number -> Future.of(number * number));
        wiring.create("adder", Starter.class, () -> {
                    long sum = 0;
                    for (int i = 0; i < 20; i++) {
                        sum += squarer.square(i).get();
                    }
                    results.publish("sum.txt", sum + "\n");
                    for (int i = 0; i < halts; i++) {
                        Idem.spawn(Starter.class, (Integer n) -> () -> fail(n), chars).start();
                    }
                })
                .start();
    }

    private static void fail(int chars) {
        throw new IllegalStateException("x".repeat(chars));
    }
}
