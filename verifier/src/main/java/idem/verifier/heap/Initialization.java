package idem.verifier.heap;

import idem.api.Sender;
import idem.api.spi.Activity;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What static initializers run as. They belong to no object, but their constants may need stable hashes. */
final class Initialization extends Activity {
    private int identities;

    @Override
    public void serve(Sender sender) {
        throw notAnObject();
    }

    @Override
    public Object self() {
        throw notAnObject();
    }

    @Override
    public Object spawn(Class<?> type, Function<?, ?> constructor, @Nullable Object argument) {
        throw notAnObject();
    }

    @Override
    public int nextIdentity() {
        return ++identities;
    }

    private static RuntimeException notAnObject() {
        return new IllegalStateException("only an active object can do this, not a static initializer");
    }
}
