package membership

import "slices"

// ListActiveAddresses returns the distinct addresses of the active storage nodes: first the
// voters that are up, then the other nodes that are up, then those that are down.
func (s *Snapshot) ListActiveAddresses() []string {
	var voters, running, stopped []string
	for _, node := range s.nodes[:s.storageCount] {
		switch {
		case node.State != Active:
		case !node.Up:
			stopped = append(stopped, node.Address)
		case node.Voter:
			voters = append(voters, node.Address)
		default:
			running = append(running, node.Address)
		}
	}
	addresses := slices.Concat(voters, running)
	for _, address := range stopped {
		if !slices.Contains(addresses, address) { // Another node may have reused it.
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// SelectActiveAddresses returns the elements of addresses that an active storage node has.
func (s *Snapshot) SelectActiveAddresses(addresses []string) []string {
	return slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
		return !slices.ContainsFunc(s.nodes[:s.storageCount], func(node Node) bool { return node.State == Active && node.Address == address })
	})
}
