package idem.testkit.simulation;

import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Prints {@link SickMachines} as JSON, for the harnesses that are not in Java. Each map gives the slowdowns of the machines that are
 * sick. After the last spell, the first comes again.
 *
 * <pre>
 * arguments: MACHINES SEED
 * output:    {"period_ms": 50, "spell_ms": 10000, "before": {"4": 20, ...}, "spells": [{"1": 10, "4": 20, ...}, ...]}
 * </pre>
 */
public final class SickTimetable {
    private SickTimetable() {}

    public static void main(String[] arguments) {
        var sick = new SickMachines(Integer.parseInt(arguments[0]), Long.parseLong(arguments[1]));
        String spells = IntStream.range(0, sick.spellsInCycle())
                .mapToObj(spell -> slowdownsIn(spell, sick))
                .collect(Collectors.joining(", "));
        System.out.println("{\"period_ms\": " + SickMachines.PERIOD.toMillis()
                + ", \"spell_ms\": " + SickMachines.SPELL.toMillis()
                + ", \"before\": " + slowdownsIn(SickMachines.BEFORE_SUBMISSION, sick)
                + ", \"spells\": [" + spells + "]}");
    }

    private static String slowdownsIn(int spell, SickMachines sick) {
        return IntStream.range(0, sick.machines())
                .filter(machine -> sick.slowdown(machine, spell) > 1)
                .mapToObj(machine -> "\"" + machine + "\": " + sick.slowdown(machine, spell))
                .collect(Collectors.joining(", ", "{", "}"));
    }
}
