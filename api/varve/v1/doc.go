// Package varvev1 is the generated code of Varve's public gRPC API.
//
// Every node serves every method on its one TCP port, under mutual TLS.
package varvev1

//go:generate sh -c "cd ../.. && protoc --go_out=. --go_opt=paths=source_relative --go-grpc_out=. --go-grpc_opt=paths=source_relative varve/v1/*.proto"
