package idem.verifier.code;

import idem.verifier.classes.Findings;
import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Libraries;
import idem.verifier.classes.MalformedClassException;
import idem.verifier.classes.Method;
import idem.verifier.flow.FlowCheck;
import idem.verifier.heap.FieldNote;
import idem.verifier.refusal.Refusal;
import idem.verifier.refusal.RefusalCode;
import idem.verifier.rewrite.DataClasses;
import idem.verifier.rewrite.FailedInitializers;
import idem.verifier.rewrite.ForEachCall;
import idem.verifier.rewrite.OwnAccessors;
import idem.verifier.rewrite.Rewriter;
import idem.verifier.rewrite.SendingLoops;
import idem.verifier.rewrite.SharedReads;
import idem.verifier.rewrite.Slf4jBinding;
import idem.verifier.rewrite.StaticAccess;
import idem.verifier.rewrite.UnknownLines;
import idem.verifier.rewrite.WaitGuards;
import idem.verifier.vectorizer.LanesCall;
import idem.verifier.vectorizer.trace.Methods;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassTooLargeException;
import org.objectweb.asm.MethodTooLargeException;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Checks and rewrites the bytecode that a program can reach. The rules are in {@code docs/determinism.md}. */
public final class CodeCheck {
    private static final String IF_A_LIBRARY =
            " If this is a library's code, name its package in the manifest's Idem-Libraries.";

    private final Function<String, byte @Nullable []> classBytes;
    private final Hierarchy hierarchy;
    private final Findings findings = new Findings();
    private final SortedMap<String, byte[]> rewritten = new TreeMap<>();
    private final Set<String> reached = new HashSet<>();

    private CodeCheck(Function<String, byte @Nullable []> classBytes) {
        this.classBytes = classBytes;
        hierarchy = new Hierarchy(classBytes);
    }

    /**
     * Checks a program without running any of it. Its only libraries are those that Idem knows by their packages.
     *
     * @param entryClass the binary name of the class that implements {@link idem.api.Program}
     * @param classBytes gives the class file for a binary name such as {@code a.B$C}, or null if the jar has none
     */
    public static CheckedCode check(String entryClass, Function<String, byte @Nullable []> classBytes) {
        return check(entryClass, classBytes, _ -> false);
    }

    /** Does the same, and is told by internal name which other classes came as part of a library. */
    public static CheckedCode check(
            String entryClass, Function<String, byte @Nullable []> classBytes, Predicate<String> isPackedAsLibrary) {
        CodeCheck check = new CodeCheck(new OwnAccessors(new DataClasses(new Slf4jBinding(classBytes))));
        String entry = entryClass.replace('.', '/');
        try {
            check.run(entry, new Libraries(entry, isPackedAsLibrary));
        } catch (MalformedClassException e) {
            check.refuseMalformed(e.className(), String.valueOf(e.getMessage()));
        } catch (MethodTooLargeException e) {
            check.refuseTooLarge(e.getClassName() + "." + e.getMethodName());
        } catch (ClassTooLargeException e) {
            check.refuseTooLarge(e.getClassName());
        } catch (RuntimeException | AssertionError | StackOverflowError e) {
            // ASM does not validate what it parses, so a corrupt descriptor or attribute fails wherever it is used.
            check.refuseMalformed(entryClass, "it, or a class that it uses, is corrupt (" + e + ")");
        }
        return new CheckedCode(check.findings.refusals(), check.findings.warnings(), check.rewritten, check.reached);
    }

    private void run(String entry, Libraries libraries) {
        Method constructor = hierarchy.resolve(entry, "<init>", "()V");
        if (constructor == null || !constructor.owner().name.equals(entry) || !constructor.isProgram()) {
            throw new MalformedClassException(entry, "it is missing, or has no constructor without arguments");
        }
        Traps traps = new Traps(hierarchy, libraries, findings);
        Reachability reachability = new Reachability(hierarchy, traps, findings);
        reachability.construct(constructor);
        Outline outline = new Outline(hierarchy, reachability);

        PlatformUse platformUse = new PlatformUse(
                hierarchy,
                (code, site, problem, advice) -> findings.refuse(
                        code,
                        site,
                        problem,
                        libraries.isElsewhere(site.method().owner().name) ? advice + IF_A_LIBRARY : advice));
        reachability.methods().forEach(platformUse::checkCode);
        reachability.instantiated().forEach(platformUse::checkInstantiated);
        outline.classes().forEach(platformUse::checkDeclaration);
        FlowCheck.run(
                hierarchy,
                libraries,
                constructor,
                reachability.methods(),
                reachability.instantiated().keySet(),
                reachability.recordConstructors(),
                findings);
        var methods = new Methods(hierarchy, reachability.instantiated().keySet());
        List<LanesCall> lanesCalls = LanesCall.in(reachability.methods(), methods, hierarchy, findings);

        reachability.methods().forEach(method -> reached.add(CheckedCode.keyOf(method.owner(), method.node())));
        outline.prune(findings.offenders());
        rewritten.putAll(AbsentTypes.standIns(outline.classes(), hierarchy, libraries));
        outline.classes().forEach(UnknownLines::mark);
        Footprints footprints = Footprints.of(outline.classes(), new Hierarchy(classBytes), libraries);
        byte[] failures = new FailedInitializers(traps.leftOut(), hierarchy)
                .defer(outline.classes(), footprints.groups(), footprints.reflective(), libraries);
        if (failures != null) {
            rewritten.put(FailedInitializers.CLASS, failures);
        }
        List<MethodInsnNode> sharedReads = SharedReads.in(outline.classes(), hierarchy);
        List<ForEachCall> sendingLoops = SendingLoops.in(outline.classes(), hierarchy);
        rewritten.put(FieldNote.CLASS, StaticAccess.redirect(outline.classes(), hierarchy));
        WaitGuards.addTo(outline.classes(), hierarchy);
        sharedReads.forEach(SharedReads::share);
        sendingLoops.forEach(ForEachCall::makeLoop);
        // The analyses above must see what the kernels do to their arrays.
        lanesCalls.stream()
                .filter(call -> !findings.offenders().contains(call.caller()))
                .forEach(LanesCall::link);
        for (ClassNode type : outline.classes()) {
            rewritten.put(type.name.replace('/', '.'), Rewriter.rewrite(type, hierarchy, libraries));
        }
    }

    private void refuseTooLarge(String name) {
        rewritten.clear();
        findings.add(new Refusal(
                RefusalCode.TOO_LARGE,
                name.replace('/', '.'),
                "it would pass the JVM's limits once it is rewritten",
                List.of(),
                "split it into smaller ones."));
    }

    private void refuseMalformed(String className, String problem) {
        rewritten.clear();
        findings.add(new Refusal(
                RefusalCode.MALFORMED_CLASS,
                className,
                "the class can't be used: " + problem,
                List.of(),
                "build the jar again, with all its libraries, for Java 25 or earlier."));
    }
}
