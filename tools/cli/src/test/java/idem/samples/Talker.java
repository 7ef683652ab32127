package idem.samples;

import idem.api.Csv;
import idem.api.Future;
import idem.api.Program;
import idem.api.Wiring;

/** Speakers print a line in each round, after some work. Its settings are the rounds and the work, in that order. */
public final class Talker implements Program {
    public static final int SPEAKERS = 6;

    public interface Speaker {
        Future<Long> speak(int round);
    }

    public interface Chair {
        void open();
    }

    @Override
    public void wire(Wiring wiring) {
        Csv rows = Csv.open(wiring.input(), "settings.csv", "key", "value");
        rows.next();
        long rounds = rows.longInteger("value");
        rows.next();
        long work = rows.longInteger("value");
        for (int i = 0; i < SPEAKERS; i++) {
            Speaker speaker = wiring.create("speaker-" + i, Speaker.class, round -> {
                long state = round;
                for (long step = 0; step < work; step++) {
                    state = (state ^ state >>> 29) * 0x9E3779B97F4A7C15L + 1;
                }
                System.out.print("round ");
                System.out.println(round);
                return Future.of(state);
            });
            wiring.create("chair-" + i, Chair.class, () -> {
                        System.err.println("open\u001b[2J");
                        for (int round = 1; round <= rounds; round++) {
                            speaker.speak(round).get();
                        }
                    })
                    .open();
        }
    }
}
