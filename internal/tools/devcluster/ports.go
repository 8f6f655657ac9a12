package devcluster

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"slices"
)

const (
	firstPort         = 10000
	ephemeralPortFile = "/proc/sys/net/ipv4/ip_local_port_range"
)

// allocateAddresses returns count loopback addresses with unused ports.
//
// A successful bind does not show that a port is unassigned, because its node may be stopped
// or not started yet. So all processes of a user advance one cursor through the port range,
// and a port is offered again only after all others. The cursor ignores TMPDIR, as ports do.
func allocateAddresses(count int) (addresses []string, err error) {
	if count == 0 {
		return nil, nil
	}
	ephemeralRange, err := os.ReadFile(ephemeralPortFile)
	if err != nil {
		return nil, err
	}
	ports, err := listCandidatePorts(string(ephemeralRange))
	if err != nil {
		return nil, err
	}
	err = runWithLock(fmt.Sprintf("/tmp/varve-dev-port-cursor-%d", os.Getuid()), func(cursor *os.File) error {
		var nextPort int
		if _, err := fmt.Fscan(cursor, &nextPort); err != nil { // The file is new.
			nextPort = ports[rand.IntN(len(ports))]
		}
		start, _ := slices.BinarySearch(ports, nextPort)
		for _, port := range slices.Concat(ports[start:], ports[:start]) {
			if address := fmt.Sprintf("127.0.0.1:%d", port); isAddressFree(address) {
				addresses = append(addresses, address)
			}
			if len(addresses) == count {
				_, err := cursor.WriteAt(fmt.Appendf(nil, "%d\n", port+1), 0)
				return err
			}
		}
		return fmt.Errorf("found %d free loopback ports, but the nodes need %d; use fewer nodes", len(addresses), count)
	})
	return addresses, err
}

// listCandidatePorts returns ports in ascending order. It avoids the ephemeral range, in which an
// outgoing connection can take the port of a stopped node, unless too few ports are outside it.
func listCandidatePorts(ephemeralRange string) ([]int, error) {
	var firstEphemeral, lastEphemeral int
	if _, err := fmt.Sscan(ephemeralRange, &firstEphemeral, &lastEphemeral); err != nil {
		return nil, fmt.Errorf("parse %s: %w", ephemeralPortFile, err)
	}
	var all, preferred []int
	for port := firstPort; port <= math.MaxUint16; port++ {
		all = append(all, port)
		if port < firstEphemeral || port > lastEphemeral {
			preferred = append(preferred, port)
		}
	}
	if len(preferred) < 2*maxTotalNodeCount {
		return all, nil
	}
	return preferred, nil
}

func isAddressFree(address string) bool {
	listener, err := net.Listen("tcp", address)
	return err == nil && listener.Close() == nil
}
