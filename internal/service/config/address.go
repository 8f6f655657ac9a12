package config

import (
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/varve-storage/varve/internal/base/id"
)

// DefaultPort is the TCP port of a node whose address names none.
const DefaultPort = "7400"

var (
	hostNamePattern      = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,239}$`)
	nameSeparatorPattern = regexp.MustCompile(`[^a-z0-9.-]+`)
)

// NormalizeAddress validates HOST or HOST:PORT and returns its one canonical spelling.
func NormalizeAddress(address string) (string, error) {
	trimmed := strings.ToLower(strings.TrimSpace(address))
	host, port, err := net.SplitHostPort(trimmed)
	if err != nil {
		host, port = strings.Trim(trimmed, "[]"), DefaultPort
	}
	if ip, err := netip.ParseAddr(host); err == nil && ip.Zone() == "" {
		if ip.IsUnspecified() {
			return "", fmt.Errorf("address %q is a wildcard; give one that other machines can connect to", address)
		}
		host = ip.String()
	} else if !hostNamePattern.MatchString(host) {
		return "", fmt.Errorf("address %q is not HOST:PORT", address)
	}
	portNumber, err := strconv.ParseUint(port, 10, 16)
	if err != nil || portNumber == 0 {
		return "", fmt.Errorf("the port of address %q is not between 1 and 65535", address)
	}
	return net.JoinHostPort(host, strconv.FormatUint(portNumber, 10)), nil
}

// DeriveNodeName returns the default name of the node at a normalized address.
// It depends on nothing else, so it survives the loss of the node's disks.
func DeriveNodeName(address string) id.Node {
	name := nameSeparatorPattern.ReplaceAllString(strings.TrimSuffix(address, ":"+DefaultPort), "-")
	return id.Node(strings.Trim(name, "-"))
}

// IsLoopback reports whether address, with or without a port, is localhost or a loopback IP address.
func IsLoopback(address string) bool {
	host := (&url.URL{Host: address}).Hostname()
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}

func normalizeAddresses(field string, addresses []string) ([]string, error) {
	if len(addresses) == 0 {
		return nil, fmt.Errorf("%s is empty; give at least one HOST:PORT", field)
	}
	var result []string
	for _, address := range addresses {
		normalized, err := NormalizeAddress(address)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", field, err)
		}
		if slices.Contains(result, normalized) {
			return nil, fmt.Errorf("%s contains %s twice", field, normalized)
		}
		result = append(result, normalized)
	}
	return result, nil
}
