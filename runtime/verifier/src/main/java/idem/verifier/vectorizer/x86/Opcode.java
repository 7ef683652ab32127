package idem.verifier.vectorizer.x86;

/** Vector instructions, by the names in Intel's manual. Each has the same opcode after a VEX prefix as after an EVEX one. */
enum Opcode {
    VMOVUPD_LOAD(0x10),
    VMOVUPD_STORE(0x11),
    VMOVUPS_STORE(0x11, Prefix.NONE, false),
    VMOVMSKPD(0x50),
    VMOVQ_TO_GENERAL(0x7E),
    VBROADCASTSD(0x3819),
    VMASKMOVPD_LOAD(0x382D),
    VMASKMOVPS_STORE(0x382E),
    VMASKMOVPD_STORE(0x382F),
    VALIGNQ(0x3A03),
    VPMOVSXBQ(0x3822),
    VPMOVSXWQ(0x3824),
    VPMOVZXWQ(0x3834),
    VPMOVSXDQ(0x3825, Prefix.X66, false),
    VPERMD(0x3836, Prefix.X66, false),

    VPADDQ(0xD4),
    VPSUBQ(0xFB),
    VPMULLQ(0x3840),
    VPMULLD(0x3840, Prefix.X66, false),
    VPMULDQ(0x3828),
    VPMULUDQ(0xF4),
    VPAND(0xDB),
    VPANDN(0xDF),
    VPOR(0xEB),
    VPXOR(0xEF),
    VPTERNLOGQ(0x3A25),
    VPSLLVQ(0x3847),
    VPSRLVQ(0x3845),
    VPSRAVQ(0x3846),
    /** The field for a register chooses the direction of these two, which take an immediate count. */
    LOGICAL_SHIFT(0x73),
    ARITHMETIC_SHIFT(0x72),

    VADDPD(0x58),
    VSUBPD(0x5C),
    VMULPD(0x59),
    VDIVPD(0x5E),
    VSQRTPD(0x51),
    VMINPD(0x5D),
    VMAXPD(0x5F),
    VFMADD213PD(0x38A8),
    VROUNDPD(0x3A09),
    VCVTPD2PS(0x5A),
    VCVTPS2PD(0x5A, Prefix.NONE, false),
    VCVTQQ2PD(0xE6, Prefix.XF3, true),
    VCVTTPD2QQ(0x7A),

    VCMPPD(0xC2),
    VPCMPEQQ(0x3829),
    VPCMPGTQ(0x3837),
    VBLENDVPD(0x3A4B),
    VPBLENDD(0x3A02),
    VPTESTMQ(0x3827),
    VPMOVM2Q(0x3838, Prefix.XF3, true),
    KMOVW_TO_GENERAL(0x93, Prefix.NONE, false),

    // The rest are for lanes of 32 bits.
    VMOVUPS_LOAD(0x10, Prefix.NONE, false),
    VMASKMOVPS_LOAD(0x382C),
    VPADDD(0xFE, Prefix.X66, false),
    VPSUBD(0xFA, Prefix.X66, false),
    SHIFT_INTS(0x72, Prefix.X66, false),
    VADDPS(0x58, Prefix.NONE, false),
    VSUBPS(0x5C, Prefix.NONE, false),
    VMULPS(0x59, Prefix.NONE, false),
    VDIVPS(0x5E, Prefix.NONE, false),
    VSQRTPS(0x51, Prefix.NONE, false),
    VMINPS(0x5D, Prefix.NONE, false),
    VMAXPS(0x5F, Prefix.NONE, false),
    VCVTDQ2PS(0x5B, Prefix.NONE, false),
    VCMPPS(0xC2, Prefix.NONE, false),
    VPCMPEQD(0x76, Prefix.X66, false),
    VPCMPGTD(0x66, Prefix.X66, false),
    VPTESTMD(0x3827, Prefix.X66, false),
    VPMOVM2D(0x3838, Prefix.XF3, false);

    private static final class Prefix {
        static final int NONE = 0;
        static final int X66 = 1;
        static final int XF3 = 2;
    }

    static final int LEAST_LATENCY = 2;

    /** What follows the escape 0x0F. */
    private final int bytes;

    final int prefix;
    final boolean evexW;

    Opcode(int bytes) {
        this(bytes, Prefix.X66, true);
    }

    Opcode(int bytes, int prefix, boolean evexW) {
        this.bytes = bytes;
        this.prefix = prefix;
        this.evexW = evexW;
    }

    int map() {
        return switch (bytes >> Byte.SIZE) {
            case 0x38 -> 2;
            case 0x3A -> 3;
            default -> 1;
        };
    }

    int lastByte() {
        return bytes & 0xFF;
    }

    /** {@return about how many cycles pass before its result can be read} */
    int latency() {
        return switch (this) {
            case VSQRTPD -> 20;
            case VDIVPD -> 13;
            case VPMULLQ, VPMULLD, VPMULDQ, VPMULUDQ, VMULPD, VFMADD213PD, VCVTQQ2PD, VCVTTPD2QQ, VROUNDPD -> 4;
            case VADDPD, VSUBPD -> 3;
            default -> LEAST_LATENCY;
        };
    }

    boolean vexW() {
        return switch (this) {
            case VMOVQ_TO_GENERAL, VPSLLVQ, VPSRLVQ, VFMADD213PD -> true;
            default -> false;
        };
    }
}
