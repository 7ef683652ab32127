package idem.oasis.financial;

import idem.oasis.model.Losses;

/** The losses of an event's inputs as a programme works on them: a row for each layer of each input that is struck. */
final class Sheet {
    final Losses losses;

    /** By struck input: the row of its first layer. There is one more at the end. */
    int[] firstRow = new int[1];

    /** By struck input: how many layers it has been split into so far. Any later one is still the same as its first. */
    int[] split = new int[0];

    Sheet(int width) {
        losses = new Losses(width);
    }

    void begin(Losses inputs, int[] layers) {
        if (split.length < inputs.rows()) {
            split = new int[inputs.rows()];
            firstRow = new int[inputs.rows() + 1];
        }
        for (int input = 0; input < inputs.rows(); input++) {
            firstRow[input + 1] = firstRow[input] + layers[inputs.ids()[input]];
        }
        losses.resize(firstRow[inputs.rows()]);
    }

    void load(Losses inputs, int columns) {
        double[] from = inputs.values();
        double[] to = losses.values();
        for (int input = 0; input < inputs.rows(); input++) {
            System.arraycopy(from, input * losses.width, to, at(input, 0), columns);
            split[input] = 1;
        }
    }

    /** {@return where a layer's row starts in the values} */
    int at(int input, int layer) {
        return (firstRow[input] + layer) * losses.width;
    }

    /** {@return where a layer's losses are to be read, which is at the first layer's until it has been split off} */
    int source(int input, int layer) {
        return at(input, layer < split[input] ? layer : 0);
    }

    int layers(int input) {
        return firstRow[input + 1] - firstRow[input];
    }
}
