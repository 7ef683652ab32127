# A jar's resources are compiled into its code

**Problem.** `Class.getResourceAsStream` was refused, so a model could not keep a table in its jar, and Commons Math's Sobol sequences halted. Whatever a program reads must also reach the nodes, the leader's
second check, a restart on a later build, the hash that `--key` compares, and the keys of tasks and objects. Missing any one of those gives a stale or a wrong answer.

| option | outcome |
| --- | --- |
| A map of resources beside the classes (reasoned) | Each of those six places needs a new field, and two of them are stored formats. Keys would take one hash of all resources, so any edit would spoil every task. |
| Resources as hidden files of the input (reasoned) | Initializers run before there is an input, and libraries read theirs there. |
| **String constants in generated classes** | The class source answers for `idem/resources/...` as if the jar had those classes, and the call goes to one of them. None of the six places changed. The generated code is checked like any other, and an edit spoils only the tasks that can reach that file. |

A constant name takes one file. A computed name takes all, except `META-INF`, whose build stamps would otherwise change the code's hash at every build. A lookup that these rules may have
falsified throws instead of giving null, since a library would take null for "use the default".

The price is a limit of 32 MiB, and that a library with one computed name brings in every resource of the program. `getResource` stays refused, since a `URL` leads to the host.

## Kotlin's data classes
The same trick serves here: the class source turns a data class of `val`s into the record that `@JvmRecord` would have made, so neither executor changed. It was tried once with Kotlin 2.1's compiler, on requests,
JSON and a resource; the tests have only `Pair` and `Triple`. Scala's case classes would need its library to pass the check first.

## The JDK's rarer values
Sixteen classes share one tag, and one description as numbers and a name (`runtime/JdkValue`). Both executors use it, as they do `KeyOrder`, so a mistake in it would be common to them. `RarerValuesTest` therefore compares with `equals` on the originals.
