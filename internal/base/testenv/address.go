package testenv

import (
	"fmt"
	"math/rand/v2"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// AllocateAddresses returns free ports on a random loopback address, so that no
// other test or outgoing connection takes a port while its server is stopped.
func AllocateAddresses(t testing.TB, count int) (addresses []string) {
	// A child that a parallel test forks would keep the listeners bound until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	host := fmt.Sprintf("127.%d.%d.1:0", 1+rand.N(250), rand.N(256))
	for range count {
		listener, err := net.Listen("tcp", host)
		require.NoError(t, err)
		defer func() { require.NoError(t, listener.Close()) }()
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses
}
