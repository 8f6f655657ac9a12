// Package extents measures the block pool with bulk data named in extents of up to 64 KiB instead of
// 4 KiB blocks. Five nodes run in one process, with TLS and files. journal/bulk-data.md has the results.
//
//	go test -run '^$' -bench Put -benchtime 4000x ./experiments/extents
//	go test -run '^$' -bench Get -benchtime 100000x ./experiments/extents
package extents
