package idem.cli.cluster;

import idem.cluster.local.NodeJvm;
import idem.cluster.local.ProcessSplit;
import idem.cluster.node.disk.DataFolder;
import idem.cluster.node.subprocess.OwnOutput;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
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
        options(heapMiB, cores, chosen, all.subList(command + 1, all.size()))
                .forEach(new PrintStream(OwnOutput.open(), true, System.out.charset())::println);
    }

    static List<String> options(int heapMiB, int cores, List<String> chosen, List<String> arguments) {
        if (isSplit(arguments, ProcessSplit.suitsMachine(heapMiB, cores, chosen))) {
            return NodeJvm.serverOptions(heapMiB, cores, true, chosen);
        }
        return seemsToVote(arguments) && ask(arguments, NodeCommand::isInLargeCluster)
                ? NodeJvm.sparedVoterOptions(heapMiB, cores, chosen)
                : NodeJvm.options(heapMiB, cores, true, chosen);
    }

    private static boolean isSplit(List<String> arguments, boolean suitsMachine) {
        return (suitsMachine || arguments.stream().anyMatch(word -> word.startsWith(ProcessesOption.NAME)))
                && ask(arguments, node -> node.wantsTwoProcesses(suitsMachine));
    }

    private static boolean seemsToVote(List<String> arguments) {
        return arguments.stream()
                .flatMap(word -> Stream.of(word.split("=", word.startsWith("--") ? 2 : 1)))
                .dropWhile(word -> !word.equals(NodeCommand.DATA))
                .skip(1)
                .limit(1)
                .anyMatch(data -> DataFolder.hasReplica(Path.of(data)));
    }

    /** Parsing takes a small machine longer than all the rest, so it is done only where the answer may be yes. */
    private static boolean ask(List<String> arguments, Predicate<NodeCommand> question) {
        try {
            var node = new NodeCommand();
            new CommandLine(node).parseArgs(arguments.toArray(String[]::new));
            return question.test(node);
        } catch (RuntimeException badUsage) {
            // The command itself says what is wrong.
            return false;
        }
    }
}
