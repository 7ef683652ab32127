# A class of the JDK was said to be missing from the jar

**Found by.** An independent review.

**How it showed.** A library with a class that extends `org.xml.sax.helpers.DefaultHandler`, on a branch that never ran, was refused as malformed. The
advice was to build the jar again, which can't help.

**Cause.** The check knows the platform by the names `java`, `jdk` and `sun`. The JDK's other packages, such as `org.xml` and `javax`, were looked for in the jar.

**Fix.** `PlatformUse` asks the loader which packages the JDK provides. Making an instance of such a class is not allowed, so in a library it is a warning and a trap.

**Test.** `OptionalDependenciesTest.aClassThatExtendsOneOfTheJdksOtherModulesFailsOnlyWhereItIsMade`.
