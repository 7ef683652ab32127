package idem.verifier.wiring;

import idem.api.Csv;
import idem.api.Input;
import idem.api.Publisher;
import idem.api.Sender;
import idem.api.Wiring;
import idem.verifier.graph.Node;
import idem.verifier.heap.StaticObjects;
import idem.verifier.program.ObjectIds;
import idem.verifier.program.WiredPublisher;
import idem.verifier.program.WiredReference;
import idem.verifier.refusal.RefusalCode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The {@link Wiring} that a program is handed. It notes a mistake and carries on where it can, to find the next. */
final class ProgramWiring extends Anonymous implements Wiring {
    private final StaticObjects statics;
    private final Findings findings;
    private final WiringActivity activity;
    private final Validations validations;
    private final List<Declaration> declarations = new ArrayList<>();
    private final Set<String> names = new HashSet<>();

    private static final class Declaration {
        final String name;
        final Class<?> type;
        final String location;

        @Nullable
        Node node;

        Declaration(String name, Class<?> type, String location) {
            this.name = name;
            this.type = type;
            this.location = location;
        }
    }

    ProgramWiring(StaticObjects statics, Findings findings, WiringActivity activity, Validations validations) {
        super("wiring");
        this.statics = statics;
        this.findings = findings;
        this.activity = activity;
        this.validations = validations;
    }

    @Override
    public Input input() {
        activity.requireOpen();
        return activity.input();
    }

    @Override
    public double setting(String key, double byDefault) {
        return settings().get(key, Double.class, byDefault, Csv::number);
    }

    @Override
    public int setting(String key, int byDefault) {
        return settings()
                .get(
                        key,
                        Integer.class,
                        byDefault,
                        (row, column) -> row.integer(column, Integer.MIN_VALUE, Integer.MAX_VALUE));
    }

    @Override
    public long setting(String key, long byDefault) {
        return settings().get(key, Long.class, byDefault, Csv::longInteger);
    }

    @Override
    public boolean setting(String key, boolean byDefault) {
        return settings().get(key, Boolean.class, byDefault, Csv::bool);
    }

    @Override
    public String setting(String key, String byDefault) {
        return settings().get(key, String.class, byDefault, Csv::trimmed);
    }

    private Settings settings() {
        activity.requireOpen();
        return activity.input().settings;
    }

    @Override
    public void validate(Runnable check) {
        activity.requireOpen();
        StateCopy copy = new StateCopy(Objects.requireNonNull(check, "the check is null"), statics);
        if (!copy.references().isEmpty() || !copy.publishers().isEmpty() || copy.uncopyable() != null) {
            findings.refuseHere(
                    RefusalCode.LEAKED_REFERENCE,
                    "the check that Wiring.validate is given holds a reference, a publisher, the wiring or its input",
                    "open the files first, and let the check use only those and plain data");
        } else {
            validations.begin((Runnable) copy.result());
        }
    }

    @Override
    public <T> T declare(String name, Class<T> type) {
        activity.requireOpen();
        if (!names.add(Objects.requireNonNull(name, "an object's name is null"))) {
            findings.refuseHere(
                    RefusalCode.BAD_WIRING, "two objects are named " + name, "give each object a name of its own");
        }
        if (hasLoneSurrogate(name)) {
            findings.refuseHere(
                    RefusalCode.BAD_WIRING,
                    "the name " + name + " holds half of a surrogate pair",
                    "use whole characters");
        }
        if (!type.isInterface() || type.isSealed()) {
            String problem = name + " is declared as " + type.getName() + ", which is not an open interface";
            findings.refuseHere(
                    RefusalCode.BAD_INTERFACE, problem, "put the object's requests in an interface that is not sealed");
            throw new IllegalArgumentException(problem);
        }
        T reference = new WiredReference(declarations.size(), name, ObjectIds.WIRING).as(type);
        declarations.add(new Declaration(name, type, findings.location()));
        return reference;
    }

    @Override
    public <T> void define(T reference, T object) {
        int id = idOf(reference, "define");
        Declaration declared = declarations.get(id);
        if (declared.node != null) {
            findings.refuseHere(
                    RefusalCode.BAD_WIRING, declared.name + " is defined twice", "define each declared object once");
            return;
        }
        if (!declared.type.isInstance(object) || WiredReference.behind(object) != null) {
            throw activity.refuse(
                    declared.name + " is not defined as an instance of a class that implements "
                            + declared.type.getName(),
                    "pass a new instance, not null or a reference");
        }
        StateCopy copy = new StateCopy(object, statics, id);
        Object state = copy.result();
        @Nullable Object[] ownStatics = activity.ownStatics.heldBy(copy);
        if (ownStatics != null) {
            copy = new StateCopy(new Object[] {object, ownStatics}, statics, id);
            Object[] both = (Object[]) copy.result();
            state = both[0];
            ownStatics = (Object[]) both[1];
        }
        copy.files().forEach(activity.input()::noteHandedOver);
        refuseUncopyable(declared.name, copy.uncopyable());
        int[] callees = new int[copy.references().size()];
        for (int i = 0; i < callees.length; i++) {
            callees[i] = (int) copy.references().get(i).id();
        }
        declared.node = new Node(
                declared.name,
                declared.type,
                state,
                ownStatics,
                findings.location(),
                callees,
                List.copyOf(copy.publishers()));
    }

    @Override
    public Sender sender(Object reference) {
        return new Sender(idOf(reference, "sender"));
    }

    @Override
    public Publisher publisher(String... patterns) {
        activity.requireOpen();
        WiredPublisher publisher = new WiredPublisher(List.of(patterns));
        for (String pattern : publisher.patterns()) {
            if (!WiredPublisher.isWellFormed(pattern)) {
                findings.refuseHere(
                        RefusalCode.BAD_WIRING,
                        "\"" + pattern + "\" is not a pattern of result names",
                        "use up to 200 ASCII letters, digits, dots, dashes, underscores and equals signs, with / after each"
                                + " folder; the name of a file or folder has no leading dot, and at most one *");
            }
        }
        return publisher;
    }

    /** Returns the graph in wiring order. An object that was never defined is refused, and stands in it as empty. */
    List<Node> nodes() {
        List<Node> nodes = new ArrayList<>(declarations.size());
        for (Declaration declared : declarations) {
            if (declared.node != null) {
                nodes.add(declared.node);
                continue;
            }
            findings.refuse(
                    RefusalCode.BAD_WIRING,
                    declared.location,
                    declared.name + " is declared but never defined",
                    "give it a state with Wiring.define before wire returns");
            nodes.add(Node.undefined(declared.name, declared.type, declared.location));
        }
        return nodes;
    }

    private static boolean hasLoneSurrogate(String name) {
        for (int at = 0; at < name.length(); at++) {
            if (Character.isSurrogate(name.charAt(at))) {
                return name.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE);
            }
        }
        return false;
    }

    private int idOf(Object reference, String method) {
        activity.requireOpen();
        WiredReference wired = WiredReference.behind(reference);
        if (wired != null) {
            return (int) wired.id();
        }
        throw activity.refuse(
                "Wiring." + method + " is given something that is not a reference",
                "pass what Wiring.create or Wiring.declare returned");
    }

    private void refuseUncopyable(String name, @Nullable Object held) {
        if (held instanceof Wiring || held instanceof Input) {
            findings.refuseHere(
                    RefusalCode.LEAKED_REFERENCE,
                    name + " keeps the " + held + " in its state",
                    "read files and create objects in wire, and keep only what they gave; a lambda or an inner class"
                            + " keeps each variable that it uses");
        } else if (held != null) {
            findings.refuseHere(
                    RefusalCode.UNCOPYABLE_STATE,
                    name + " holds a " + held.getClass().getName() + ", which belongs to one JVM",
                    "keep plain data in the object, and make this in the method that needs it");
        }
    }
}
