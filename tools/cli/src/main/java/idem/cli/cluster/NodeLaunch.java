package idem.cli.cluster;

import idem.cluster.local.NodeJvm;
import idem.cluster.local.ProcessSplit;
import idem.cluster.node.subprocess.OwnOutput;
import java.io.PrintStream;
import java.util.List;
import picocli.CommandLine;

/**
 * Prints, for the launcher, the options for the JVM of a node that has this JVM's heap and cores.
 *
 * <pre>
 * arguments: JVM_OPTION... node ARGUMENT...
 * </pre>
 */
public final class NodeLaunch {
    private NodeLaunch() {}

    public static void main(String[] arguments) {
        List<String> all = List.of(arguments);
        int command = all.indexOf("node");
        List<String> chosen = all.subList(0, command);
        int heapMiB = (int) (Runtime.getRuntime().maxMemory() >> 20);
        int cores = Runtime.getRuntime().availableProcessors();
        boolean isSplit =
                isSplit(all.subList(command + 1, all.size()), ProcessSplit.suitsMachine(heapMiB, cores, chosen));
        (isSplit ? NodeJvm.serverOptions(heapMiB, cores, true, chosen) : NodeJvm.options(heapMiB, cores, true, chosen))
                .forEach(new PrintStream(OwnOutput.open(), true, System.out.charset())::println);
    }

    /** Parsing takes a small machine longer than all the rest. */
    private static boolean isSplit(List<String> arguments, boolean suitsMachine) {
        if (!suitsMachine && arguments.stream().noneMatch(word -> word.startsWith(ProcessesOption.NAME))) {
            return false;
        }
        try {
            var node = new NodeCommand();
            new CommandLine(node).parseArgs(arguments.toArray(String[]::new));
            return node.wantsTwoProcesses(suitsMachine);
        } catch (RuntimeException badUsage) {
            // The command itself says what is wrong.
            return false;
        }
    }
}
