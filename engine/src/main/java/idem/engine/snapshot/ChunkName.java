package idem.engine.snapshot;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;

/** The XXH3-128 hash of some bytes, which stands for them. */
record ChunkName(long high, long low) {
    private static final Hasher128 XXH3 = Hashing.xxh3_128();

    static ChunkName of(byte[] bytes, int offset, int length) {
        HashValue128 hash = XXH3.hashBytesTo128Bits(bytes, offset, length);
        return new ChunkName(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
    }

    // A record's generated methods would each be linked through method handles, which is slow in a cold JVM.
    @Override
    public boolean equals(Object other) {
        return other instanceof ChunkName name && high == name.high && low == name.low;
    }

    @Override
    public int hashCode() {
        return (int) low;
    }
}
