# A library was rejected for a type that it only declares

**Found by** an independent review.

**How it showed.** A library's class had a field, or its enum a method, of a type from an optional dependency that the jar lacked. Plain Java
runs that. The check stopped with "a class that is missing or malformed".

**Cause.** Idem reflects on every class's fields and on some methods, which loads their types.

**Fix.** The check supplies an empty class for each such type (`AbsentTypes`). Code that uses the type is trapped, as before. The program's own
classes must still come with all that they declare.

**Test.** `OptionalDependenciesTest`, of which three cases were seen to fail before.

**Cost.** None.
