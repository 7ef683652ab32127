package idem.verifier.outcome;

import static java.nio.charset.StandardCharsets.UTF_8;

import idem.api.RequestFailedException;
import idem.verifier.runtime.Exceptions;
import idem.verifier.stored.Tag;
import java.util.ArrayList;
import java.util.List;

/**
 * An exception with its stack and causes, as a report shows them. It is in no receipt and no manifest.
 *
 * @param sections the exception itself, and then its causes and what they suppressed
 * @param via the {@link Route} of the failed future that it, or a cause, stands for
 */
public record Trace(
        @Tag(1) ThrowSite site,
        @Tag(2) List<Section> sections,
        @Tag(3) List<ThrowSite> via) {
    private static final int MOST_HEADING_CHARS = 1000;
    private static final int MOST_FRAMES_IN_ALL = 200;

    /** One exception's class and message, and its frames, the innermost first. */
    public record Section(@Tag(1) String heading, @Tag(2) List<String> frames) {}

    /** Runs none of the program's code, so that asking for a trace changes nothing. */
    public static Trace of(ThrowSite site, Throwable thrown, RequestFailedException summary) {
        return of(
                site,
                thrown,
                thrown instanceof RequestFailedException
                        ? Exceptions.describePassively(thrown)
                        : String.valueOf(summary.getMessage()));
    }

    /** Describes an exception that the program has caught, for its log. */
    public static List<String> linesOf(Throwable thrown) {
        Trace trace = of(ThrowSite.betweenRequests(0, "", 0, ""), thrown, Exceptions.describePassively(thrown));
        List<String> lines = trace.lines();
        trace.via.forEach(hop -> lines.add("which came from " + hop.describe()));
        return lines;
    }

    private static Trace of(ThrowSite site, Throwable thrown, String heading) {
        List<Section> sections = new ArrayList<>();
        List<ThrowSite> via = List.of();
        List<String> enclosing = List.of();
        int framesLeft = MOST_FRAMES_IN_ALL;
        for (Backtraces.Link link : Backtraces.chainOf(thrown)) {
            String text = sections.isEmpty() ? heading : Exceptions.describePassively(link.thrown());
            List<String> frames = Backtraces.framesOf(link.thrown());
            List<String> shown = withoutTailOf(enclosing, frames, framesLeft);
            sections.add(new Section(link.role() + shorten(text + Exceptions.badIndexOf(link.thrown())), shown));
            framesLeft = Math.max(1, framesLeft - shown.size());
            enclosing = frames;
            if (via.isEmpty() && link.thrown() instanceof RequestFailedException failed) {
                via = Route.in(failed);
            }
        }
        return new Trace(site, sections, via);
    }

    /** Says whether both were thrown by the same code, by way of the same calls. */
    boolean hasStackOf(Trace other) {
        return site.during().equals(other.site.during()) && frames().equals(other.frames());
    }

    /** Returns the lines that follow the site's, as the JDK would print them. */
    List<String> lines() {
        List<String> lines = new ArrayList<>();
        for (Section section : sections) {
            lines.add(section.heading());
            section.frames().forEach(frame -> lines.add("  " + frame));
        }
        return lines;
    }

    private List<List<String>> frames() {
        return sections.stream().map(Section::frames).toList();
    }

    private static List<String> withoutTailOf(List<String> enclosing, List<String> frames, int most) {
        int own = frames.size();
        for (int other = enclosing.size();
                own > 1 && other > 0 && frames.get(own - 1).equals(enclosing.get(--other)); ) {
            own--;
        }
        List<String> shown = new ArrayList<>(frames.subList(0, Math.min(own, most)));
        if (shown.size() < frames.size()) {
            shown.add(own > most ? "... and more" : "... and the same callers as above");
        }
        return shown;
    }

    private static String shorten(String text) {
        String cut = text.length() > MOST_HEADING_CHARS ? text.substring(0, MOST_HEADING_CHARS) + "..." : text;
        return new String(cut.getBytes(UTF_8), UTF_8);
    }
}
