# A node with other time zones saved another answer

**Found by.** An independent review.

**How it showed.** On a copy of the JDK in which one zone had other rules, a cluster saved 2027-01-15 with exit code 0. The reference gave 2027-01-14.

**Cause.** Nodes and clients compared only the JDK's version number. Distributions update the zones as a package of their own.

**What else can differ.** We searched the sources of `java.base` for reads under `java.home` and for service loaders, and kept those that
an allowed member reaches: `lib/tzdb.dat` (it has two readers), `lib/currency.properties`, `conf/chronology`, and providers of zones,
calendars and charsets. `jlink` can also drop locales, and a security policy can drop digests, which a program sees as an exception that it may catch.

**Fix.** `JdkData` names each of these by a checksum. It is part of `Build.describe`, which a greeting compares, a run records and a
manifest shows. So a run also fails, rather than mix two sets of rules, if its whole cluster restarts after an update. The zones are
loaded when the checksum is taken, since the JDK would otherwise read a file that had been replaced since.

**Rejected by reasoning.** Shipping our own zones would make every machine equal, but a user could then get new rules only from a new Idem.
Comparing only the rules' version misses a vendor's patch. Hashing the rules through `ZoneRules` would accept equal rules in other bytes, but
parses 600 zones in every client.

**Test.** `OtherJdkDataTest`, on a copy of the JDK.

**Cost.** A client that differs is refused even if its program never asks for a zone. The checksums take about 58 ms of processor time in a cold JVM (three runs: locales 26 to 30,
zones and files 17 to 23, providers 7 to 10, digests 2). So the command works them out, with the build's hash, on a thread of their own while it parses its options.
