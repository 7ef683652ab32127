package idem.verifier.jdk;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import idem.verifier.jdk.Hazard.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Finds where the JDK asks for the hash or the text of something that may answer with its address. Methods that only pass
 * the question on, such as {@code StringBuilder.append}, are not entered, so that each of their callers is judged alone.
 */
final class Addresses {
    private static final Pattern HASHES_ITS_ARGUMENT =
            Pattern.compile("java/util/Objects\\.hash(Code)?|java/util/Arrays\\.(hashCode|deepHashCode)");
    private static final Pattern PRINTS_ITS_ARGUMENT = Pattern.compile(
            "java/lang/String\\.(valueOf|format|formatted)|java/lang/(Abstract)?StringBu(ilder|ffer)\\.(append|insert)"
                    + "|java/util/(Objects|Arrays)\\.(toString|deepToString)|java/lang/AssertionError\\.<init>");

    /** It is judged once all the classes that its operand may have are known. */
    private record Question(Method asker, Kind kind, String type) {}

    private final Jdk jdk;
    private final Reach reach;
    private final Sightings sightings;
    private final List<Question> questions = new ArrayList<>();

    Addresses(Jdk jdk, Reach reach, Sightings sightings) {
        this.jdk = jdk;
        this.reach = reach;
        this.sightings = sightings;
    }

    /** {@return whether it is {@code hashCode} or {@code toString}} */
    static boolean isQuestion(String name, String descriptor) {
        return (name + descriptor).equals("hashCode()I") || (name + descriptor).equals("toString()Ljava/lang/String;");
    }

    static boolean showsAnAddress(Method method) {
        String owner = method.owner().name;
        return isQuestion(method.node().name, method.node().desc)
                && (owner.equals(Hierarchy.OBJECT) || Hazard.nameOf(method).equals("java/lang/Enum.hashCode"));
    }

    /** Notes the question that a call asks, and says whether it asks one. */
    boolean visit(Method caller, MethodInsnNode call, Method called) {
        String member = Hazard.nameOf(called);
        boolean takesAnObject = call.desc.contains("Ljava/lang/Object;)") || call.desc.contains("(Ljava/lang/Object;");
        if (member.equals("java/lang/System.identityHashCode")) {
            sightings.add(Kind.HASH, caller);
        } else if (isQuestion(call.name, call.desc)
                && (call.getOpcode() != Opcodes.INVOKESPECIAL || showsAnAddress(called))) {
            ask(
                    caller,
                    call.name,
                    call.owner.equals(Hierarchy.OBJECT)
                            ? jdk.operandsOf(caller).types(call, 0)
                            : List.of(Type.getObjectType(call.owner)));
        } else if (takesAnObject && HASHES_ITS_ARGUMENT.matcher(member).matches()) {
            ask(caller, "hashCode", typesGiven(caller, call));
        } else if (takesAnObject && PRINTS_ITS_ARGUMENT.matcher(member).matches()) {
            ask(caller, "toString", typesGiven(caller, call));
        } else {
            return false;
        }
        return true;
    }

    /** Notes that {@code hashCode} or {@code toString} is called on values of these types. */
    void ask(Method asker, String name, List<Type> types) {
        Kind kind = name.equals("hashCode") ? Kind.HASH : Kind.TEXT;
        for (Type type : types) {
            if (type.getSort() == Type.ARRAY || type.getInternalName().equals(Hierarchy.OBJECT)) {
                sightings.add(kind, asker);
            } else if (type.getSort() == Type.OBJECT) {
                questions.add(new Question(asker, kind, type.getInternalName()));
                reach.callVirtual(asker, type.getInternalName(), answer(kind, type.getInternalName()));
            }
        }
    }

    /** A program's own questions are all rewritten, and then reach the methods of only some of the JDK's classes. */
    void askAsAProgram(Remedies remedies) {
        for (String type : reach.created(Hierarchy.OBJECT)) {
            if (remedies.leavesHashToTheJdk.test(jdk.load(type))) {
                askDirectly(Kind.HASH, type);
            }
            if (remedies.leavesTextToTheJdk.test(jdk.load(type))) {
                askDirectly(Kind.TEXT, type);
            }
        }
    }

    /** Many methods take the same interface, so there the hazard is the class that implements it badly. */
    void judge() {
        for (Question question : questions) {
            boolean isInterface = (jdk.hierarchy().find(question.type).access & Opcodes.ACC_INTERFACE) != 0;
            List<String> classes = reach.created(question.type);
            for (String type : classes.isEmpty() ? List.of(question.type) : classes) {
                if (showsAnAddress(answer(question.kind, type))) {
                    sightings.add(question.kind, isInterface ? type : Hazard.nameOf(question.asker), question.asker);
                }
            }
        }
    }

    private void askDirectly(Kind kind, String type) {
        Method answer = answer(kind, type);
        if (showsAnAddress(answer)) {
            sightings.add(kind, type, answer);
        } else {
            reach.call(answer, answer);
        }
    }

    private Method answer(Kind kind, String type) {
        return kind == Kind.HASH
                ? jdk.hierarchy().resolve(type, "hashCode", "()I")
                : jdk.hierarchy().resolve(type, "toString", "()Ljava/lang/String;");
    }

    /** {@return the types of a call's object argument, or of what the caller put into it if it is an array} */
    private List<Type> typesGiven(Method caller, MethodInsnNode call) {
        Operands operands = jdk.operandsOf(caller);
        int depth = call.desc.contains("Ljava/lang/Object;)") ? 0 : Type.getArgumentCount(call.desc) - 1;
        Set<AbstractInsnNode> arrays = operands.sources(call, depth);
        if (!call.desc.contains("[Ljava/lang/Object;")) {
            return operands.types(call, depth);
        } else if (arrays.stream().anyMatch(array -> array.getOpcode() != Opcodes.ANEWARRAY)) {
            return List.of(Type.getType(Object.class));
        }
        List<Type> types = new ArrayList<>();
        for (AbstractInsnNode store : jdk.codeOf(caller).instructions) {
            if (store.getOpcode() == Opcodes.AASTORE && arrays.containsAll(operands.sources(store, 2))) {
                types.addAll(operands.types(store, 0));
            }
        }
        return types;
    }
}
