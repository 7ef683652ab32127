package idem.cli;

import idem.verifier.OptimizingCompiler;
import java.io.PrintWriter;
import picocli.CommandLine.Option;

/**
 * The {@code --fast} option, for a command that runs the reference. A JVM's compilers are chosen as it starts, so it is
 * the launcher that acts on the option. What is reported here is what this JVM really has.
 */
final class FastOption {
    /**
     * Makes arithmetic two to three times as fast. It is off since the reference would then share the cluster's compiler,
     * and could confirm its mistakes. Turn it on while developing. See journal/why-the-optimizing-compiler-stays.md.
     */
    @Option(
            names = "--fast",
            arity = "0",
            description =
                    "Use the JVM's optimizing compiler, C2, as nodes do. A mistake of C2's may then go unnoticed.")
    private boolean wanted;

    /** Says which compiler the reference has run with, and adds that to the summary. */
    void report(PrintWriter err, JsonOption json) {
        boolean usedC2 = OptimizingCompiler.isOn();
        json.add("c2", usedC2);
        String ran = "note: the reference ran " + (usedC2 ? "with" : "without") + " the optimizing compiler, C2";
        if (usedC2) {
            err.println(ran + (wanted ? "" : ", since this JVM was started with it") + ", and may share its mistakes");
        } else {
            err.println(ran + (wanted ? ", since this JVM was started without it" : "; --fast would use it"));
        }
    }
}
