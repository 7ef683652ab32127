package idem.verifier.vectorizer.ir;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/** The nodes of one iteration of a loop, in order. */
public record LoopBody(List<Node> nodes) {
    /** {@return the roots and all that they need} */
    public static LoopBody of(Collection<Node> roots) {
        SortedSet<Node> needed = new TreeSet<>(roots);
        for (var pending = new ArrayDeque<>(roots); !pending.isEmpty(); ) {
            for (Node operand : pending.pop().operands()) {
                if (needed.add(operand)) {
                    pending.push(operand);
                }
            }
        }
        return new LoopBody(List.copyOf(needed));
    }

    public List<Node> where(Predicate<Node> test) {
        return nodes.stream().filter(test).toList();
    }

    /** {@return the local variables that a kernel takes as its arguments} */
    public List<Node> arguments() {
        return where(node -> node.is(Operation.LOCAL));
    }

    /** {@return the local variables that a kernel hands back} */
    public List<Node> results() {
        return nodes.stream()
                .filter(node -> node.isCarried() || node.is(Operation.SUM))
                .map(node -> node.isCarried() ? node.first() : node.operand(0))
                .filter(variable -> variable.is(Operation.LOCAL))
                .toList();
    }

    /** {@return a constant for a class file} Each line has a node's operation, kind, value, symbol, and its operands' lines. */
    public String encode() {
        var text = new StringBuilder();
        for (Node node : nodes) {
            text.append(node.operation()).append(' ').append(node.kind()).append(' ');
            text.append(node.value()).append(' ').append(URLEncoder.encode(node.symbol(), UTF_8));
            node.operands().forEach(operand -> text.append(' ').append(Collections.binarySearch(nodes, operand)));
            text.append('\n');
        }
        return text.toString();
    }

    public static LoopBody decode(String text) {
        List<Node> nodes = new ArrayList<>();
        Map<Node, Integer> unclosed = new LinkedHashMap<>();
        for (String line : text.lines().toList()) {
            String[] words = line.split(" ", -1);
            var operation = Operation.valueOf(words[0]);
            boolean isOpen = operation == Operation.PHI || operation == Operation.LOOP || operation == Operation.REPEAT;
            List<Node> operands = Arrays.stream(words, 4, isOpen ? words.length - 1 : words.length)
                    .map(word -> nodes.get(Integer.parseInt(word)))
                    .toList();
            String symbol = URLDecoder.decode(words[3], UTF_8);
            nodes.add(new Node(
                    nodes.size(), operation, Kind.valueOf(words[1]), Long.parseLong(words[2]), symbol, operands));
            if (isOpen) {
                unclosed.put(nodes.getLast(), Integer.valueOf(words[words.length - 1]));
            }
        }
        unclosed.forEach((node, last) -> node.close(nodes.get(last)));
        return new LoopBody(nodes);
    }
}
