// Package grpcdatapath compares gRPC with the node transport on the pattern of a
// log append: 4 KiB to three peers over mutual TLS, then their three replies.
// The results are in journal/transport.md.
//
//	go test -run '^$' -bench . -count 3 ./experiments/grpcdatapath
package grpcdatapath
