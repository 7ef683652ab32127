package idem.workloads;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What the main job gives for the recorded seeds: the table at the end of {@code docs/catloss.md}.
 *
 * @param requests the events, strikes, assessments and claims together
 * @param results how many files are published
 * @param sha256 as from {@link #sha256Of}
 */
public record Expected(long requests, int results, String sha256) {
    public static Expected forSeedOne(Size size) {
        return switch (size) {
            case SMALL ->
                new Expected(2_246_666, 22, "f4e615bc27a24685e020195350cc9ffd0c58a2dcd2c4900c0f8fc7b9005cad5a");
            case MEDIUM ->
                new Expected(210_442_473, 42, "a8f94fafd9cfb4dc700e233ddf36ebdd4c0470bf23a64d469d0361b03fe79caa");
            case EVENING ->
                new Expected(211_131_916, 42, "84ac4557bf0c9d74666c65ab26b29c6eb5f0cb474e6999fda5a553262e372a8e");
            case FLOOD ->
                new Expected(2_102_770_482, 402, "b8bd8a1030f2e964e31fb5814463b107df4b379874df187c7702c531a4ea0c64");
            case NIGHT ->
                new Expected(2_109_635_991, 402, "a9a0a7225bd1743af2841f0e6cc320e5edd79bf3e701e79304cc0ab3f40bc2ba");
            case TENFOLD ->
                new Expected(22_032_246_733L, 402, "af7634e8067843a75fc18618dc3521892314e2d0cd927468943aedcf642edd0b");
            case MILLION_SHORT ->
                new Expected(10_131_198_727L, 42, "4bc66744809373d4c0a9bdc9bfc693126245ba1b34550ebf02c59c2bb7fb0af6");
            case MILLION ->
                new Expected(101_341_068_402L, 402, "0e4e87354d9bac810af12e4bb5ebe644deee5319c7a5d5b0ab1aac61815f3405");
        };
    }

    /** Every size is recorded for seed 1. The two that the plain loop takes longest over are recorded for seed 2 as well. */
    public static Optional<Expected> recorded(Size size, long seed) {
        if (seed == 1) {
            return Optional.of(forSeedOne(size));
        }
        if (seed == 2 && size == Size.MILLION_SHORT) {
            return Optional.of(new Expected(
                    10_117_735_554L, 42, "5da97aebf61f57fdf93793329bb3ebc6149c9713f05e1894badca5dafc480121"));
        }
        if (seed == 2 && size == Size.MILLION) {
            return Optional.of(new Expected(
                    101_162_823_080L, 402, "0e4e99ca041a1d33669eeb353d02d883008572c98400b282d21b44a938a55bb8"));
        }
        return Optional.empty();
    }

    /** Hashes all results, joined in the order of their names. */
    public static String sha256Of(Map<String, byte[]> results) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            new TreeMap<>(results).values().forEach(digest::update);
            return HexFormat.of().formatHex(digest.digest());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("this JDK lacks SHA-256", e);
        }
    }
}
