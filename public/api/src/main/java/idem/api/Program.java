package idem.api;

/**
 * The entry point of a program. A jar holds one public implementation with a public constructor that takes no
 * arguments, or names one of several as the {@code Idem-Program} attribute of its manifest.
 */
public interface Program {
    /**
     * Reads the input, creates the objects and sends the first requests. Nothing is served until this returns, so it
     * may pass futures around but not wait for them.
     *
     * @param wiring usable only until this method returns
     */
    void wire(Wiring wiring);
}
