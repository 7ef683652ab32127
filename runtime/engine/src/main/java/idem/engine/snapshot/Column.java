package idem.engine.snapshot;

import idem.verifier.heap.Layout.Slot;
import idem.verifier.heap.RawFields;
import idem.verifier.runtime.StableMap;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One field of all the objects in a {@link FieldPage}, with its twins. A field that can't change has none. */
abstract sealed class Column {
    final Page page;
    final boolean changeable;

    /** The slots in which it has changed since the last block. */
    final IntList changed = new IntList();

    private Column(Page page, Field field) {
        this.page = page;
        // Old class files may assign a final field anywhere, and a restore repairs some in the JDK's tables.
        Class<?> owner = field.getDeclaringClass();
        boolean keepsFinals = owner.isRecord() || owner.getPackageName().equals(StableMap.class.getPackageName());
        changeable = !keepsFinals || !Modifier.isFinal(field.getModifiers());
    }

    abstract void resize(int slots);

    abstract void compare(int from, int to, Frontier.Feed found);

    abstract void makeTwin(int slot, Object object, Frontier.Feed found);

    abstract void write(IntList slots, ValueWriter out);

    abstract void read(IntList slots, ValueReader in);

    static final class OfPrimitives extends Column {
        private final PrimitiveField field;
        private long[] twins = {};

        OfPrimitives(Page page, PrimitiveField field) {
            super(page, field.field);
            this.field = field;
        }

        @Override
        void resize(int slots) {
            twins = Arrays.copyOf(twins, slots);
        }

        @Override
        void compare(int from, int to, Frontier.Feed found) {
            @Nullable Object[] objects = page.objects;
            for (int slot = from; slot < to; slot++) {
                Object object = objects[slot];
                if (object != null) {
                    long bits = field.get(object);
                    if (bits != twins[slot]) {
                        twins[slot] = bits;
                        changed.add(slot);
                    }
                }
            }
        }

        @Override
        void makeTwin(int slot, Object object, Frontier.Feed found) {
            twins[slot] = field.get(object);
        }

        @Override
        void write(IntList slots, ValueWriter out) {
            // Gathered first, since a loop that also wrote them would wait for one cache miss at a time.
            long[] values = new long[Math.min(slots.size(), FieldPage.TILE_SLOTS)];
            for (int from = 0; from < slots.size(); from += values.length) {
                int count = Math.min(values.length, slots.size() - from);
                for (int i = 0; i < count; i++) {
                    int slot = slots.get(from + i);
                    values[i] = changeable ? twins[slot] : field.get(page.get(slot));
                }
                for (int i = 0; i < count; i++) {
                    field.write(values[i], out);
                }
            }
        }

        @Override
        void read(IntList slots, ValueReader in) {
            for (int i = 0; i < slots.size(); i++) {
                long bits = field.read(in);
                field.put(page.get(slots.get(i)), bits);
                if (changeable) {
                    twins[slots.get(i)] = bits;
                }
            }
        }
    }

    static final class OfReferences extends Column {
        private final long offset;
        private @Nullable Object[] twins = {};

        OfReferences(Page page, Slot field) {
            super(page, field.field());
            offset = field.offset();
        }

        @Nullable
        Object referent(int slot) {
            return changeable ? twins[slot] : RawFields.getReference(page.get(slot), offset);
        }

        void dropTwin(int slot) {
            if (changeable) {
                twins[slot] = null;
            }
        }

        @Override
        void resize(int slots) {
            twins = Arrays.copyOf(twins, slots);
        }

        @Override
        @SuppressWarnings("ReferenceEquality") // Identity is the point.
        void compare(int from, int to, Frontier.Feed found) {
            @Nullable Object[] objects = page.objects;
            for (int slot = from; slot < to; slot++) {
                Object object = objects[slot];
                if (object != null) {
                    Object referent = RawFields.getReference(object, offset);
                    if (referent != twins[slot]) {
                        twins[slot] = referent;
                        changed.add(slot);
                        found.accept(referent);
                    }
                }
            }
        }

        @Override
        void makeTwin(int slot, Object object, Frontier.Feed found) {
            Object referent = RawFields.getReference(object, offset);
            if (changeable) {
                twins[slot] = referent;
            }
            found.accept(referent);
        }

        @Override
        void write(IntList slots, ValueWriter out) {
            Prefetcher writer = new References(page.table).writerTo(out);
            for (int i = 0; i < slots.size(); i++) {
                writer.accept(referent(slots.get(i)));
            }
            writer.flush();
        }

        @Override
        void read(IntList slots, ValueReader in) {
            var references = new References(page.table);
            for (int i = 0; i < slots.size(); i++) {
                Object referent = references.read(in);
                RawFields.putReference(page.get(slots.get(i)), offset, referent);
                if (changeable) {
                    twins[slots.get(i)] = referent;
                }
            }
        }
    }
}
