package idem.testkit.libraries;

import static org.assertj.core.api.Assertions.assertThat;

import idem.verifier.ProgramLoader;
import idem.verifier.heap.StaticObjects;
import idem.verifier.program.CheckedProgram;
import idem.verifier.suspension.ResumeCopy;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.regex.Matcher;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Programs that the corpus can't hold: they span packages, are generated, or are patched. */
class UnusualCodeTest {
    @TempDir
    Path folder;

    @Test
    void aMethodThatIsPrivateToItsPackageIsOverriddenOnlyFromThereOrThroughAnother() throws Exception {
        new Compiled(
                        folder,
                        "package model.perils; public class Peril { String code() { return \"peril\"; } public String show() { return code(); } }",
                        "package model.perils; public class Open extends Peril { protected String code() { return \"open\"; } }",
                        "package model; class Flood extends model.perils.Peril { String code() { return \"flood\"; } }",
                        "package model; class Wind extends model.perils.Open { protected String code() { return \"wind\"; } }",
                        Compiled.giving("new Flood().show() + new Flood().code() + new Wind().show()"))
                .assertRunsAsPlainJava();
    }

    @Test
    void aSuperCallStartsAtTheDirectSuperclassWhicheverItNames() throws Exception {
        Compiled program = new Compiled(
                folder,
                "package model; class Top { int get(Main main) { return 0; } }",
                "package model; class Middle extends Top { int get(Main main) { return main.later(); } }",
                "package model; class Bottom extends Middle { int get(Main main) { return 1 + super.get(main); } }",
                main("int later() { return pause(7); }", "new Bottom().get(this) + new Middle().get(this)"));

        program.patch("model/Bottom", type -> calls(type, "get").forEach(call -> call.owner = "model/Top"))
                .assertRunsAsPlainJava();
    }

    @Test
    void aMultiCatchNeedsNoAccessToTheCommonSuperclass() throws Exception {
        new Compiled(
                        folder,
                        """
                package model.limits;
                public class Limits {
                    static class Breach extends RuntimeException {}
                    public static class High extends Breach {}
                    public static class Low extends Breach {}
                }""",
                        main(
                                "int run() { try { throw new model.limits.Limits.Low(); }"
                                        + " catch (model.limits.Limits.High | model.limits.Limits.Low e) { return 1; } }",
                                "run()"))
                .assertRunsAsPlainJava();
    }

    @Test
    void aMethodIsNotTakenForAResumeCopyByItsName() throws Exception {
        Compiled program = new Compiled(
                folder,
                main(
                        "static long sum$resumed(long n) { long sum = 0; while (n != 0) { sum += n; n /= 2; } return sum; }",
                        "java.util.stream.LongStream.of(100, 200).map(n -> sum$resumed(n)).sum()"));
        program.assertRunsAsPlainJava();

        String reserved = "sum" + ResumeCopy.SUFFIX;
        program.patch("model/Main", type -> {
            calls(type, "sum$resumed").forEach(call -> call.name = reserved);
            type.methods.stream()
                    .filter(method -> method.name.equals("sum$resumed"))
                    .forEach(method -> method.name = reserved);
        });
        assertThat(program.refusals()).containsExactly("not-allowed model.Main." + reserved);
    }

    @Test
    void aClassNamedLikeOneThatStubsCallIsRefused() throws IOException {
        Compiled program = new Compiled(
                folder,
                "package idem.engine.calls; public class Values {}",
                Compiled.giving("new idem.engine.calls.Values()"));

        assertThat(program.refusals()).containsExactly("not-allowed idem.engine.calls.Values");
    }

    @Test
    void aFinalFieldThatAnotherObjectsConstructorWritesIsNotShared() throws IOException {
        Compiled program = new Compiled(
                folder,
                "package model; class Cell { int count; Cell() {} Cell(Cell other) { other.count++; } }",
                Compiled.giving("new Cell(new Cell()).count"));
        program.patch("model/Cell", type -> type.fields.getFirst().access |= Opcodes.ACC_FINAL);

        ClassNode checked = new ClassNode();
        new ClassReader(program.check().classes().get("model.Cell")).accept(checked, 0);

        assertThat(checked.fields.getFirst().access & Opcodes.ACC_FINAL).isZero();
    }

    @Test
    void makingAConstantOfAnEnumLaterIsRefused() throws IOException {
        Compiled program = new Compiled(
                folder,
                "package model; enum Peril { WIND; static Object make() { return new java.text.ParseException(\"FLOOD\", 1); } }",
                Compiled.giving("Peril.make()"));
        program.patch(
                "model/Peril",
                type -> type.methods.stream()
                        .filter(method -> method.name.equals("make"))
                        .forEach(method -> {
                            for (AbstractInsnNode instruction : method.instructions) {
                                if (instruction instanceof TypeInsnNode creation) {
                                    creation.desc = type.name;
                                } else if (instruction instanceof MethodInsnNode call) {
                                    call.owner = type.name;
                                }
                            }
                        }));

        assertThat(program.refusals()).containsExactly("malformed-class model.Peril");
    }

    @Test
    void aFrameIsSavedHoweverManyOperandsItHolds() throws Exception {
        String polynomial = "1 + x * (".repeat(70) + "pause(3) + new StringBuilder(\"ab\").append(pause(10)).length()"
                + ")".repeat(70);

        new Compiled(folder, main("double of(double x) { return " + polynomial + "; }", "of(1.01)"))
                .assertRunsAsPlainJava();
    }

    @Test
    void aHundredWaitsAmongTheOperandsOfOneCallAreAccepted() throws Exception {
        rowOf(100).assertRunsAsPlainJava();
    }

    @Test
    void aMethodWithTooManyOfThemIsRefusedByName() throws IOException {
        assertThat(rowOf(250).refusals())
                .singleElement()
                .asString()
                .startsWith("too-large")
                .contains("row");
    }

    @Test
    void aConstantsNumberDoesNotDependOnTheDepthOfTheStackThatMadeAnException() throws IOException {
        CheckedProgram checked = new Compiled(
                        folder,
                        main(
                                "static final Object CAUGHT = divide(0); static Object divide(int by) {"
                                        + " try { return 1 / by; } catch (ArithmeticException e) { return e; } }",
                                "CAUGHT"))
                .check();

        StaticObjects elsewhere = StaticObjects.of(checked.classes(), new ProgramLoader(checked.classes()));

        assertThat(elsewhere.size()).isEqualTo(checked.statics().size());
    }

    private Compiled rowOf(int waits) throws IOException {
        String columns = IntStream.range(0, waits).mapToObj(i -> "int c" + i).collect(Collectors.joining(", "));
        String row = "new Row(" + String.join(", ", Collections.nCopies(waits, "pause(1)")) + ")";
        return new Compiled(
                folder, main("record Row(" + columns + ") {} Row row() { return " + row + "; }", "row().c5()"));
    }

    private static String main(String members, String expression) {
        return Compiled.giving(expression).replaceFirst("}$", Matcher.quoteReplacement(members + " }"));
    }

    private static Stream<MethodInsnNode> calls(ClassNode type, String name) {
        return type.methods.stream()
                .flatMap(method -> Stream.of(method.instructions.toArray()))
                .filter(instruction -> instruction instanceof MethodInsnNode call && call.name.equals(name))
                .map(MethodInsnNode.class::cast);
    }
}
