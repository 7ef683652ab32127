/**
 * Routes what any node may send to any other along a {@link idem.cluster.overlay.Grid}, so that each needs few
 * connections. {@code Router} passes such frames on, and a {@code PeerSession} at each end numbers them, watches their path, and
 * finds another if it fails.
 */
package idem.cluster.overlay;
