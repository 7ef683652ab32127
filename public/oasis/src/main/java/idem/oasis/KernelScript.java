package idem.oasis;

import static java.nio.charset.StandardCharsets.UTF_8;

import idem.api.InvalidInputException;
import idem.oasis.tables.Folder;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The shell script in which Oasis ran its kernel. Its command lines are the only record of most of a run's options. */
final class KernelScript {
    private static final String NAMES = "run_(kernel|ktools)\\.sh|(\\d+\\.)?run_analysis\\.sh";

    private static final String REMEDY = "; remove this file to go without";
    private static final Pattern OPTION = Pattern.compile("(?<=\\s)(--[\\w-]+|-[a-zA-Z])[=\\s]*+([^-\\s]\\S*)?");
    private static final String NUMBER = "\\d+(\\.\\d*)?([eE][-+]?\\d+)?";

    /** The keys of the sampler's options that take a number, and of those that take nothing. */
    private static final Map<String, String> NUMBERS = Map.of(
            "-S", Options.SAMPLES,
            "-L", Options.THRESHOLD,
            "-a", Options.PERIL_RULE,
            "--random-generator", Options.GENERATOR);

    private static final Map<String, String> FLAGS =
            Map.of("--effective-damageability", Options.FOLDING, "--ignore-correlation", Options.NO_CORRELATION);

    private static final List<String> HARMLESS =
            List.of("--data-server", "--vuln-cache-size", "--logging-level", "--socket-server", "--analysis-pk");

    private final String file;
    private final ShownOptions shown;
    private boolean samples;
    private int line;

    private KernelScript(String file, ShownOptions shown) {
        this.file = file;
        this.shown = shown;
    }

    /** A user's own script may be called {@code run_analysis.sh} too, but has none of the kernel's pipes. */
    static boolean isOne(String file, Folder folder) {
        return file.matches("(?i)" + NAMES)
                && (!file.equalsIgnoreCase("run_analysis.sh")
                        || new String(folder.bytes(file), UTF_8).matches("(?s).*(fifo|gulmc).*"));
    }

    /** Notes the options that a script shows, and refuses one that computed what this program does not. */
    static void read(String file, byte[] content, ShownOptions shown) {
        KernelScript script = new KernelScript(file, shown);
        String begun = "";
        for (String text : (new String(content, UTF_8) + "\n\n").lines().toList()) {
            script.line++;
            String commands = begun + text.replaceFirst("(^|\\s)#.*", "");
            if (commands.endsWith("\\")) {
                begun = commands.substring(0, commands.length() - 1);
                continue;
            }
            begun = "";
            for (String command : commands.split("[|()&;]", -1)) {
                script.readCommand(command.strip());
            }
        }
        if (!script.samples) {
            throw new InvalidInputException(
                    file, "does not run gulmc, which is the only sampler that this program has" + REMEDY);
        }
    }

    private void readCommand(String command) {
        String program = command.split("\\s", 2)[0];
        switch (program) {
            case "gulmc" -> readSampler(command);
            case "fmpy", "fmcalc" -> readTerms(command);
            case "gulpy", "gulcalc", "plapy", "placalc" -> throw notApplied(program);
            default -> {}
        }
    }

    private void readSampler(String command) {
        samples = true;
        for (Matcher option = OPTION.matcher(command); option.find(); ) {
            String name = option.group(1);
            String value = String.valueOf(option.group(2));
            boolean stockReader =
                    name.equals("--model-df-engine") && value.matches("['\"]?" + OtherSettings.STOCK_READERS);
            if (NUMBERS.containsKey(name)) {
                shown.add(NUMBERS.get(name), number(name, value), file);
            } else if (!FLAGS.containsKey(name) && !HARMLESS.contains(name) && !stockReader) {
                throw notApplied("gulmc " + option.group().strip());
            }
        }
        FLAGS.forEach((flag, key) -> shown.add(key, command.contains(flag) ? 1 : 0, file));
    }

    private void readTerms(String command) {
        boolean reinsures = command.matches(".*\\s(-p|--static-path)[=\\s]*\\S*RI_\\d.*");
        for (Matcher option = OPTION.matcher(command); option.find(); ) {
            if (option.group(1).matches("-a|--allocation-rule")) {
                double rule = number(option.group(1), String.valueOf(option.group(2)));
                shown.add(reinsures ? Options.REINSURANCE_RULE : Options.POLICY_RULE, rule, file);
            }
        }
    }

    private double number(String option, String value) {
        if (!value.matches(NUMBER)) {
            throw new InvalidInputException(file, line, option + " must be followed by a number");
        }
        return Double.parseDouble(value);
    }

    private InvalidInputException notApplied(String what) {
        return new InvalidInputException(
                file, line, "Oasis ran " + what + ", which this program does not apply" + REMEDY);
    }
}
