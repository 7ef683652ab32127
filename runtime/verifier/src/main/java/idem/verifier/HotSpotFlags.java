package idem.verifier;

import static java.lang.invoke.MethodType.methodType;

import idem.verifier.heap.RawFields;
import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles.Lookup;

/**
 * Changes a flag of the running JVM that its management interface holds to be read-only. HotSpot exports tables that
 * describe its own structures, for debuggers and profilers, and those lead to each flag's address.
 */
final class HotSpotFlags {
    private final MethodHandle getLong = RawFields.unsafe("getLong", long.class, long.class);
    private final MethodHandle getInt = RawFields.unsafe("getInt", int.class, long.class);
    private final MethodHandle getByte = RawFields.unsafe("getByte", byte.class, long.class);
    private final MethodHandle putByte = RawFields.unsafe("putByte", void.class, long.class, byte.class);

    private HotSpotFlags() {}

    /** Clears the first byte of a flag, if this JVM lets it be found. That turns off a boolean, or a small limit. */
    static void turnOff(String flag) {
        try {
            var _ = swap(flag, false);
        } catch (Error e) {
            throw e;
        } catch (Throwable _) {
            // The caller reads the flag again, and reports it if it is still on.
        }
    }

    /** Sets a boolean flag, and returns what it was. */
    static boolean swap(String flag, boolean value) throws Throwable {
        HotSpotFlags flags = new HotSpotFlags();
        long address = flags.addressOf(flag);
        boolean was = (byte) flags.getByte.invokeExact(address) != 0;
        flags.putByte.invokeExact(address, (byte) (value ? 1 : 0));
        return was;
    }

    /** Sets a flag of 64 bits, and says whether this JVM let it be found. */
    static boolean set(String flag, long value) {
        try {
            RawFields.unsafe("putLong", void.class, long.class, long.class)
                    .invokeExact(new HotSpotFlags().addressOf(flag), value);
            return true;
        } catch (Error e) {
            throw e;
        } catch (Throwable _) {
            return false;
        }
    }

    /** Adds an item to a flag that is a list, and says whether this JVM let it be found. */
    static boolean addTo(String flag, String item) {
        try {
            new HotSpotFlags().append(flag, item);
            return true;
        } catch (Error e) {
            throw e;
        } catch (Throwable _) {
            return false;
        }
    }

    /** The new text is the JVM's from then on, and is never freed. */
    private void append(String flag, String item) throws Throwable {
        long address = addressOf(flag);
        var items = new StringBuilder();
        for (long old = read(address); old != 0 && (byte) getByte.invokeExact(old) != 0; old++) {
            items.append((char) (byte) getByte.invokeExact(old));
        }
        items.append(items.isEmpty() ? "" : ",").append(item);
        long text = Arena.global().allocateFrom(items.toString()).address();
        RawFields.unsafe("putLong", void.class, long.class, long.class).invokeExact(address, text);
    }

    private long addressOf(String name) throws Throwable {
        long first = read(read(field("flags") + exported("gHotSpotVMStructEntryAddressOffset")));
        int count = (int) getInt.invokeExact(read(field("numFlags") + exported("gHotSpotVMStructEntryAddressOffset")));
        long size = read(entry("Type", "JVMFlag", "TypeName", "JVMFlag") + exported("gHotSpotVMTypeEntrySizeOffset"));
        long nameOffset = read(field("_name") + exported("gHotSpotVMStructEntryOffsetOffset"));
        long addressOffset = read(field("_addr") + exported("gHotSpotVMStructEntryOffsetOffset"));
        for (long flag = first; flag < first + count * size; flag += size) {
            if (spells(read(flag + nameOffset), name)) {
                return read(flag + addressOffset);
            }
        }
        throw new NoSuchFieldException(name);
    }

    private long field(String name) throws Throwable {
        return entry("Struct", "JVMFlag", "FieldName", name);
    }

    /** Finds the entry for a type that has {@code value} in a column. An entry without a type ends the table. */
    private long entry(String table, String type, String column, String value) throws Throwable {
        String prefix = "gHotSpotVM" + table;
        long stride = exported(prefix + "EntryArrayStride");
        long typeOffset = exported(prefix + "EntryTypeNameOffset");
        long valueOffset = exported(prefix + "Entry" + column + "Offset");
        for (long entry = exported(prefix + "s"); read(entry + typeOffset) != 0; entry += stride) {
            if (spells(read(entry + typeOffset), type) && spells(read(entry + valueOffset), value)) {
                return entry;
            }
        }
        throw new NoSuchFieldException(type + "." + value);
    }

    /** Returns the value of one of the JVM's exported variables. */
    private long exported(String symbol) throws Throwable {
        Lookup lookup = RawFields.trustedLookup();
        Class<?> libraries = Class.forName("jdk.internal.loader.NativeLibraries");
        Object loaded = lookup.findStatic(
                        Class.forName("jdk.internal.loader.BootLoader"), "getNativeLibraries", methodType(libraries))
                .invoke();
        long address = (long) lookup.findVirtual(libraries, "find", methodType(long.class, String.class))
                .invoke(loaded, symbol);
        if (address == 0) {
            throw new NoSuchFieldException(symbol);
        }
        return read(address);
    }

    private boolean spells(long text, String expected) throws Throwable {
        for (int i = 0; text != 0 && i <= expected.length(); i++) {
            if ((byte) getByte.invokeExact(text + i) != (i < expected.length() ? expected.charAt(i) : 0)) {
                return false;
            }
        }
        return text != 0;
    }

    private long read(long address) throws Throwable {
        return (long) getLong.invokeExact(address);
    }
}
