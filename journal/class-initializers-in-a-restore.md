# Can class initializers deadlock when several threads restore at once?

A review asked. Two threads deadlock only if each initializes a class whose initializer needs the other's, and a restore makes objects in another order than code does.

- **The program's classes** are all initialized by one thread when it is loaded (`StaticObjects`), before any restore.
- **For the JDK's and Idem's,** a search followed each initializer of `java.base`, `api`, `verifier` and `engine` through its calls, four deep, and its supertypes. It left out the classes
  that loading an empty program initializes, which include the calendars and formatters. No cycle has a class of Idem's. Those of the JDK are in the console, processes, foreign
  memory, class files, pollers and the security providers, of which a program can hold no object, and in two more places. The provider of time zones is only entered through its superclass,
  and so is an enum whose constants have bodies (`GraphReader.constantsOf`).

So no deadlock was found, and nothing was changed. The search follows a virtual call only to the method that it names. Ten calls deep, it adds one cycle with `BigDecimal`, through the parallel
multiplication of huge numbers, which no initializer does.
