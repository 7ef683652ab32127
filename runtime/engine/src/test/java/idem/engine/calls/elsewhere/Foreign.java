package idem.engine.calls.elsewhere;

/** An interface whose request takes a type that other packages can't name. */
public interface Foreign {
    void take(Secret secret);

    default void give(int number) {
        take(new Secret(number));
    }

    class Receiver implements Foreign {
        public int number;

        @Override
        public void take(Secret secret) {
            number = secret.number();
        }
    }
}

record Secret(int number) {}
