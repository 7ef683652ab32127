package idem.api;

/**
 * Builds the network of active objects. An object may call exactly those whose references it is given here, and its own
 * children, so the whole graph is known before anything runs.
 *
 * <p>The order in which objects are declared or created is the <em>wiring order</em>, which breaks ties in a {@link
 * Merged} object and orders the report of a failed run.
 */
public interface Wiring {
    /** {@return the files that the run was submitted with} */
    Input input();

    /**
     * {@linkplain Input#declareSettings Declares} a setting, and returns its value: that of its row in the input's {@code
     * settings.csv} or of {@code --set}, or else the default. The default's type says how the value is read.
     *
     * @throws InvalidInputException if the value is not of that type
     */
    double setting(String key, double byDefault);

    /** Does as {@link #setting(String, double)}, for a whole number. */
    int setting(String key, int byDefault);

    /** Does as {@link #setting(String, double)}, for a whole number. */
    long setting(String key, long byDefault);

    /** Does as {@link #setting(String, double)}, for true or false. */
    boolean setting(String key, boolean byDefault);

    /** Does as {@link #setting(String, double)}, for a text, without the spaces around it. */
    String setting(String key, String byDefault);

    /**
     * Runs a check of the input on another core, while the wiring goes on. If it throws, the run is refused as if {@code wire} had
     * ended by throwing that. If several throw, the one that was given first counts.
     *
     * <p>It runs on a private copy of {@code check} and all that it reaches, and sees static state as the initializers left it, so
     * it can change nothing. It may hold {@link InputFile}s, but not this wiring, its input, a reference or a publisher.
     */
    void validate(Runnable check);

    /**
     * Creates an active object from a private copy of {@code object} and all that it reaches.
     *
     * @param name unique in the program; shown in reports
     * @param type the interface that callers see
     * @return a reference, whose methods send requests
     */
    default <T> T create(String name, Class<T> type, T object) {
        T reference = declare(name, type);
        define(reference, object);
        return reference;
    }

    /**
     * Returns a reference to an object that is {@linkplain #define defined} later, which is how cycles are made.
     *
     * @param name unique in the program; shown in reports
     * @param type the interface that callers see
     */
    <T> T declare(String name, Class<T> type);

    /** Gives a declared object its initial state: a private copy of {@code object} and all that it reaches. */
    <T> void define(T reference, T object);

    /** {@return a name for the object behind {@code reference}, which lets its holder serve it but not call it} */
    Sender sender(Object reference);

    /**
     * Returns the right to publish some results, to be handed to one object.
     *
     * @param patterns names of results, that overlap with no other publisher's. The name of the file, and of each folder, may
     *     have one {@code *}, which stands for any characters but a slash.
     */
    Publisher publisher(String... patterns);
}
