package idem.engine.plan;

import idem.engine.calls.SharedParts.Source;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import java.util.ArrayList;
import java.util.List;

/** The things in an object's state that belong to the engine, as an image names them. */
public sealed interface External {
    /** A reference. Only a child's name is given, since the plan has the others. */
    record Reference(long receiver, String type, String childName) implements External {}

    record Future(long caller, long number) implements External {}

    record Publisher(List<String> patterns) implements External {}

    /** A part of a future's value that objects share. Its content follows, or the news that it is borrowed. */
    record Shared(Source source) implements External {}

    default void write(ImageWriter out) {
        switch (this) {
            case Reference reference -> {
                out.writeInt(0);
                out.writeLong(reference.receiver());
                out.writeSymbol(reference.type());
                out.writeString(reference.childName());
            }
            case Future future -> {
                out.writeInt(1);
                out.writeLong(future.caller());
                out.writeLong(future.number());
            }
            case Publisher publisher -> {
                out.writeInt(2);
                out.writeInt(publisher.patterns().size());
                publisher.patterns().forEach(out::writeString);
            }
            case Shared shared -> {
                out.writeInt(3);
                shared.source().write(out);
            }
        }
    }

    static External read(ImageReader in) {
        return switch (in.readInt()) {
            case 0 -> new Reference(in.readLong(), in.readSymbol(), in.readString());
            case 1 -> new Future(in.readLong(), in.readLong());
            case 3 -> {
                in.rejectIfFromClient("part of a future's value");
                yield new Shared(Source.read(in));
            }
            default -> {
                List<String> patterns = new ArrayList<>();
                for (int left = in.readInt(); left > 0; left--) {
                    patterns.add(in.readString());
                }
                yield new Publisher(List.copyOf(patterns));
            }
        };
    }
}
