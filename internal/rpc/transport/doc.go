// Package transport carries requests between nodes, in frames over mutual TLS.
//
// Thread wake-ups dominate a round trip. So a small message is handled by the goroutine that reads it, and written
// by the one that sends it, or by the poller together with the other frames of its current iteration.
//
// Invariants:
//   - Send, Reply and Fail never block, whatever the peer does. Every queue is bounded.
//   - Requests to one peer on one lane arrive in order, and at most once. After a
//     connection fails, its requests may still arrive, also after later ones.
//   - The callback of an accepted request runs exactly once.
//   - ErrUnreachable means that the outcome is unknown, never that nothing happened.
//   - After SetMembers, a request is executed only by the process that the caller's view had under the
//     peer's name when the request started, unless Method.Match permits another. An address is a hint.
//   - A server refuses a caller that has not registered, or that its own view shows as replaced.
//   - A connection with no outstanding request sends nothing. Closing it as idle fails no request.
package transport
