package idem.verifier.program;

import idem.verifier.refusal.Refusal;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.StreamSupport;

/** A program whose code has passed the check, and which has yet to be wired. The parts are those of a {@link CheckedProgram}. */
public record PassedCode(Originals originals, SortedMap<String, byte[]> classes, List<Refusal> warnings) {
    /** Says whether its code names {@link idem.api.Wiring#setting}, whether or not its wiring would get there. */
    public boolean mayDeclareSettings() {
        return classes.values().stream()
                .flatMap(classFile -> StreamSupport.stream(
                        ClassFile.of().parse(classFile).constantPool().spliterator(), false))
                .anyMatch(constant -> constant instanceof MemberRefEntry member
                        && member.owner().name().equalsString("idem/api/Wiring")
                        && member.name().equalsString("setting"));
    }
}
