package idem.api.spi;

import idem.api.InvalidInputException;
import java.util.List;

/** Finds a file under the names that people save it with. */
public final class FileNames {
    private FileNames() {}

    /** {@return the files that {@code name} may mean} */
    public static List<String> matching(List<String> files, String name) {
        List<String> spellings = List.of(name, name + ".gz");
        for (String spelling : spellings) {
            if (files.contains(spelling)) {
                return List.of(spelling);
            }
        }
        return files.stream().filter(file -> isSpelling(file, name)).toList();
    }

    /** {@return whether {@code file} is {@code name} in any capitals, perhaps with {@code .gz} added} */
    public static boolean isSpelling(String file, String name) {
        return file.equalsIgnoreCase(name) || file.equalsIgnoreCase(name + ".gz");
    }

    /** {@return the one match, or {@code name} itself if there is none} */
    public static String choose(List<String> files, String name) {
        List<String> matches = matching(files, name);
        if (matches.size() > 1) {
            throw new InvalidInputException(name, "could be any of " + String.join(", ", matches) + "; keep only one");
        }
        return matches.isEmpty() ? name : matches.getFirst();
    }

    /** {@return whether a file, in any folder, is a list of other files' checksums} An editor on Windows may add the ending. */
    public static boolean isChecksumList(String file) {
        String name = file.substring(file.lastIndexOf('/') + 1);
        return name.equalsIgnoreCase("SHA256SUMS") || name.equalsIgnoreCase("SHA256SUMS.txt");
    }

    /** {@return whether a name has an ending, in any capitals} */
    public static boolean endsIn(String name, String ending) {
        return name.regionMatches(true, name.length() - ending.length(), ending, 0, ending.length());
    }
}
