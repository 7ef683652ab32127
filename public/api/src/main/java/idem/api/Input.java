package idem.api;

import idem.api.spi.FileNames;
import idem.api.spi.Gzip;
import java.io.ByteArrayOutputStream;
import java.util.List;

/** The files that a run was submitted with. Names are relative, with {@code /} between folders. Only wiring opens them. */
public interface Input {
    /** {@return the name of every file, sorted} */
    List<String> files();

    /**
     * Reads a whole file, of up to 2 GiB, as it is stored.
     *
     * @throws InvalidInputException if there is no such file
     */
    byte[] bytes(String file);

    /**
     * Declares keys of {@code settings.csv} that the program reads by itself; {@link Wiring#setting} declares its own. Once a wiring
     * has declared any, the run is refused if that file has a key that was not declared by the wiring's end, or one key twice.
     */
    default void declareSettings(String... keys) {}

    /** {@return whether {@link #file} would find anything by that name} */
    default boolean has(String name) {
        return !FileNames.matching(files(), name).isEmpty();
    }

    /**
     * Returns the file called {@code name} or, if there is none, the one that has {@code .gz} added or differs only in
     * its capitals. A file whose name ends in {@code .gz} is unpacked. The file may be of any size, and the wiring
     * may hand it to objects, which then read it themselves.
     *
     * @throws InvalidInputException if there is no such file, or its gzip is damaged
     */
    default InputFile file(String name) {
        String found = FileNames.choose(files(), name);
        InputFile stored = InputFile.of(found, bytes(found));
        if (!Gzip.isItsName(found)) {
            return stored;
        }
        var content = new ByteArrayOutputStream();
        Gzip.unpack(found, stored.size(), stored::read, content::write);
        return InputFile.of(found, content.toByteArray());
    }
}
