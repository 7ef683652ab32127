package idem.samples;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Merged;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;

/** Ends with each kind of trouble: an object halts, a child halts, a caller waits for a reply, and a merge for a silent sender. */
public final class Mishaps implements Program {
    public interface Job {
        void go();
    }

    public interface Journal extends Merged {
        void note(long key);
    }

    public interface Desk {
        void shut();

        Future<Long> ask();
    }

    static final class Clerk implements Desk {
        @Override
        public void shut() {
            throw new IllegalStateException("shut for good");
        }

        @Override
        public Future<Long> ask() {
            return Future.of(1L);
        }
    }

    @Override
    public void wire(Wiring wiring) {
        Journal journal = wiring.create("journal", Journal.class, _ -> {});
        Journal diary = wiring.create("diary", Journal.class, _ -> {});
        Desk desk = wiring.create("desk", Desk.class, new Clerk());
        Publisher results = wiring.publisher("note.txt");
        wiring.create("silent", Job.class, () -> journal.note(1)).go();
        wiring.create("talker", Job.class, () -> {
                    journal.note(5);
                    diary.note(7);
                    results.publish("note.txt", "said");
                    Idem.spawn(Desk.class, _ -> new Clerk(), 0).shut();
                    desk.shut();
                    var _ = desk.ask().get();
                })
                .go();
    }
}
