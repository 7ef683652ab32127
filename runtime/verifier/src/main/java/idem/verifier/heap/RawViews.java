package idem.verifier.heap;

import idem.api.spi.Views;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;

/** Each view of the JDK's, and of the maps that stand in for those, keeps what it shows in its first final field of such a type. */
public final class RawViews implements Views {
    private static final long NONE = -1;

    private static final ClassValue<Long> OFFSETS = new ClassValue<>() {
        @Override
        protected Long computeValue(Class<?> view) {
            for (Class<?> type = view; type != null; type = type.getSuperclass()) {
                for (Field field : type.getDeclaredFields()) {
                    if (holdsWhatIsShown(field)) {
                        return RawFields.offsetOf(field);
                    }
                }
            }
            return NONE;
        }
    };

    @Override
    public Object behind(Object view) {
        long offset = OFFSETS.get(view.getClass());
        return offset == NONE ? view : Objects.requireNonNullElse(RawFields.getReference(view, offset), view);
    }

    private static boolean holdsWhatIsShown(Field field) {
        Class<?> type = field.getType();
        return Modifier.isFinal(field.getModifiers())
                && !Modifier.isStatic(field.getModifiers())
                && (type.isArray() || Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type));
    }
}
