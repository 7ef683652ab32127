package idem.examples.stencil;

import idem.api.Publisher;

/** Publishes the grid once every cell has reported a step. Equal keys come in wiring order, which is row by row. */
final class GridObserver implements Stencil.Observer {
    private final Publisher results;
    private final int width;
    private final double[] grid;
    private int reported;

    GridObserver(Publisher results, int width, int cells) {
        this.results = results;
        this.width = width;
        this.grid = new double[cells];
    }

    @Override
    public void observe(int step, double heat) {
        grid[reported++] = heat;
        if (reported == grid.length) {
            StringBuilder text = new StringBuilder();
            for (int i = 0; i < grid.length; i++) {
                text.append(grid[i]).append((i + 1) % width == 0 ? '\n' : ',');
            }
            results.publish(String.format("step-%09d.csv", step), text.toString());
            reported = 0;
        }
    }
}
