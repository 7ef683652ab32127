# Tests side by side

## Problem
`.ci/run` took 33 to 74 minutes on 32 cores. Maven ran the modules in turn, and each module's classes one after another in
one JVM. The aim was 15 minutes with no test dropped or weakened, and with no new way to fail by chance.

## What the tests need
Each of 306 classes was run in its own JVM on an otherwise idle machine (32 cores, 125 GiB). Real-process classes had eight lanes of
four cores, and the rest ran ten at a time at the lowest priority, which about doubles their times here.

| classes | count | seconds in all | CPU seconds |
| --- | --- | --- | --- |
| the two simulators | 64 | 2,081 | 3,525 |
| `cluster` | 97 | 1,341 | 1,275 |
| `cli` | 26 | 800 | 1,216 |
| `bench` | 7 | 218 | 634 |
| all others | 112 | 877 | 1,145 |

The CPU times leave out nodes that outlived their parents. They sum to 7,800 s, so 32 cores can't take less than 244 s, and two
cores not less than 65 minutes. The longest class took 180 s. This run took 307 s, with the cores about 90% busy.

## Options
- **Surefire's forks, with `mvn -T`.** Not built; this is reasoning. Maven starts a module only when those that it depends on have
  passed their tests, so `verifier`, `engine`, `cluster`, `testkit`, `cli` and `bench` would still run in turn, each waiting for its longest class.
  One Maven for each module avoids that, but then nothing bounds the total, and Surefire can't give a fork its own cores.
- **JUnit's parallel classes in one JVM.** Not built. Tests set system properties, fill the heap and watch the collector.
- **Every class on cores of its own.** Not built. Classes on the real clock use about one core of their four, so most of the machine would idle.
- **Lanes, with the simulators in the gaps.** Chosen. A class with deadlines never competes with another such class for a core, and
  the simulators, whose verdicts don't depend on the clock, yield to it. It costs a runner of about 450 lines. `mvn test` still works.

A JVM in a lane is told that it has ten cores. With four, a test that shares the cores among its nodes would have given each node one
worker thread, and so tested fewer races than before.

The whole of `.ci/run` then took 9 min 31 s from a fresh clone, and all 2,949 tests passed, although other builds and tests had
brought the machine's load average to 120.

## Ports
One test failed in that first run: `MembershipTest` could not listen on its port. `FreePorts` bound a port to see that it was
free, released it, and remembered it only within the process. Another process could be given the same port before the node started, or
while it was down. A user who starts two local clusters at once could meet the same.

- A range for each lane would have mended only the tests.
- Keeping the TCP port bound stops the node from binding it.
- Lock files need a folder that all users may write.
- Binding the *UDP* port of the same number excludes other processes, does not hinder the node, and ends with the process. One
  socket claims eight ports, to spare file descriptors.

`FreePortsTest` has twelve processes take 400 ports each, and failed before this change. A claim ends with its process, so the ports that
`idem cluster init` writes down are guarded only while their nodes are up.
