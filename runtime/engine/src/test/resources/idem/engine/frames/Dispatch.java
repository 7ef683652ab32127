package programs;

import idem.api.Future;
import idem.engine.frames.Probe;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import programs.far.Far;

/** Suspensions under every kind of call. */
class Dispatch {
    interface Greeter {
        default String greet(Probe p) {
            return "default " + secret(p) + shared(p);
        }

        private String secret(Probe p) {
            return p.later("private ").get();
        }

        static String shared(Probe p) {
            return p.later("static").get();
        }
    }

    static class Base implements Greeter {
        public String greet(Probe p) {
            return p.later("base ").get() + Greeter.super.greet(p);
        }

        static long inherited(Probe p) {
            return p.later(7L).get();
        }

        Object covariant(Probe p) {
            return "never waits";
        }

        public String get() {
            return Base.probe.later("from a class that is no supplier").get();
        }

        static Probe probe;
    }

    static class Derived extends Base implements Supplier<String> {
        public String greet(Probe p) {
            return own(p) + super.greet(p) + own(p);
        }

        private String own(Probe p) {
            return p.later("own ").get();
        }

        String covariant(Probe p) {
            return p.later("covariant").get();
        }

        class Inner {
            final String text;

            Inner(String text) {
                this.text = text;
            }

            String nestmate(Probe p) {
                return text + own(p);
            }
        }
    }

    static class Getter implements Function<Future<String>, String> {
        public String apply(Future<String> future) {
            return future.get();
        }
    }

    static class Heir extends Far {
        String both(Probe p) {
            return guarded(p) + p.later(" ").get() + field;
        }
    }

    static class SuperPrivateAndDefault implements Case {
        public Object run(Probe p) throws Exception {
            Greeter greeter = new Derived();
            return greeter.greet(p) + new Greeter() {}.greet(p);
        }
    }

    static class InheritedStatic implements Case {
        public Object run(Probe p) throws Exception {
            return Derived.inherited(p);
        }
    }

    static class Bridges implements Case {
        public Object run(Probe p) throws Exception {
            for (Base base : List.of(new Base(), new Derived())) {
                p.note(base.covariant(p));
            }
            return "done";
        }
    }

    static class InnerClass implements Case {
        public Object run(Probe p) throws Exception {
            return new Derived().new Inner(p.later("inner ").get()).nestmate(p);
        }
    }

    static class InheritedIntoAJdkInterface implements Case {
        public Object run(Probe p) throws Exception {
            Base.probe = p;
            Supplier<String> supplier = new Derived();
            return supplier.get();
        }
    }

    static class JdkAndProgramAtOneCall implements Case {
        public Object run(Probe p) throws Exception {
            List<Function<Future<String>, ?>> functions = new ArrayList<>(List.of(new Getter()));
            functions.add(Function.<Future<String>>identity().andThen(future -> "from the JDK"));
            for (var function : functions) {
                p.note(function.apply(p.later("from the program")));
            }
            return "done";
        }
    }

    static class ProtectedMembers implements Case {
        public Object run(Probe p) throws Exception {
            return new Heir().both(p);
        }
    }
}
