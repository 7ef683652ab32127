package idem.verifier.vectorizer.x86;

/** What an instruction's ModRM byte names. */
sealed interface Operand {
    /** The instruction says whether it is a general, vector or mask register. */
    record Register(int number) implements Operand {}

    /**
     * The address {@code base + index * scale + offset}.
     *
     * @param scale 0 if there is no index
     * @param isBroadcast whether only one word is there, for all lanes
     */
    record Memory(int base, int index, int scale, int offset, boolean isBroadcast) implements Operand {
        Memory(int base, int offset) {
            this(base, 0, 0, offset, false);
        }

        Memory indexed(int register, int bytes) {
            return new Memory(base, register, bytes, offset, isBroadcast);
        }

        Memory broadcast() {
            return new Memory(base, index, scale, offset, true);
        }
    }
}
