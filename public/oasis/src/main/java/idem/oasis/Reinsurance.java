package idem.oasis;

import idem.api.InvalidInputException;
import idem.oasis.tables.Folder;
import java.util.ArrayList;
import java.util.List;

/** Finds a portfolio's steps of reinsurance. */
final class Reinsurance {
    private static final String LIST = ModelRun.PORTFOLIO + "ri_layers.json";

    private Reinsurance() {}

    /**
     * {@return the directory of each step, in inuring order} Oasis runs as many as its list has, and leaves the further directories
     * of earlier tables where they are.
     */
    static List<String> directories(Folder folder) {
        List<String> directories = new ArrayList<>();
        for (int step = 1; folder.has(directory(step) + "fm_programme"); step++) {
            directories.add(directory(step));
        }
        int found = directories.size();
        int listed =
                folder.hasFile(LIST) ? JsonObject.read(folder, LIST).names().size() : found;
        if (listed < found) {
            throw new InvalidInputException(
                    LIST,
                    "does not list " + directory(listed + 1)
                            + ", which may be left from earlier tables; remove one of the two");
        }
        if (listed > found) {
            throw new InvalidInputException(
                    LIST,
                    "lists step " + (found + 1) + " of reinsurance, but there is no " + directory(found + 1)
                            + "fm_programme");
        }
        return directories;
    }

    private static String directory(int step) {
        return ModelRun.PORTFOLIO + "RI_" + step + "/";
    }
}
