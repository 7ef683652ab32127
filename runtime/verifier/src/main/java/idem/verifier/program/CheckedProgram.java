package idem.verifier.program;

import idem.verifier.heap.StaticObjects;
import idem.verifier.input.RecordedInput;
import idem.verifier.input.RunInput;
import idem.verifier.refusal.Refusal;
import java.util.List;
import java.util.SortedMap;

/**
 * A program whose code and graph passed the check, with its wiring already run. The objects are live, so it can be
 * executed once.
 *
 * @param classes the rewritten class files of all reachable program code, by binary name
 * @param suspendable the same, as the engine loads them
 * @param loader the loader that defined {@code classes}, to which {@code objects} belong
 * @param statics what the static fields of those classes lead to, indexed before the wiring ran
 * @param objects in wiring order, so an object's id is its index
 * @param requests what the wiring sent, in the order sent
 * @param input the files that those objects and requests name
 * @param warnings the forbidden instructions in its libraries, each of which fails if it is reached
 * @param originals what {@code classes} were made from
 * @param wiringInput what the wiring was given
 */
public record CheckedProgram(
        SortedMap<String, byte[]> classes,
        SortedMap<String, byte[]> suspendable,
        ClassLoader loader,
        StaticObjects statics,
        List<WiredObject> objects,
        List<WiringRequest> requests,
        RunInput input,
        List<Refusal> warnings,
        Originals originals,
        RecordedInput wiringInput) {}
