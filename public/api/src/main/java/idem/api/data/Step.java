package idem.api.data;

/** What is done to each element by itself. All the steps between two shuffles run in one task. */
sealed interface Step {
    Sink before(Sink next);

    Watch.Function named();

    record Map(Fn<Object, Object> function) implements Step {
        @Override
        public Sink before(Sink next) {
            return element -> next.accept(function.apply(element));
        }

        @Override
        public Watch.Function named() {
            return new Watch.Function("the function of a map or a join", function);
        }
    }

    record Filter(Fn<Object, Boolean> test) implements Step {
        @Override
        public Sink before(Sink next) {
            return element -> {
                if (test.apply(element)) {
                    next.accept(element);
                }
            };
        }

        @Override
        public Watch.Function named() {
            return new Watch.Function("the function of a filter", test);
        }
    }

    record FlatMap(Fn<Object, Iterable<Object>> function) implements Step {
        @Override
        public Sink before(Sink next) {
            return element -> {
                for (Object part : function.apply(element)) {
                    next.accept(part);
                }
            };
        }

        @Override
        public Watch.Function named() {
            return new Watch.Function("the function of a flatMap", function);
        }
    }
}
