# Node transport: frames over TLS, on one port

## gRPC or frames on the data path

A write waits for three round trips in parallel, and on the test machine a thread wake-up costs more than encrypting
and copying 4 KiB. gRPC passes each message through a writer goroutine and a reader goroutine on both sides.

`experiments/grpcdatapath` sends 4 KiB to three peers over mutual TLS and waits for three empty replies. Both sides are
in one process, on a shared 32-vCPU guest. Ranges are over three runs.

| Option | p50 µs | p99 µs | CPU µs, both sides |
| --- | --- | --- | --- |
| gRPC, unary calls | 363 to 383 | 1,913 to 2,154 | 1,840 to 2,048 |
| gRPC, one stream per peer | 218 to 234 | 1,136 to 1,199 | 902 to 915 |
| Frames, written by the sender and handled by the reader | 149 to 173 | 286 to 1,200 | 336 to 395 |

**Choice:** frames between nodes, gRPC for the public API. Rare node-to-node calls use the same connections with CBOR
bodies, which avoids a second connection to each peer and lets the in-memory test network cut them too.

Writing on the sender's goroutine has a hazard: a paused peer fills the socket buffer and would block the writer that
is trying to hedge around it. `tls.Conn` cannot resume after a write deadline, so a deadline is no remedy. The
ciphertext is therefore captured below TLS and written with one non-blocking system call; a goroutine starts only for
a remainder. The same capture joins the 16 KiB TLS records of a large message into few system calls.

## One port

etcd normally takes two more ports. Deriving them as PORT+1 and PORT+2 fails as soon as two nodes on one machine use
adjacent ports, and separate flags triple the firewall rules. A node instead terminates TLS once and routes by server
name, which also gives one place to check a certificate's role.
