package idem.fuzzer.edits;

import idem.testkit.simulation.Dice;
import java.util.ArrayList;
import java.util.List;

/**
 * Hands out the choices of one part of a model, such as a constant in its code or a cell of its input. An edit changes one choice and
 * no other, as long as the same choices are asked for in the same order.
 */
final class Genes {
    private final Dice dice;
    private final List<Integer> edited;
    private final List<Integer> optional = new ArrayList<>();
    private int count;

    /** Takes the number of a choice for each time that it was edited. */
    Genes(long seed, List<Integer> edited) {
        dice = new Dice(seed);
        this.edited = edited;
    }

    /** Picks a choice to edit. Half of the time that is a text which comes and goes, since those are few, and the likeliest to be overlooked. */
    int pick(Dice chance) {
        return optional.isEmpty() || chance.oneIn(2) ? chance.between(0, count - 1) : chance.pick(optional);
    }

    /** Returns a number of three digits. */
    long number() {
        return 100L + below(900);
    }

    int below(int bound) {
        return (dice.between(0, bound - 1) + edits()) % bound;
    }

    boolean oneIn(int odds) {
        return dice.oneIn(odds) ^ (edits() % 2 == 1);
    }

    /** Returns the text, or nothing. */
    String maybe(String text) {
        return isLeftOut(2) ? "" : text;
    }

    /** Decides on something that comes and goes. */
    boolean isLeftOut(int odds) {
        optional.add(count);
        return oneIn(odds);
    }

    private int edits() {
        int gene = count++;
        return (int) edited.stream().filter(each -> each == gene).count();
    }
}
