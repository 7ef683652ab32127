package idem.api;

import java.util.List;

/** Finds a file under the names that people save it with. */
final class FileNames {
    private FileNames() {}

    static List<String> matching(List<String> files, String name) {
        List<String> spellings = List.of(name, name + ".gz");
        for (String spelling : spellings) {
            if (files.contains(spelling)) {
                return List.of(spelling);
            }
        }
        return files.stream()
                .filter(file -> spellings.stream().anyMatch(file::equalsIgnoreCase))
                .toList();
    }

    /** {@return the one match, or {@code name} itself if there is none} */
    static String choose(List<String> files, String name) {
        List<String> matches = matching(files, name);
        if (matches.size() > 1) {
            throw new InvalidInputException(name, "could be any of " + String.join(", ", matches) + "; keep only one");
        }
        return matches.isEmpty() ? name : matches.getFirst();
    }

    static boolean endsIn(String name, String ending) {
        return name.regionMatches(true, name.length() - ending.length(), ending, 0, ending.length());
    }
}
