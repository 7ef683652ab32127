# In another language, a refused connection was not recognised

**Found by** an independent review.

**How it showed.** With `LC_ALL=de_DE.UTF-8`, `idem status` gave "Verbindungsaufbau abgelehnt" for a closed port. By reasoning, a node in that locale took a dead peer for a silent one, and so waited for timeouts
before it suspected that peer or gave up its seat. The command's advice for a full disk was missed likewise.

**Cause.** The JDK gives no error numbers, so `Sockets.isRefusal` and `FileTrouble` match the C library's English words. The library translates them.

**Fix.** The launcher sets `LANGUAGE=C`, which in glibc overrides every other choice of language, and leaves the encoding alone. A JVM that is started without the launcher needs that setting too.

**Test.** `LauncherTest.theSystemsErrorsAreNotTranslated`. It is skipped on a machine that lacks the German locale's sources or messages.

**Cost.** The system's reasons within Idem's messages are always in English.
