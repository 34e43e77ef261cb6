# The transport and the threads

## The problem

A node sends and receives several messages in every 1 ms tick, and hands a few jobs to its threads. Prototypes had shown
that the number of messages, not their size, decides whether a run keeps up. Every connection must also prove the
cluster's key, and a healed network has to be back in use within tens of milliseconds.

All figures are from loopback on a virtual machine of 32 AMD EPYC cores with Linux 7.3, while other work kept the load
average at 12 to 16. Read them as comparisons.

## How to drive TLS

Commit 1f8a833 has `benchmarks/platform/stream_bench.cpp`, which builds each way. CPU µs for one message, sender and
receiver together, with both threads on one core; the median of three alternating runs, and their range:

| way | 300 bytes | 60,000 bytes |
|---|---|---|
| no TLS | 10.2 (9.8–10.6) | 13 (12–15) |
| `asio::ssl::stream` | 13.6 (11.9–15.7) | 108 (94–128) |
| OpenSSL on the descriptor, woken by `async_wait` | 13.5 (11.0–13.9) | 96 (89–100) |
| **OpenSSL between buffers, Asio for the socket** | **12.8 (10.5–12.9)** | **63 (47–74)** |

The guess that `ssl::stream` would be clearly slower for small messages was wrong: the ranges overlap. Left free to use
two cores, every way took between 10 and 35 µs from run to run, TLS or not. The kernel and the wake-up are the cost.
Buffers win on large messages, where four records share one system call. They also keep TLS apart from sockets,
so it can be tested without any. TLS adds under 3 µs to a small message, so loopback gets no unencrypted path.

The aim of one system call a side was missed on the receiving one. Asio tries a second read before it waits, and looks at
`epoll` once more before the turn that calls `poll()`. A loop of our own would avoid both, and was not built.

## One connection for both directions

Acknowledgements then ride on data. The price is that two nodes may call each other at once, which at the start of a run is
the usual case, and must keep the same call. "The lower node wins" is not enough: the loser's greeting can arrive after the
winner is established, and then looks like a restart. So greetings carry a serial number, and an older one is ignored.
Messages wait until the greeting is answered, so a lost call loses none. A test crosses calls 100 times.

## Healing

One node sent a message each millisecond, while a socket filter silently dropped every packet. Milliseconds from the
end of the cut to the first fresh message, one run each:

| length of the cut, ms | 50 | 150 | 350 | 700 | 900 | 1,200 | 2,500 | 5,000 | 10,300 |
|---|---|---|---|---|---|---|---|---|---|
| TCP's own retries | 185 | 85 | 309 | 791 | 596 | 295 | 659 | 1,653 | 3,040 |
| give up after 1 s, and call every 40 ms | 238 | 89 | 309 | 577 | 374 | 70 | 17 | 20 | 39 |
| **the same, first resend after 20 ms** | 26 | 61 | 66 | 103 | 174 | 30 | 31 | 22 | 48 |

The last row needs Linux 6.15, and older kernels get the middle one. Cuts of 0.1 to 1 s miss the aim of 50 ms. Giving up
sooner would fix that, but would also drop connections, and their messages, whenever a busy machine stalls. A restarted
node heard from its peer after 27 to 35 ms.

A short connect time-out alone would never reach a distant node. So one call waits for a second while others are made afresh.

## Waking compute threads

Waking a thread costs about 35 µs of CPU here, more than a small job. With 8 threads, the median time to finish a tick's
jobs, and the process's CPU time for it, in µs; the median of three alternating runs:

| policy | 16 jobs of 10 µs | 8 of 60 µs | 8 of 400 µs |
|---|---|---|---|
| a wake for every job | 201, CPU 631 | 231, CPU 908 | 587, CPU 3,628 |
| a wake for each 50 µs of waiting work (in 1f8a833) | 175, CPU 577 | 236, CPU 915 | 589, CPU 3,634 |
| **for each 100 µs, less the threads already running** | 209, CPU 493 | 235, CPU 837 | 580, CPU 3,614 |

The second policy saved little, because every thread that took a job judged the queue afresh and woke more. The third
spends 15% less CPU on small jobs and finishes them 35 µs later, which the lead hides. It is still three times the work
itself: one thread is always being woken while a job waits, in case the running ones are long. Fewer, larger jobs are the cure.

## Parallel loops

Each thread has a fixed share of the indices and then takes from the others, so the caller never waits for a thread that has
not started. A helper leaves between two indices if a job is waiting. It spins for 30 µs after a loop, or [longer](engine-threads.md) if another will follow, and otherwise sleeps.

The aim was 1 µs for a fork and join. An empty loop on 8 spinning threads takes 5.6 µs. What matters more is that the
helpers are asleep at the start of a tick: 800 µs of work in 8 pieces takes 380 µs, not 100, and 1,440 µs of CPU. Spinning
through the whole tick would avoid those wake-ups, at 8 ms of CPU a tick. So splitting pays only for work of hundreds of microseconds.

## Large messages

A second thread for bulk traffic would need locks and a hand-over for every message. Instead a connection handles 64 KiB
and then lets the loop run. While a node sent 16 MB messages without pause, its 1 ms timer was late by 127 µs at the
median, 473 µs at p99 and 3.5 ms at worst, against 44, 141 and 201 µs when idle.

## Since then

Frames left TCP: see [datagrams](datagrams.md). These figures are from a machine with a load average of 40 to 60.

**Handshakes** ran on the node's thread. While 20 callers at a time connected, its 1 ms timer was late by 17.4 ms at the
median. With the arithmetic on a thread of its own it is 52 µs, against 45 µs with no callers (one run each).

**Resending.** A socket filter dropped 3% of packets each way, and a message was echoed each millisecond. Three runs each:

| least wait | round trip at p99, ms | at p99.9 | TCP packets, with a second series at 8 ms |
|---|---|---|---|
| 20 ms | 20 to 25 | 29 to 35 | 12,300 |
| 20 ms, and no doubling for thin streams | 18 to 54 | 28 to 83 | 12,000 to 12,400 |
| **8 ms, and no doubling** | 4 to 11 | 14 to 17 | 14,100 to 14,700 |

The thin-stream option alone showed no gain. The shorter wait also shortens delayed acknowledgements, hence the extra packets.
It is the least that a kernel with a 250 Hz clock takes, and still outlasts the lead.

**Readers** were not paced. Over a link shaped to 400 Mbit/s with an MTU of 1,500, a node sent a client 4 MB every 400 ms, and a
peer a datagram each millisecond. The datagrams took 12.1, 4.1 and 6.0 ms at p99, and with the client paced to 25 MB/s, 1.1, 1.6 and
0.6 ms. The limit is for each connection, so many at once can still fill a link.

**Where the node's thread spends its time**, for `tight --neurons 2000` on 10 nodes with `--link-delay 0.5+0.2`: 32% in protocol
code, 13% in `sendmmsg` (which on loopback includes the delivery and the wake-up), 12% in the C library, 11% in OpenSSL, 7% in
`epoll_wait`, 7% in Asio and the transport, 5% in TCP's calls, and 3% each in timers, waking compute threads and `recvmmsg`.
The link delay was drawn for each peer, so each packet had its own timer and system call. Drawn once for a turn, 3,000 ticks
take 37,000 calls of `sendmmsg` instead of 136,000. Asio's second look at a socket costs about 1%, so it still has the loop.
