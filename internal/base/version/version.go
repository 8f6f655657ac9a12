// Package version identifies the build of the running binary and the cluster versions that it supports.
package version

import "runtime/debug"

// release is set by release builds with -ldflags=-X.
var release string

// Get returns the release number, or else the module version that the Go toolchain recorded.
func Get() string {
	if release != "" {
		return release
	}
	if build, ok := debug.ReadBuildInfo(); ok && build.Main.Version != "" {
		return build.Main.Version
	}
	return "(devel)"
}
