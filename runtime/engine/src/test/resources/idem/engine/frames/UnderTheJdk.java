package programs;

import idem.engine.frames.Probe;
import java.util.AbstractCollection;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Each case reaches {@code work} first under a frame that cannot be saved, and then directly. */
class UnderTheJdk {
    static void work(Probe p) {
        // One poll.
        do {} while (p == null);
        p.note("could wait: " + p.couldWait().get());
    }

    static class Shared extends AbstractCollection<Object> implements Comparator<Object>, Consumer<Object> {
        final Probe p;

        Shared(Probe p) {
            this.p = p;
        }

        public int compare(Object a, Object b) {
            work(p);
            return 0;
        }

        public void accept(Object item) {
            work(p);
            if (item.equals("throw")) {
                throw new IllegalStateException();
            }
        }

        public int size() {
            work(p);
            return 0;
        }

        public Iterator<Object> iterator() {
            return List.of().iterator();
        }

        public String toString() {
            work(p);
            return "";
        }
    }

    record Box(Object content) {}

    static class Built {
        Built(Probe p) {
            work(p);
        }
    }

    static Probe forInitializer;

    static class Initialized {
        static int value = 1;

        static {
            work(forInitializer);
        }
    }

    static class AsAComparator implements Case {
        public Object run(Probe p) throws Exception {
            var shared = new Shared(p);
            Objects.compare(1, 2, shared);
            Comparator<Object> direct = shared;
            direct.compare(1, 2);
            return "done";
        }
    }

    static class ThroughADefaultMethod implements Case {
        public Object run(Probe p) throws Exception {
            var shared = new Shared(p);
            Comparator<Object> order = shared;
            order.reversed().compare(1, 2);
            order.compare(1, 2);
            return "done";
        }
    }

    static class ThroughAnIterator implements Case {
        public Object run(Probe p) throws Exception {
            var shared = new Shared(p);
            Iterator<Integer> items = List.of(1).iterator();
            items.forEachRemaining(shared);
            shared.accept(1);
            return "done";
        }
    }

    static class ThroughASuperclass implements Case {
        public Object run(Probe p) throws Exception {
            var shared = new Shared(p);
            Collection<Object> list = shared;
            list.isEmpty();
            list.size();
            return "done";
        }
    }

    static class InAConcatenation implements Case {
        public Object run(Probe p) throws Exception {
            var shared = new Shared(p);
            String text = "<" + shared;
            Object direct = shared;
            direct.toString();
            return "done";
        }
    }

    static class InARecordMethod implements Case {
        public Object run(Probe p) throws Exception {
            var shared = new Shared(p);
            new Box(shared).toString();
            shared.toString();
            return "done";
        }
    }

    static class InValueOf implements Case {
        public Object run(Probe p) throws Exception {
            var shared = new Shared(p);
            String.valueOf(shared);
            work(p);
            return "done";
        }
    }

    static class InAJdkLambda implements Case {
        public Object run(Probe p) throws Exception {
            var shared = new Shared(p);
            Runnable task = () -> work(p);
            task.run();
            work(p);
            return "done";
        }
    }

    static class InAConstructor implements Case {
        public Object run(Probe p) throws Exception {
            var shared = new Shared(p);
            new Built(p);
            work(p);
            return "done";
        }
    }

    static class InAStaticInitializer implements Case {
        public Object run(Probe p) throws Exception {
            var shared = new Shared(p);
            forInitializer = p;
            Initialized.value++;
            work(p);
            return "done";
        }
    }

    static class Ancestor {
        Probe p;

        public Object get() {
            work(p);
            return "";
        }
    }

    static class Heir extends Ancestor implements Supplier<Object> {}

    static class InAnInheritedMethod implements Case {
        public Object run(Probe p) throws Exception {
            var heir = new Heir();
            heir.p = p;
            Objects.requireNonNullElseGet(null, heir);
            heir.get();
            return "done";
        }
    }

    static class Nested implements Consumer<Object> {
        Probe p;

        public void accept(Object item) {
            if (item instanceof List<?> inner) {
                inner.forEach(this);
                work(p);
            }
        }
    }

    static class AfterInnerCallbacksHaveReturned implements Case {
        public Object run(Probe p) throws Exception {
            var nested = new Nested();
            nested.p = p;
            List.of(List.of(1, 2)).forEach(nested);
            work(p);
            return "done";
        }
    }

    static class AfterAnExceptionUnwindsTheJdk implements Case {
        public Object run(Probe p) throws Exception {
            var shared = new Shared(p);
            try {
                List.of("throw").forEach(shared);
            } catch (IllegalStateException expected) {
                shared.accept(1);
            }
            return "done";
        }
    }
}
