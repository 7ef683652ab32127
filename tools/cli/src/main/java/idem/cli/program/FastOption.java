package idem.cli.program;

import idem.cli.command.JsonOption;
import idem.verifier.OptimizingCompiler;
import picocli.CommandLine.Option;

/**
 * The {@code --fast} option, for a command that runs the reference. A JVM's compilers are chosen as it starts, so it is
 * the launcher that acts on the option. What is reported here is what this JVM really has.
 */
public final class FastOption {
    /**
     * Makes arithmetic two to three times as fast. It is off since the reference would then share the cluster's compiler,
     * and could confirm its mistakes. Turn it on while developing. See journal/a-judge-without-c2.md.
     */
    @Option(
            names = "--fast",
            arity = "0",
            description =
                    "Use the JVM's optimizing compiler, C2, as nodes do. A mistake of C2's may then go unnoticed.")
    private boolean wanted;

    /** Has the summary say which compiler the reference has run with. */
    public void reportIn(JsonOption summary) {
        boolean usedC2 = OptimizingCompiler.isOn();
        String remark = (usedC2 ? "with" : "without") + " the optimizing compiler";
        summary.add("c2", usedC2, usedC2 == wanted ? remark : remark + ", as this JVM was started");
    }
}
