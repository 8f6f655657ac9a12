package nbd

import (
	"fmt"
	"net/url"
	"strings"
)

const unixScheme = "nbd+unix"

// libnbd and QEMU do not decode "+" as a space. Slashes are legal in a query.
var socketPathReplacer = strings.NewReplacer("+", "%20", "%2F", "/")

// FormatURI returns the URI of an export on a Unix socket. An empty exportName selects the default export.
func FormatURI(socketPath, exportName string) string {
	return unixScheme + ":///" + url.PathEscape(exportName) + "?socket=" + socketPathReplacer.Replace(url.QueryEscape(socketPath))
}

// ParseURI is the inverse of FormatURI.
func ParseURI(uri string) (socketPath, exportName string, err error) {
	parsed, err := url.Parse(uri)
	if err != nil {
		return "", "", fmt.Errorf("parse NBD URI: %w", err)
	}
	parsed.RawQuery = strings.ReplaceAll(parsed.RawQuery, "+", "%2B")
	socketPath = parsed.Query().Get("socket")
	if parsed.Scheme != unixScheme || socketPath == "" {
		return "", "", fmt.Errorf("NBD URI %q does not have the form %s:///[EXPORT]?socket=PATH", uri, unixScheme)
	}
	return socketPath, strings.TrimPrefix(parsed.Path, "/"), nil
}
