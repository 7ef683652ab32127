# A release

## Problem
Idem ran only from its sources, and a program could be built only after `scripts/install`. Its version stood in 14 poms.

## Choices
Only the chosen options were built. The reasons against the others are reasoning.

- **The tarball has the same launcher as the sources.** A generated second one would have to follow every change to the JVM's options.
- **`scripts/package` builds a copy of the sources.** A build in place rewrites jars that running nodes and tests have open, and
  `ReleaseTest` runs beside other tests. It can also take in stale classes. The copy costs a full compilation: the script took 59 s on 12
  busy cores, with Javadoc, and wrote 45 MB.
- **The version is Maven's `revision` property.** Published poms must spell it out, which the flatten plugin does. It runs only in the profile
  `published`, with the sources and Javadoc, so that the launcher's first build fetches and runs none of the three. A plain `mvn install` without that
  profile installs poms that other projects can't use, so use `scripts/install`.
- **A new project names the release's own `maven/` folder as a repository.** The jars are in no public one. Copying them to the user's
  `~/.m2` would write outside the folder that was named, and a dependency of scope `system` would not bring the test kit's own dependencies. The price is a full
  path in the `pom.xml`.

`ReleaseTest` builds the new project with real Maven. It gives Maven a local repository of links to the user's, without `dev/idem`, so
that it neither finds an installed Idem nor leaves one behind.
