# The check accepts some programs that then fail

**Found by.** Reviews of the collections and of sent values. Each of these programs fails in the same way in every run, and gives no wrong answer.

| the program | verdict |
| --- | --- |
| sends a tree with a lambda that came through a field, a parameter or a method | Fixed. `SentTrees` looked only within one method, for fear of refusing trees that are never sent. It now follows what is sent back to its origins, and refuses only if every one is such a tree. |
| sends one that came out of a collection, lies within a value, or is one of several origins | Open. `Origins` stops at collections, and does not know which store to a field came last. Refusing on any origin would refuse a field that is given a copy before it is sent. |
| gives a task a function that has captured a `List` of references | Open. The compiler erases the types of what a lambda captures, so the class file says only `List`. Refusing that would refuse every captured list of values. |
| makes a forbidden call in its own jar, under another root package | It is refused since `9a30c5269`. A class is a library's only if that is known. |
| reaches a forbidden call in a library | No bug. Nearly every library has such calls, and [fastutil had 2,898](../libraries.md). The check removes and lists them, so the program that it passes is deterministic, and throws there. |

**Test.** `TravelTest.aTreeWithALambdaIsRefusedAlsoIfItComesThroughAFieldAndAMethod`, and `butNotIfWhatIsSentIsAnother`. The two tests after those are expected to fail, under this page's name.

**Cost.** A program with such a call is now refused even if no run gets there. Only a program that makes such a tree pays for the search.
