# The check accepts some programs that then fail

**Found by.** Reviews of the collections and of sent values. Each of these programs fails in the same way in every run, and gives no wrong answer.

| the program | verdict |
| --- | --- |
| sends a tree with a lambda that came through a field or a method | Open. `dda35a129` follows what is sent back to its origins, and refuses if every one is such a tree. That worked, but refused `TravellingOrders.WhatCannotTravel`, which catches the exception that the manual promises. It also still missed a tree out of a collection, or one among several origins. So it would have broken a released program without ending the bug, and was taken back. |
| gives a task a function that has captured a `List` of references | Open. The compiler erases the types of what a lambda captures, so the class file says only `List`. Refusing that would refuse every captured list of values. |
| makes a forbidden call in its own jar, under another root package | It is refused since `9a30c5269`. A class is a library's only if that is known. |
| reaches a forbidden call in a library | No bug. Nearly every library has such calls, and [fastutil had 2,898](../libraries.md). The check removes and lists them, so the program that it passes is deterministic, and throws there. |

**Open** under this page's name. The last two tests of `TravelTest` are expected to fail.
