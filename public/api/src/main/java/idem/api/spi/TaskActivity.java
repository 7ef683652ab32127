package idem.api.spi;

import idem.api.Future;
import idem.api.Sender;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What a task's function runs as. It starts with fresh static state and identities, and can do nothing but compute. */
public class TaskActivity extends Activity {
    /** Its own copies of static state; null until it needs one. */
    public @Nullable Object @Nullable [] statics;

    public int identities;

    /** How many messages it has logged. */
    public long logged;

    @Override
    public final void serve(Sender sender) {
        throw Misuse.cannotWait();
    }

    @Override
    public final boolean canWait() {
        return false;
    }

    @Override
    public final Object self() {
        throw Misuse.impureTask();
    }

    @Override
    public final Object spawn(Class<?> type, Function<?, ?> constructor, @Nullable Object argument) {
        throw Misuse.impureTask();
    }

    @Override
    public final Future<?> task(Function<?, ?> function, @Nullable Object argument) {
        throw Misuse.impureTask();
    }

    @Override
    public final void progress(long done, long total) {
        throw new IllegalStateException("a task can't report progress; let the object that waits for it do that");
    }

    @Override
    public final int nextIdentity() {
        return ++identities;
    }

    @Override
    public final @Nullable Object[] statics(int groups) {
        if (statics == null) {
            statics = new Object[groups];
        }
        return statics;
    }

    @Override
    public final boolean hasStatics() {
        return statics != null;
    }
}
