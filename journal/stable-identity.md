# Hide addresses where they are observed

**Problem.** Enums, arrays and plain objects hash by address. The JDK calls those hashes from lists, records and
formatters, where no rewrite reaches, and `Enum.hashCode` is final.

**Options.** Only the last was built; the case against the others is reasoning.

- *Refuse whatever may hash such an object.* That is every `Map<Object, ?>`, and every record with an enum in it.
- *Ship a copy of the collections library.* Streams and the JDK's other classes would still use the original.
- *Let tables hash by address, but iterate in insertion order, and recompute a hash or a text structurally wherever the
  program asks for one.* The places where it can ask are few, and the allow-list bounds them.

The tables have since stopped hashing by address: see [tables without addresses](tables-without-addresses.md).

A constant hash for each class would need no state, but `Objects.hash(from, to)` over graph nodes would then put every
edge in one bucket. So a program's object gets a field, filled at its first use from its active object's counter. Static
constants are shared between threads, and are numbered at birth instead.

**Exceptions are replaced when caught**, rather than at each `getMessage`. That also covers `toString` and wrapping,
which copies the message inside the JDK. The same guard rethrows the machine's errors. It sits outside every try block,
because javac lets a `finally` handler protect its own first instruction.

**The locale is fixed for the process.** Rewriting each call would miss those inside the JDK, such as the `toString` of
summary statistics. The price is a side effect on an application that embeds Idem.

**Measured.** The corpus's accepted programs publish the same bytes in four differently configured JVMs, and the ordinary
ones the same as plain Java. The cost of the rewritten `==` and `hashCode` was not measured.
