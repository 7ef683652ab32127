package idem.verifier.logs;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/** Joins and splits messages into whole lines, which it passes on with their first messages. Threads may share it. */
public final class LogLines {
    private final BiConsumer<LogMessage, String> out;
    private final Map<LogMessage.Author, LogMessage> unfinished = new LinkedHashMap<>();

    public LogLines(BiConsumer<LogMessage, String> out) {
        this.out = out;
    }

    /** Returns, for example, {@code book-3 #731 WARN model.Book: no rate}. */
    public static String format(LogMessage message, String line) {
        LogMessage.Author author = message.author();
        return author.object()
                + (author.isTask() ? " task " + author.task() : message.request() == 0 ? "" : " #" + message.request())
                + (message.label().isEmpty() ? "" : " " + message.label())
                + ": " + line;
    }

    /** Takes each author's messages in order. */
    public synchronized void add(LogMessage message) {
        LogMessage begun = unfinished.remove(message.author());
        if (begun != null && !goesOnIn(begun, message)) {
            out.accept(begun, begun.text());
            begun = null;
        }
        LogMessage first = begun == null ? message : begun;
        String text = begun == null ? message.text() : begun.text() + message.text();
        int done = 0;
        for (int end; (end = text.indexOf('\n', done)) >= 0; done = end + 1) {
            out.accept(first, text.substring(done, end));
            first = message;
        }
        if (done < text.length()) {
            unfinished.put(
                    message.author(),
                    new LogMessage(
                            first.author(), message.number(), first.request(), first.label(), text.substring(done)));
        }
    }

    /** Passes on the lines that were never ended. */
    public synchronized void finish() {
        unfinished.values().forEach(begun -> out.accept(begun, begun.text()));
        unfinished.clear();
    }

    private static boolean goesOnIn(LogMessage begun, LogMessage next) {
        return begun.label().equals(next.label())
                && begun.number() + 1 == next.number()
                && begun.text().length() < LogMessage.MOST_CHARS;
    }
}
