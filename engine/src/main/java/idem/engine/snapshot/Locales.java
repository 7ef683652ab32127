package idem.engine.snapshot;

import java.util.Locale;

/** Writes a locale by its parts, since a language tag can't spell an ill-formed one; or by tag, if it has more parts. */
final class Locales {
    private Locales() {}

    static void write(Locale locale, StreamWriter out) {
        boolean plain = locale.equals(Locale.of(locale.getLanguage(), locale.getCountry(), locale.getVariant()));
        out.writeString(plain ? "" : locale.toLanguageTag());
        if (plain) {
            out.writeString(locale.getLanguage());
            out.writeString(locale.getCountry());
            out.writeString(locale.getVariant());
        }
    }

    static Locale read(StreamReader in) {
        String tag = in.readString();
        return tag.isEmpty()
                ? Locale.of(in.readString(), in.readString(), in.readString())
                : Locale.forLanguageTag(tag);
    }
}
