package idem.api.data;

/** What is done to each element by itself. All the steps between two shuffles run in one task. */
sealed interface Step {
    Sink before(Sink next);

    record Map(Fn<Object, Object> function) implements Step {
        @Override
        public Sink before(Sink next) {
            return element -> next.accept(function.apply(element));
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
    }
}
