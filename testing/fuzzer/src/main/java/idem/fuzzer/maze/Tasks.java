package idem.fuzzer.maze;

import java.util.List;

/** The functions that a maze runs as tasks. */
final class Tasks {
    private Tasks() {}

    static Value.Table makeTable(Long seedAndSize) {
        long[] first = new long[1 + (int) (seedAndSize & 0xFFFF)];
        long[] second = new long[1 + first.length / 2];
        for (int i = 0; i < second.length; i += 7) {
            first[i] = seedAndSize + i;
            second[i] = seedAndSize * i;
        }
        return new Value.Table(first, second, seedAndSize);
    }

    static Value compute(Value argument) {
        Value.Text text = (Value.Text) argument;
        Dice dice = new Dice(((Value.Num) text.more().get()).value());
        for (int left = dice.below(700); left > 0; left--) {
            dice.next();
        }
        if (dice.oneIn(12)) {
            throw new ArithmeticException("pondered " + dice.next());
        }
        return dice.oneIn(2)
                ? new Value.Num(dice.next())
                : new Value.Many(List.of(), pad(dice, text.bytes().length / 2));
    }

    static int[] pad(Dice dice, int words) {
        int[] padding = new int[words];
        for (int i = words - 1; i >= 0; i -= 1 + words / 5) {
            padding[i] = (int) dice.next();
        }
        return padding;
    }
}
