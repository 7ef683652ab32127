package idem.cluster.node;

import idem.verifier.OptimizingCompiler;
import java.util.List;

/** The JVM of a node that runs only twins. Without the optimizing compiler, it runs no loop in vectors either. */
public final class TwinJvm {
    private static final String PROPERTY = "idem.twin";

    /** The launcher gives the same to {@code idem node --twin}. */
    public static final List<String> OPTIONS = List.of("-D" + PROPERTY + "=true", OptimizingCompiler.OPTION_WITHOUT);

    private TwinJvm() {}

    public static boolean isThisOne() {
        return Boolean.getBoolean(PROPERTY) && !OptimizingCompiler.isOn();
    }
}
