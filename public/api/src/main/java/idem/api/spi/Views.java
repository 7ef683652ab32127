package idem.api.spi;

import java.util.ServiceLoader;

/** Looks behind a view, such as a {@code subList}, which takes access to the JDK's private fields. */
public interface Views {
    /** {@return the collection or array that a view shows, which may be another view} It is the view itself if it has none. */
    Object behind(Object view);

    /** {@return the runtime's implementation} */
    static Views get() {
        final class Loaded {
            static final Views VIEWS = ServiceLoader.load(Views.class, Views.class.getClassLoader())
                    .findFirst()
                    .orElseThrow(() -> new LinkageError("the collections run only in Idem's runtime"));
        }
        return Loaded.VIEWS;
    }
}
