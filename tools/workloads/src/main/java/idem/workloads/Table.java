package idem.workloads;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A valid CSV file of numbers, by column. */
record Table(List<String> header, double[][] columns) {
    static Table read(Path file) throws IOException {
        List<String> lines = Files.readAllLines(file);
        List<String> header = List.of(lines.getFirst().split(",", -1));
        double[][] columns = new double[header.size()][lines.size() - 1];
        for (int row = 0; row < lines.size() - 1; row++) {
            String[] fields = lines.get(row + 1).split(",", -1);
            for (int column = 0; column < columns.length; column++) {
                columns[column][row] = Double.parseDouble(fields[column]);
            }
        }
        return new Table(header, columns);
    }

    int rows() {
        return columns[0].length;
    }

    double[] column(String name) {
        return columns[header.indexOf(name)];
    }
}
