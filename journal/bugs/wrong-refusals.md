# Some sound input and programs were refused

**Found by.** Reviews of everyday use, of tables and of libraries.

| refused | verdict | test |
| --- | --- | --- |
| A `SHA256SUMS` that `gpg --clearsign` has signed | Fixed. `SumsText` passes over the lines around the text. | `InputSumsTest.aListPassesTheSoundFileAndRefusesAnother` |
| A `SHA256SUMS.asc` among a table's parts | It had been fixed with the other markers. | `TableFilesTest.listsEveryPartAndNothingElse` |
| A sealed interface of Kotlin's, compiled for Java 8 | The refusal is right, since the class file does not say that it is sealed, and any class could implement it. Its advice was wrong, and now names `-jvm-target 17`, as the manual does. | `KotlinAdviceTest.norIsAJavaInterfaceToldOfKotlinsTarget` |
| Jackson, and org.json's `toString` | No bug. They read the clock, use reflection, or set a lock that objects could share, which the rules forbid. They fail in the same way in every run, as the manual says. Stand-ins for them would be a feature. | `LibraryLimitsTest` has org.json |

**Cost.** None.
