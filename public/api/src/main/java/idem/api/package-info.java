/**
 * Active objects whose every run gives the same bytes.
 *
 * <p>An active object is a class behind an interface whose abstract methods return {@code void} or {@link
 * idem.api.Future}. A {@link idem.api.Program} creates the objects and hands them references to each other. Calling a
 * reference sends a request and returns at once; each object serves one request at a time. An interface's default
 * methods are conveniences that run in the caller. A {@link idem.api.Group} calls many objects alike, and its {@link
 * idem.api.Replies} are combined in a fixed order.
 *
 * <h2>Values</h2>
 *
 * Arguments and results are copied, so no two objects share mutable data. A value is a primitive or its box, a {@code
 * String}, {@code BigInteger}, {@code BigDecimal}, {@code UUID}, {@code Currency}, {@code BitSet} or enum constant, a date,
 * time, zone or duration of {@code java.time}, an {@link
 * idem.api.InputFile} or a {@link idem.api.Split},
 * or a record, sealed interface of records, array,
 * {@code List}, {@code Set}, {@code Map}, {@code Optional} or {@code Future} of values. Collections arrive as mutable
 * copies that iterate in the sender's order, and that find and place keys as the sender's did. So a sorted map stays sorted,
 * and its comparator must be a value too: a record, an enum constant or one of the JDK's plain orders, but not a lambda. An
 * object that is in a value twice arrives as two copies. References to active objects are not values.
 *
 * <h2>Serving order</h2>
 *
 * An object serves the wiring's requests first, then its calls to itself, then its senders' by one of three policies:
 *
 * <ul>
 *   <li>in arrival order, the default, which is accepted only for an object with at most one sender;
 *   <li>from the sender that it names next, if its class is {@link idem.api.Selective};
 *   <li>by ascending key, if its interface is {@link idem.api.Merged}.
 * </ul>
 *
 * <h2>Failures</h2>
 *
 * An exception goes to the request's future, and the run's summary warns of it. If the request is one-way, it halts the
 * object, and the run ends as failed once nothing else can move.
 */
package idem.api;
