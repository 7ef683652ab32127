package idem.engine.snapshot;

/** A page of strings. They never change, so each is all in its head. */
final class StringPage extends Page {
    StringPage(ObjectTable table, int index, Shape shape) {
        super(table, index, shape);
    }

    @Override
    int cellsOf(Object text) {
        return 1 + ((String) text).length() / Long.BYTES;
    }

    @Override
    void writeHead(Object text, ValueWriter out) {
        out.writeString((String) text);
    }

    @Override
    Object readHead(ValueReader in) {
        return in.readString();
    }
}
