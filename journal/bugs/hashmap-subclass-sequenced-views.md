# A HashMap subclass's own `sequencedKeySet` became its `keySet`

**Found by.** A tester of the commands and the check.

**How it showed.** With `a` and `b` in the map, `keySet()` gave `[b]`, with exit 0. Plain Java gives `[a, b]`.

**Cause.** The linked table that takes the place of `HashMap` gets its views from `sequencedKeySet`, `sequencedValues` and
`sequencedEntrySet`, which the class then overrides. Of a class's own methods, the check refused only `removeEldestEntry`.

**Fix.** All four are refused. By reading, they are the only methods that `StableMap` calls on itself and `HashMap` lacks. `StableSet`
calls such methods only from its reversed view, which is not among a `HashSet`'s methods.

A neighbour was loud: an interface's default method with the name of an inner method of the replacement, such as `deleteAll()`, ended
the run with an `IllegalAccessError`. That is refused too, for every class that Idem replaces.

So is a subclass of `HashMap` or `HashSet` that inherits a default method from `SequencedMap`, `SequencedSet` or the like. It got the linked table's
method, so `putFirst` worked where plain Java throws.

**Test.** `HashMapThatWouldHideItsKeys`, `HashMapThatWouldHideItsValues`, `HashMapThatWouldHideItsEntries`,
`HashMapThatCallsItselfSequenced`, `HashSetThatCallsItselfSequenced` and
`DefaultThatIdemsOwnTableHides` in `Loopholes`, which were accepted before.

**Cost.** Such programs are refused, and must rename a method or extend the linked class.
