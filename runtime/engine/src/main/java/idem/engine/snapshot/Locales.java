package idem.engine.snapshot;

import idem.verifier.heap.Layout;
import idem.verifier.heap.RawFields;
import java.lang.invoke.MethodType;
import java.util.Locale;

/** Writes a locale by its parts, since a language tag can't spell an ill-formed one, and respells some others. */
final class Locales {
    private static final Class<?> EXTENSIONS = JdkInternals.type("sun.util.locale.LocaleExtensions");
    private static final MethodType FROM_PARTS =
            MethodType.methodType(Locale.class, String.class, String.class, String.class, String.class, EXTENSIONS);

    private Locales() {}

    static void write(Locale locale, StreamWriter out) {
        out.writeCount(locale.getExtensionKeys().size());
        for (char key : locale.getExtensionKeys()) {
            out.writeCount(key);
            out.writeString(locale.getExtension(key));
        }
        out.writeString(locale.getLanguage());
        out.writeString(locale.getScript());
        out.writeString(locale.getCountry());
        out.writeString(locale.getVariant());
    }

    static Locale read(StreamReader in) {
        Locale.Builder extended = new Locale.Builder();
        for (long left = in.readCount(); left > 0; left--) {
            extended.setExtension((char) in.readCount(), in.readString());
        }
        Object extensions =
                RawFields.getReference(extended.build(), Layout.of(Locale.class).offsetOf("localeExtensions"));
        String language = in.readString();
        String script = in.readString();
        String country = in.readString();
        String variant = in.readString();
        try {
            return (Locale) JdkInternals.lookupIn(Locale.class)
                    .findStatic(Locale.class, "getInstance", FROM_PARTS)
                    .invoke(language, script, country, variant, extensions);
        } catch (Throwable e) {
            throw JdkInternals.failed("Locale.getInstance", e);
        }
    }
}
