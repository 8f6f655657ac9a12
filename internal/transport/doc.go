// Package transport carries requests between nodes, in frames over mutual TLS.
//
// A small message is written by the goroutine that sends it and handled by the
// goroutine that reads it, because thread wake-ups dominate a round trip.
//
// Invariants:
//   - Send, Reply and Fail never block, whatever the peer does. Every queue is bounded.
//   - Requests to one peer on one lane arrive in order, and at most once. After a
//     connection fails, its requests may still arrive, also after later ones.
//   - The callback of an accepted request runs exactly once.
//   - ErrUnreachable means that the outcome is unknown, never that nothing happened.
//   - A connection with no outstanding request sends nothing. Closing it as idle fails no request.
package transport
