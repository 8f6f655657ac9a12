// Package models holds the Spin models of Varve's protocols. Its test searches each
// model exhaustively, and requires a counterexample for each mutation that removes a rule.
package models
