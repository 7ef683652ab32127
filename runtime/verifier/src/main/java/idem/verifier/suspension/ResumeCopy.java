package idem.verifier.suspension;

/** The static copy of a method that loads a saved frame and carries on from there. */
public final class ResumeCopy {
    /** Ends the name of every one. Java can't spell it, and a program's method that has it is refused. */
    public static final String SUFFIX = "-resumed";

    /** Given the context and a site, it returns its method's result, boxed. */
    public static final String DESCRIPTOR = "(L" + Instructions.CONTEXT + ";I)Ljava/lang/Object;";

    private ResumeCopy() {}

    /** {@return the class's binary name, the copy's name and the source file, of the copy that a frame names} */
    public static String[] parts(String name) {
        return name.split(";", 3);
    }

    public static boolean isOne(String method) {
        return method.endsWith(SUFFIX);
    }

    /** {@return the name of the method that {@code method} is a copy of, or its own} */
    public static String originalOf(String method) {
        return isOne(method) ? method.substring(0, method.lastIndexOf('$')) : method;
    }

    /** Joins the parts with a semicolon, which no class or method name contains. */
    static String name(String internalClassName, String copy, String sourceFile) {
        return internalClassName.replace('/', '.') + ';' + copy + ';' + sourceFile;
    }
}
