package idem.testkit.jit;

import idem.verifier.classes.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Draws the bodies of methods from {@code grammar.txt}, which explains its own notation. */
final class Grammar {
    private static final Pattern HOLE = Pattern.compile("\\$([a-zA-Z]+)(\\d?)");
    private static final Pattern RULE = Pattern.compile("(\\w+)(?:\\*(\\d+))?: (.*)");
    private static final Map<String, List<String>> RULES = read();
    private static final String STATEMENT = "statement";
    private static final int DEEPEST_STATEMENT = 2;

    private final Random random;

    /** What each rule has given so far. Many optimizations need the same operand twice. */
    private final Map<String, List<String>> drawn = new HashMap<>();

    private Grammar(Random random) {
        this.random = random;
    }

    static String drawMethodBody(Random random) {
        return new Grammar(random).expand("method", 0, 0);
    }

    private String expand(String rule, int nesting, int depth) {
        if (rule.equals(STATEMENT)) {
            return fill(pick(nesting < DEEPEST_STATEMENT ? rule : rule + "Leaf"), nesting + 1, 0);
        }
        if (!RULES.containsKey(rule + "Leaf")) {
            return fill(pick(rule), nesting, depth);
        }
        List<String> earlier = drawn.computeIfAbsent(rule, _ -> new ArrayList<>());
        if (!earlier.isEmpty() && random.nextInt(6) == 0) {
            return earlier.get(random.nextInt(earlier.size()));
        }
        boolean isLeaf = random.nextInt(4) < depth + 1;
        earlier.add(fill(pick(isLeaf ? rule + "Leaf" : rule), nesting, depth + 1));
        return earlier.getLast();
    }

    private String pick(String rule) {
        List<String> choices = Objects.requireNonNull(RULES.get(rule), rule);
        return choices.get(random.nextInt(choices.size()));
    }

    private String fill(String template, int nesting, int depth) {
        Map<String, String> numbered = new HashMap<>();
        return HOLE.matcher(template.replace("@", Integer.toString(nesting))).replaceAll(hole -> {
            String text = hole.group(2).isEmpty()
                    ? expand(hole.group(1), nesting, depth)
                    : numbered.computeIfAbsent(hole.group(), _ -> expand(hole.group(1), nesting, depth));
            return Matcher.quoteReplacement(text);
        });
    }

    private static Map<String, List<String>> read() {
        Map<String, List<String>> rules = new HashMap<>();
        for (String row : Table.rows(Grammar.class, "grammar.txt")) {
            Matcher rule = RULE.matcher(row);
            if (!rule.matches()) {
                throw new IllegalStateException("grammar.txt has a row that is no rule: " + row);
            }
            List<String> choices = rules.computeIfAbsent(rule.group(1), _ -> new ArrayList<>());
            for (int weight = rule.group(2) == null ? 1 : Integer.parseInt(rule.group(2)); weight > 0; weight--) {
                choices.addAll(List.of(rule.group(3).split(" ¦ ")));
            }
        }
        return rules;
    }
}
