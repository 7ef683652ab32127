package idem.examples.braid;

import idem.api.Idem;
import idem.api.Publisher;
import idem.api.Selective;
import idem.api.Sender;
import idem.examples.common.Dice;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes the mergers' numbers in an order of its own. */
interface Drain {
    void pour(long value);

    void finish();

    final class Choosy implements Drain, Selective {
        private final List<Sender> open;
        private final Publisher results;
        private final Dice dice = new Dice(0);
        private int turn;

        Choosy(List<Sender> mergers, Publisher results) {
            open = new ArrayList<>(mergers);
            this.results = results;
        }

        @Override
        public @Nullable Sender nextSender() {
            if (open.isEmpty()) {
                return null;
            }
            turn = dice.oneIn(50) ? dice.below(open.size()) : turn % open.size();
            return open.get(turn);
        }

        @Override
        public void pour(long value) {
            dice.stir(value);
            if (dice.oneIn(40)) {
                Idem.serve(open.get(turn));
                dice.stir(value);
            }
        }

        @Override
        public void finish() {
            open.remove(turn);
            if (open.isEmpty()) {
                results.publish("drain", Long.toString(dice.next()));
            }
        }
    }
}
