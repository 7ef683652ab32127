/**
 * Turns a call into 32-bit words and words back into a call, in the format of {@code docs/receipt.md}.
 *
 * <p>A program calls a generated {@link idem.engine.calls.Stub}, which writes the arguments to an {@link
 * idem.engine.calls.Outlet}. At the receiver, a generated {@link idem.engine.calls.Protocol} reads them and makes a plain
 * call. Primitives and futures pass without allocation; everything else goes through {@link idem.engine.calls.Values}.
 * Requests that hold nothing else travel in runs, each of which one generated loop serves.
 */
package idem.engine.calls;
