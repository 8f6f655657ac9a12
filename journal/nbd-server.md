# NBD server: who reads, who replies

## Problem

Every request passes through the NBD server, and on the development VM a thread wake-up costs tens of microseconds,
against 4 µs for hashing a block. The Go NBD libraries that were examined serve one request at a time, so the server is
our own. The usual Go design (a goroutine per request, a channel to a writer goroutine) has two hand-offs per write and
loses the order of writes.

## Design

- The receiving goroutine calls the backend directly, with the payload still in the receive buffer. `Dispatch` runs inside
  the buffer's refill, so all writes that arrived together form one log batch, with no timer.
- Completion callbacks run on a transport goroutine that serves many volumes, so they must never wait for a client. The
  sender makes one non-blocking `writev`, and passes any remainder to a goroutine.
- A request object returns to its connection only after its reply is written. That one rule bounds the reply queue and
  the read buffers of a client that stops reading. A test asserts zero allocations per write.

## Inline or batched replies

The callback cannot know whether more completions follow. Three policies were measured by changing `maxInlineDepth`.
Method: fio 3.33, nbd engine, 4 KiB random writes, 1.5 s, three alternating runs, against a backend that discards the data
and completes all queued writes after a 150 µs sleep. The 32-core VM was shared with compilations (load average 14).

| Policy | Depth 1: p50 µs | Depth 1: server CPU µs per write | Depth 128: 1,000 writes/s | Depth 128: CPU µs |
| --- | --- | --- | --- | --- |
| Always hand off (0) | 456, 481, 522 | 337, 363, 407 | 87, 65, 86 | 13.2, 16.1, 13.4 |
| Inline up to depth 4 | 415, 444, 374 | 269, 300, 245 | 63, 65, 75 | 16.4, 11.8, 13.6 |
| Always inline | 366, 501, 358 | 249, 331, 241 | 70, 68, 75 | 14.6, 13.4, 14.1 |

At depth 1 the last two rows run the same code, which shows the noise. Inline replies gain about 65 µs of latency and 90 µs
of CPU there (medians).

Wrong guess: batching was expected to win clearly at depth 128. With one fio job the three policies are within the
noise. The threshold stays for a reason that this test does not measure: a deep queue on one volume should not put one
system call per write on a goroutine that also completes other volumes' commits.

Rejected without building: replying inline for the last write of each dispatch batch. A server that keeps up with its
client receives batches of one, so that degenerates to always inline.

## Reads

Reads run on per-connection workers that start on demand and stay, which keeps their grown stacks. Each worker writes its
own reply; replies that arrive meanwhile are batched. Same method, against `nbdkit null` 1.32:

| Server | Depth 1: p50 µs | Depth 32: 1,000 reads/s | Depth 32: CPU µs |
| --- | --- | --- | --- |
| This one | 109, 154, 95 | 94, 84, 94 | 19.0, 19.4, 15.9 |
| nbdkit | 112, 108, 95 | 65, 65, 66 | 28.8, 25.7, 27.3 |

At depth 1 nbdkit used less CPU (73 to 108 µs, against 115 to 146 µs).
