package idem.cli.submit;

import java.lang.management.ManagementFactory;
import java.util.Locale;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code --timings}, which covers what comes before and after the part of a run that {@code idem trace} shows. */
final class TimingsOption {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command = CommandSpec.create();

    @Option(names = "--timings", description = "Say when each stage ends, in seconds from the start of this command.")
    private boolean wanted;

    /** Any thread may call it. */
    void reached(String stage) {
        if (wanted) {
            double seconds = ManagementFactory.getRuntimeMXBean().getUptime() / 1e3;
            command.commandLine().getErr().printf(Locale.ROOT, "%.2f s: %s%n", seconds, stage);
        }
    }
}
