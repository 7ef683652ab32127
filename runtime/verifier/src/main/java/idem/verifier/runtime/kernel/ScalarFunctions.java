package idem.verifier.runtime.kernel;

import idem.verifier.vectorizer.trace.ElementaryFunctions;

/** What a node's scalar code calls in place of these methods of {@link StrictMath}, which allocate arrays on every call, or take branches that are hard to predict. */
public final class ScalarFunctions {
    private ScalarFunctions() {}

    public static double exp(double x) {
        double common = ElementaryFunctions.exp(x);
        return Double.isNaN(common) ? StrictMath.exp(x) : common;
    }

    public static double log(double x) {
        double common = ElementaryFunctions.log(x);
        return Double.isNaN(common) ? StrictMath.log(x) : common;
    }

    public static double sin(double x) {
        double common = ElementaryFunctions.sin(x, true);
        return Double.isNaN(common) ? StrictMath.sin(x) : common;
    }

    public static double cos(double x) {
        double common = ElementaryFunctions.cos(x, true);
        return Double.isNaN(common) ? StrictMath.cos(x) : common;
    }

    public static double tan(double x) {
        double common = ElementaryFunctions.tan(x, true);
        return Double.isNaN(common) ? StrictMath.tan(x) : common;
    }

    public static double pow(double x, double y) {
        double common = ElementaryFunctions.pow(x, y);
        return Double.isNaN(common) ? StrictMath.pow(x, y) : common;
    }
}
