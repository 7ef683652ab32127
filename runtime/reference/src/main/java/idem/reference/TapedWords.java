package idem.reference;

import idem.api.spi.NamedFuture;
import java.util.ArrayList;
import java.util.List;

/** Finds the classes and futures that words from a tape name. Unlike decoding, that runs none of the program's code. */
final class TapedWords {
    interface Futures {
        NamedFuture<?> named(long caller, long number);
    }

    private final int[] words;
    private final Tapes tapes;
    private final Futures futures;
    private final List<Object> named = new ArrayList<>(0);
    private int at;

    TapedWords(TapeEntry entry, Tapes tapes, Futures futures) {
        words = entry.words();
        this.tapes = tapes;
        this.futures = futures;
    }

    Words arguments(RequestType type) {
        type.parameters().forEach(this::declared);
        return new Words(words, named);
    }

    Words reply() {
        value();
        return new Words(words, named);
    }

    private void declared(Class<?> type) {
        if (type.isPrimitive()) {
            at += Math.ceilDiv(bytesOf(type), Integer.BYTES);
        } else {
            value();
        }
    }

    private void value() {
        int tag = words[at++];
        if (tag < 0) {
            named.add(futures.named(-1 - tag, words[at++]));
            return;
        }
        switch (tag) {
            case Tags.NULL -> {}
            case Tags.STRING -> skipCounted(Character.BYTES);
            case Tags.BIG_INTEGER -> skipCounted(1);
            case Tags.BIG_DECIMAL -> {
                at++;
                skipCounted(1);
            }
            case Tags.LOCAL_DATE -> at += 2;
            case Tags.INSTANT -> at += 3;
            case Tags.UNIQUE_ID -> at += 4;
            case Tags.JDK_VALUE -> {
                at++;
                skipCounted(Long.BYTES);
                skipCounted(Character.BYTES);
            }
            case Tags.ENUM -> {
                type();
                at++;
            }
            case Tags.RECORD -> RecordShape.of(type()).components().forEach(component -> declared(component.getType()));
            case Tags.ARRAY -> {
                type();
                values(words[at++]);
            }
            case Tags.LIST, Tags.SET -> values(words[at++]);
            case Tags.MAP -> values(2L * words[at++]);
            case Tags.ORDERED_SET, Tags.ORDERED_MAP -> {
                value();
                values((tag == Tags.ORDERED_MAP ? 2L : 1L) * words[at++]);
            }
            case Tags.OPTIONAL, Tags.READY_FUTURE -> value();
            case Tags.NAMED_FUTURE -> named.add(futures.named(twoWords(), twoWords()));
            case Tags.FAILURE -> at = words.length;
            default -> {
                if (tag < Tags.STRING) {
                    declared(Tags.PRIMITIVES.get(tag - Tags.FIRST_BOX));
                } else {
                    skipCounted(bytesOf(Tags.PRIMITIVES.get(tag - Tags.FIRST_PRIMITIVE_ARRAY)));
                }
            }
        }
    }

    private void values(long count) {
        for (long i = 0; i < count; i++) {
            value();
        }
    }

    private void skipCounted(int bytesEach) {
        long count = words[at++];
        at += (int) Math.ceilDiv(count * bytesEach, Integer.BYTES);
    }

    /** Returns what an element of an array takes. */
    private static int bytesOf(Class<?> primitive) {
        return primitive == byte.class
                ? 1
                : primitive == long.class || primitive == double.class ? Long.BYTES : Integer.BYTES;
    }

    private Class<?> type() {
        Class<?> type = tapes.classOf(twoWords());
        named.add(type);
        return type;
    }

    private long twoWords() {
        return Integer.toUnsignedLong(words[at++]) | (long) words[at++] << 32;
    }
}
