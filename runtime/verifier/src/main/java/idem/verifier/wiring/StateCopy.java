package idem.verifier.wiring;

import idem.api.Input;
import idem.api.InputFile;
import idem.api.Wiring;
import idem.verifier.heap.DeepCopy;
import idem.verifier.heap.Nature;
import idem.verifier.heap.StaticObjects;
import idem.verifier.program.ObjectIds;
import idem.verifier.program.WiredPublisher;
import idem.verifier.program.WiredReference;
import idem.verifier.program.WiringFuture;
import idem.verifier.runtime.Forwarder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A copy of what the wiring gives an object, in which shared constants keep their identity. Since the copy visits
 * everything, it also shows exactly which references and publishers the object holds.
 */
final class StateCopy {
    private final StaticObjects statics;
    private final List<WiredReference> references = new ArrayList<>();
    private final List<WiredPublisher> publishers = new ArrayList<>();
    private final List<InputFile> files = new ArrayList<>();
    private @Nullable Object uncopyable;
    private final DeepCopy copy;

    /** Makes a copy for the wiring. */
    StateCopy(Object root, StaticObjects statics) {
        this(root, statics, ObjectIds.WIRING);
    }

    /** Makes a copy whose references only the object {@code holder} may call. */
    StateCopy(Object root, StaticObjects statics, long holder) {
        this.statics = statics;
        copy = new DeepCopy(root, this::isKept, kept -> handTo(holder, kept));
    }

    Object result() {
        return copy.result();
    }

    /** Returns the objects of which there is now a copy, other than references. */
    Set<Object> originals() {
        Set<Object> originals = copy.originals();
        originals.removeIf(original -> WiredReference.behind(original) != null);
        return originals;
    }

    /** Returns the references that were reached, each once. */
    List<WiredReference> references() {
        return references;
    }

    /** Returns the publishers that were reached, each once. */
    List<WiredPublisher> publishers() {
        return publishers;
    }

    /** Returns the files that were reached. */
    List<InputFile> files() {
        return files;
    }

    /** Returns something that was reached but can't be copied, such as the {@link Wiring} or its {@link Input}. */
    @Nullable
    Object uncopyable() {
        return uncopyable;
    }

    private static Object handTo(long holder, Object kept) {
        return kept instanceof Forwarder reference
                ? Forwarder.like(reference, Forwarder.targetOf(reference).heldBy(holder))
                : kept;
    }

    private boolean isKept(Object original) {
        if (original instanceof InputFile file) {
            files.add(file);
        }
        WiredReference reference = WiredReference.behind(original);
        if (reference != null) {
            references.add(reference);
        } else if (original instanceof WiredPublisher publisher) {
            publishers.add(publisher);
        } else if (Nature.of(original.getClass()) == Nature.OPAQUE
                || original instanceof ProgramWiring
                || original instanceof WiringInput) {
            uncopyable = original;
        } else {
            return original instanceof WiringFuture
                    || (statics.includesAny(original.getClass()) && statics.numberOf(original) >= 0);
        }
        return true;
    }
}
