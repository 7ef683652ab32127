# A join of an `int` key with a `long` key matched nothing

**Found by.** A tester who worked as a new user.

**How it showed.** Java infers a common supertype for the two functions, so the program compiled. The join was empty, with exit code 0.

**Fix.** In a first pass, the workers of a join or `coGroup` note their keys' classes, also within lists, `Optional`s and generic records. The run fails if the sides have none in common, or if they have numbers of two types at one place. A tester showed that lists with a tag may rightly differ in other ways.
Widening the `int` would have changed programs that tell `1` from `1L`, and done nothing for a number and a text. Records and enums that implement an interface of the program's count as one class, since either side may have only some cases.

**Test.** `JoinsALongWithAnInt`, `CoGroupsListsOfOtherTypes` and `JoinsOtherCasesOfOneInterface`, in `Datasets`.

**Cost.** One look at each key that is not a number or a plain record.
