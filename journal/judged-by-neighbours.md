# Judged by neighbours

**Problem.** Every node sent heartbeats to the leader, which therefore had 600 peers, and took 550 packets a second for them
alone. A verdict needed 2.8 s of silence, and 1.5 to 4 s more if the leader was among the victims. A fault may cost 2.5 s in
all. And on small VMs, [each packet is dear](small-machines.md).

**Choice.** Four neighbours watch each node, and count any byte from it as a sign of life. They accuse; the leader challenges the
accused through the grid; Raft commits the verdict. Views go out along the leader's row and column. All figures below are
from [the simulator of whole nodes](whole-nodes-simulated.md), in virtual time.

| | nodes | runs | suspected after | verdicts | healthy nodes suspected | most peers |
| --- | --- | --- | --- | --- | --- | --- |
| a tenth cut off | 200 | 5 | 1.02 to 1.06 s | 1 | 0 | 38 |
| the same, with the leader and a voter | 200 | 5 | 1.19 to 1.32 s | 1 | 0 | 39 |
| a tenth cut off | 600 | 4 | 1.02 to 1.11 s | 1 | 0 | 55 |
| the same, with the leader and a voter | 600 | 4 | 1.28 to 1.37 s | 1 | 0 | 58 |

They were all live again within 1.1 s of the cut's end. Those runs had little traffic. When 600 nodes were all
busy, an early run's cut got two verdicts.

The standard faults on 600 busy nodes, with a result every 0.083 s at best, took six minutes to simulate. Each got one verdict, and the reset
none. They cost 1.63 s on average, and no node had more than 55 peers ten seconds after one.

| fault | suspected after | stall | time lost |
| --- | --- | --- | --- |
| the busiest node wiped, twice | 0.03 s | 0.31 and 0.37 s | 2.17 and 0.17 s |
| a node paused | 0.91 s | 1.09 s | 1.58 s |
| the leader killed | 0.07 s | 0.02 s | 0.25 s |
| a tenth cut off | 1.08 s | 2.30 s | 4.08 s |
| the group's node killed | 0.04 s | 0.52 s | 2.17 s |
| a tenth reset | | 0.39 s | 1.00 s |

## Decided by reasoning

| question | chosen | against the other way |
| --- | --- | --- |
| Heartbeats, or probes? | A judge probes a node that has been quiet for 0.2 s. | With heartbeats, both ends must agree on who watches whom and how often, and their views differ just when it matters. |
| Count accusers, as Rapid does, or let the accused answer, as Lifeguard does? | Both: an answer clears a node, and more accusers shorten its time. | Counting alone never convicts a block of nodes that are each other's judges, and convicts a node that has only lost two links, again at each return. |
| Who replaces a silent leader? | The voters, once most of them miss it. Each asks for the others' logs before it stands. | A voter that stood alone would unseat a healthy leader on its return. One with a short log would spoil the others' turns. |
| Send each node its view? | The leader's 48 neighbours pass it on. | That would be 600 copies from one core. |

## An overload

Two hundred nodes were each made 100 to 1,000 times as slow, anew every second, and a tenth of them were paused for up to a
second. Packets then took 76% to 87% of their cores.

Our first test slowed the voters too, and nobody was suspected. **That showed nothing:** for much of the time there was no leader
to give a verdict. With the voters spared, these many healthy nodes were suspected in 30 s:

| the leader waits for | suspected |
| --- | --- |
| its own lateness, that node's, and 25 ms for each accused node beyond an eighth of all | over 25 |
| four times what half of a roll call takes, in place of its own lateness | 11 |
| eight times | 1 to 5 or more, in four seeds |
| three quarters of a roll call that is spread over the grid | 1 in six seeds |
| the longest of the last four such calls | 1 in nine seeds |
| the same, without the allowance for crowds | the same 1, so we removed it |
| the same, and an accusation lapses unless it is repeated | none in twelve seeds |

The judges are as slow as their subjects, so they accuse few at a time, and a quick leader can't see the overload in their number. A
roll call measures it. Two things fed the overload, and were changed: probes were repeated at a fixed rate, and a judge that
was ignored for 3 s opened connections to the voters. With the voters slowed too, Raft still holds a few elections.

Removing the allowance for crowds went too far. When three quarters of the nodes paused for 10 s, the roll call soon had only the
rest to choose from, found them quick, and the paused were suspected. It now also counts how many owe an answer.

## Broken links, and trails

A third of the links among 50 nodes were broken for good, except those between voters. Results came again after:

| ten seeds | median | range |
| --- | --- | --- |
| with [trails](huddles.md#first-guess-finding-the-detours), as in `bc2a405` | 10.4 s | 3.0 to 21.0 s |
| without | 8.9 s | 4.1 to 17.2 s |

So they are gone. Either way, a few nodes that had lost two judges and both corners were suspected for a while: 4 in the median,
and 17 at worst. With a quarter of the links broken, one such node stayed out, so signals now take a random detour too.

## What it costs, and what is left

- A node writes 7 packets a second for health and views among 64, and 14 among 600, in a run that sends little. A neighbour that sends data is
  never probed. With no traffic at all it is about 16, by reasoning.
- **The code is longer than it was,** which we had meant it not to be: about 1,060 lines for health and membership, against 610.
  A star needs no gossip, no challenges and no roll call. It has about as many constants, 33 against 34.
- `Quarantine` is still a second judge, for two nodes that reach the leader and not each other. It could go once a search
  for a path also tries the way through a voter, along the grid.

## One verdict for a cut
A verdict waited at most 250 ms for other accused nodes. But the six victims of one simulated cut were first accused over 275 ms, and the last got a verdict of its own, and so a second recovery.
A judge probes after 200 or 300 ms of quiet, and ticks every 100, so the wait is now up to 400 ms. It still ends as soon as no other accused node is pending.

## Two limits without slack
`StandardFaultsTest` allows the median node 10 packets a second for health. Changes that had nothing to do with health took it to 10.6, and seeds 1 to 4 gave 10.7, 9.4, 8.6 and 10.0.
Letting probes linger for 34 ms, to share a write, gave 9.1, 8.5, 7.6 and 9.8 (`ddd162fd`).

That changed `HealthTest`'s draws, and showed an older flaw. Its verdict on a tenth took 1.55 s against a limit of 1.5, where 39 other seeds took 0.95 to 1.15. Four of a roll call's eight were victims. The other four had answered at once,
but such a tie counts the time that it takes to accuse the victims as the usual delay, and the accused get eight times that. By arithmetic, one roll call in 200 is so misled by a cut of a tenth.

Giving a tie to those who answered passed the tests of whole nodes that we ran, overloads included. But `BaselineProbesTest` holds the present rule, as a guard against overload. So neither change was kept then. [A later fix](bugs/tied-roll-call-delays-a-verdict.md) keeps the guard, and probes linger again.
