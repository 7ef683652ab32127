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
}
