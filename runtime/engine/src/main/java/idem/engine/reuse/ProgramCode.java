package idem.engine.reuse;

import java.lang.ref.SoftReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the {@link TaskCode} of a program's tasks, once for all the runs that share its classes. It is thread-safe. */
public final class ProgramCode {
    /** Arguments can mix classes in very many ways, and each mix takes milliseconds to follow. */
    private static final int MOST_MIXES = 256;

    private record Mix(Class<?> function, Set<String> classes) {}

    private record ObjectMix(Set<String> classes, List<String> requests) {}

    private final SortedMap<String, byte[]> checked;
    private final Map<ObjectMix, ObjectCode> byObject = new HashMap<>();
    private final Map<Class<?>, TaskCode> byFunction = new ConcurrentHashMap<>();
    private final Map<Mix, TaskCode> byMix = new ConcurrentHashMap<>();
    private SoftReference<@Nullable ParsedClasses> parsed = new SoftReference<>(null);

    /** Takes the class files as the check left them, by binary name. */
    public ProgramCode(SortedMap<String, byte[]> checked) {
        this.checked = checked;
    }

    /** Returns what a function may run, unless its argument brings classes that the function's own code does not foresee. */
    TaskCode of(Class<?> function) {
        TaskCode known = byFunction.get(function);
        return known != null ? known : byFunction.computeIfAbsent(function, _ -> follow(function, Set.of()));
    }

    /** Returns what it may run on an argument that names these classes. It is empty once there have been too many mixes. */
    Optional<TaskCode> of(Class<?> function, Set<Class<?>> inArgument) {
        TaskCode usual = of(function);
        if (inArgument.stream().noneMatch(type -> isUnforeseen(type, usual))) {
            return Optional.of(usual);
        }
        var mix = new Mix(
                function,
                inArgument.stream()
                        .filter(type -> isUnforeseen(type, usual))
                        .map(Class::getName)
                        .collect(Collectors.toSet()));
        return Optional.ofNullable(
                byMix.size() < MOST_MIXES
                        ? byMix.computeIfAbsent(mix, _ -> follow(function, mix.classes))
                        : byMix.get(mix));
    }

    private boolean isUnforeseen(Class<?> type, TaskCode code) {
        return !code.instantiated().contains(type.getName()) && checked.containsKey(type.getName());
    }

    /** Returns what a wired object may run. Once there have been too many mixes of classes, each is taken to hold them all. */
    public synchronized ObjectCode ofObject(Set<String> inState, List<String> requests) {
        Set<String> classes = byObject.size() < MOST_MIXES ? inState : checked.keySet();
        ObjectCode known = byObject.get(new ObjectMix(inState, requests));
        return known != null
                ? known
                : byObject.computeIfAbsent(
                        new ObjectMix(classes, requests), _ -> CodeClosure.ofObject(parsed(), classes, requests));
    }

    private synchronized TaskCode follow(Class<?> function, Set<String> inArgument) {
        return CodeClosure.of(parsed(), function.getName(), inArgument);
    }

    private ParsedClasses parsed() {
        ParsedClasses classes = parsed.get();
        if (classes == null) {
            classes = new ParsedClasses(checked.values());
            parsed = new SoftReference<>(classes);
        }
        return classes;
    }
}
