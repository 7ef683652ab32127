# The transport

**Problem.** A node must move up to 400 MB/s in packets of 100 B to several MB, talk to hundreds of peers from one core,
and show a dead peer quickly. The engine numbers its own packets, so the transport need not be reliable.

**Choice.** A connection and its queue live and die together, and every loss is followed by a `reset` notice. There is no
retransmission and no state that survives a reconnect. Senders only append an array to a queue. The event loop copies
whatever is due into 128 KiB buffers and flushes once, and the reader copies straight into the array that it hands on: one
copy each way. A pair has two connections, so that heartbeats and Ratis never wait behind checkpoints.

**Measured** on a shared 32-core VM under a load of about 10: both ends in one JVM, one event loop each, one sending
thread, 1.5 s a figure, single runs.

| | 100 B packets/s | 16 KiB, MB/s | 2 MiB, MB/s | first connection, cold | median of 30 more |
| --- | --- | --- | --- | --- | --- |
| plain | 1.0 to 1.7 million | 2,460 | 2,550 | 63 ms | 8 ms |
| TLS 1.3, BoringSSL | 0.9 to 1.0 million | 1,380 | 1,660 | 74 ms | 12 ms |
| TLS 1.3, the JDK's | 0.8 to 0.9 million | 630 | 1,080 | 151 ms | 30 ms |

Each connection there also starts a client's thread, so a handshake costs about 4 ms with BoringSSL and 22 ms with the JDK.
For 600 peers that is 2.5 s against 13 s. BoringSSL takes 0.2 s longer to load, and is used where it loads.

**Wrong guesses.** Netty's older pooled allocator was expected to start faster or copy faster than its adaptive one, and
turning off its flight-recorder events to save start-up time. Neither moved a figure beyond the noise, so both stay default.

**By reasoning only.**
- A lost control connection is dialled again at once. A killed process's machine refuses that dial, which tells the failure
  detector within a round trip.
- `TCP_USER_TIMEOUT` is 5 s. Otherwise TCP's doubling waits keep a link silent long after a partition has healed. It needs
  the native epoll transport, which is bundled for Linux on x86-64; elsewhere the transport falls back to NIO without it.
- An overflow is reported only once the queue has drained, since anything sent again sooner would be dropped again.
- Nodes and clients share one key. Separate keys would allow revoking one, but whoever has any can already run code on every
  node. To shut someone out, make a new cluster.
