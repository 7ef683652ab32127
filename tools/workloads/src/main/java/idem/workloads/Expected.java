package idem.workloads;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the main job gives for seed 1: the table at the end of {@code docs/catloss.md}.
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
        };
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
