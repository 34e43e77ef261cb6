# Datagrams

## The problem

Between virtual machines a packet cost far more than its bytes, and TCP adds acknowledgements to a flow that goes one way. With
0.1% loss, one retransmission outlasted the 8 ms lead and held up every frame behind it. Frames need none of that: receivers trim
overlap and ask again after a gap. But UDP had to be as safe as the connections, and a network that blocks it had to keep working.

## Keys

DTLS would need a second handshake for each pair, with its own timers. Instead the keys are exported from the urgent connection's
TLS session, and end with it. A packet from another run, an earlier connection or the other direction then fails its tag, and the
packet needs no session number.

µs to seal one packet with OpenSSL 3.0, the median of 1,000:

| bytes | 200 | 1,400 | 8,000 |
|---|---|---|---|
| AES-128-GCM | 0.3 | 0.6 | 2.1 |
| **ChaCha20-Poly1305** | 0.8 | 1.3 | 3.4 |
| the same two, with cold caches | 0.7, 1.1 | 1.6, 1.9 | 3.8, 4.0 |

AES is faster, but a day's run would need new keys, agreed over a channel that loses and reorders. That is not worth half a
microsecond. In a profile of a real run on a crowded machine, OpenSSL took several times these figures; why was not found.

## Knowing that packets get through

Only the last of these was built:

| way | why not |
|---|---|
| a receipt every so often | a link that sends every 16 ticks would pay a sixth more packets for one each 100 ms |
| receipts that ride on packets coming back | many links go one way |
| **the receiver speaks only when packets start or stop** | it cannot tell a pause from a failure |

So a pause of over 100 ms costs a probe and two notices, and messages more than 50 ms apart stay on TCP. The notices go over the
connection, since the way back may be blocked too. A probe is padded, and proves only its own size: a path that silently drops
large packets is used for small ones. A path that starts to do so in mid-run, and still passes small ones, is not noticed.

## Loss

Asking again takes a round trip, and a second packet 5 to 17 µs. So a node that misses a packet sends its own twice for a while.
An identical copy would hide the loss that should keep the repeats going. The repeat is therefore sealed again under another
kind, and a repeat that is needed counts as a loss. Probes are numbered apart, or those that are too large for a path would pass
for steady loss. A node judges by what it receives, so loss in one direction only is not covered.

With 1% lost each way on loopback, and a message each 8 ms, the round trip at p99.9 was 32 ms over TCP and 5 to 8 ms as datagrams,
on a machine so busy that a timer was as late. With `--link-loss 0.1` and an MTU of 1,500, `tight --neurons 2000` on 10 nodes
sent 290,000 messages in 3,000 ticks instead of 159,000, and no packet was fragmented.
