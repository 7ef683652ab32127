package idem.testkit.simulation;

import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.examples.common.Scramble;
import idem.examples.common.Sizes;
import java.util.ArrayList;
import java.util.List;

/**
 * A ring of scribes extend one history, each with futures of its own. They keep some old entries for many laps, read far back from
 * those, and pass on what they find. Some entries are forwarded, some join two histories, and a few are large, or most if a size says so.
 */
public final class Chronicles implements Program {
    private static final int SCRIBES = 4;
    private static final int TURNS = 50;

    public record Entry(long[] text, List<Future<Entry>> sources) {}

    public interface Desk {
        Future<Entry> write(long seed, List<Future<Entry>> sources);
    }

    public interface Scribe {
        void carryOn(int turn, long seed, Future<Entry> last, Future<Entry> old);
    }

    @Override
    public void wire(Wiring wiring) {
        int padding = new Sizes(wiring.input(), "padding").get("padding", 0, 0);
        Scribe[] scribes = new Scribe[SCRIBES];
        for (int id = 0; id < SCRIBES; id++) {
            scribes[id] = wiring.declare("scribe-" + id, Scribe.class);
        }
        for (int id = 0; id < SCRIBES; id++) {
            Desk copyist = wiring.create("copyist-" + id, Desk.class, (seed, sources) -> entry(seed, padding, sources));
            Desk desk = wiring.create(
                    "desk-" + id,
                    Desk.class,
                    (seed, sources) -> seed % 5 == 0 ? copyist.write(seed, sources) : entry(seed, padding, sources));
            Publisher results = wiring.publisher("turn-" + id + "-*");
            wiring.define(scribes[id], new Keeper(id, desk, scribes[(id + 1) % SCRIBES], results, new ArrayList<>()));
        }
        scribes[0].carryOn(0, 1, Future.of(new Entry(new long[1], List.of())), null);
    }

    private static Future<Entry> entry(long seed, int padding, List<Future<Entry>> sources) {
        long[] text = new long[padding + (seed % 41 == 0 ? 200 : 1 + (int) (seed % 110))];
        text[0] = seed;
        return Future.of(new Entry(text, sources));
    }

    private record Keeper(int id, Desk desk, Scribe next, Publisher results, List<Future<Entry>> retentionClass)
            implements Scribe {
        @Override
        public void carryOn(int turn, long seed, Future<Entry> last, Future<Entry> old) {
            long dice = Scramble.mix(seed);
            Future<Entry> newest = last;
            for (long left = dice & 3; left >= 0; left--) {
                long draw = Scramble.mix(dice + left) >>> 8;
                newest = desk.write(draw, old != null && draw % 7 == 0 ? List.of(newest, old) : List.of(newest));
            }
            if ((dice & 12) != 0) {
                dice += newest.get().text()[0];
            }
            retentionClass.add(old != null && (dice & 16) == 0 ? old : newest);
            Future<Entry> found = null;
            if ((dice & 96) != 0) {
                found = retentionClass.remove(Math.floorMod(dice >>> 10, retentionClass.size()));
                for (long left = dice >>> 60; left > 0 && !found.get().sources().isEmpty(); left--) {
                    dice += found.get().text()[0];
                    found = found.get().sources().getLast();
                }
            }
            if (turn % 5 == 0) {
                results.publish("turn-" + id + "-" + turn, Long.toString(dice));
            }
            if (turn < TURNS) {
                // Now and then the history starts again from an old entry, and all that is newer becomes garbage.
                next.carryOn(turn + 1, dice, found != null && turn % 17 == 16 ? found : newest, found);
            }
        }
    }
}
