package idem.api;

import java.util.List;

/** The files that a run was submitted with. Names are relative, with {@code /} between folders. Only wiring reads. */
public interface Input {
    /** {@return the name of every file, sorted} */
    List<String> files();

    /**
     * Reads a whole file.
     *
     * @throws InvalidInputException if there is no such file
     */
    byte[] bytes(String file);

    /** {@return whether {@link #file} would find anything by that name} */
    default boolean has(String name) {
        return !FileNames.matching(files(), name).isEmpty();
    }

    /**
     * Returns the file called {@code name} or, if there is none, the one that has {@code .gz} added or differs only in
     * its capitals. A file whose name ends in {@code .gz} is unpacked.
     *
     * @throws InvalidInputException if there is no such file, or its gzip is damaged
     */
    default InputFile file(String name) {
        String found = FileNames.choose(files(), name);
        InputFile stored = InputFile.of(found, bytes(found));
        return FileNames.endsIn(found, ".gz") ? Gzip.unpack(stored) : stored;
    }
}
