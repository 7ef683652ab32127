package idem.engine.snapshot;

/**
 * A finished image. To read it takes the newest {@code keeps} blobs of the previous chain, and then {@code blob}.
 *
 * @param blob the new chunks and the manifest
 * @param keeps how many of the previous chain's most recent blobs this image still refers to
 * @param chain what the next image may build on, once this one is stored
 */
public record Image(byte[] blob, int keeps, ImageChain chain) {}
