package guest

import (
	"fmt"
	"testing"

	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
)

const (
	subnet     = "10.97.0."
	bridgeName = "guests"
	// GatewayAddress is this machine's address in a Network.
	GatewayAddress = subnet + "1"
)

// Network is a bridge in the network namespace of testbed.RunTests.
type Network struct{ interfaceCount int }

// Interface connects one guest at a time to a Network.
type Interface struct {
	// Address is the guest's IP address.
	Address string
	index   int
}

// CreateNetwork creates the only network of a test binary.
func CreateNetwork(t testing.TB) *Network {
	testbed.RequireNamespaces(t)
	harness.RunProgram(t, "ip", "link", "add", bridgeName, "address", "02:00:00:00:01:00", "up", "type", "bridge")
	harness.RunProgram(t, "ip", "address", "add", GatewayAddress+"/24", "dev", bridgeName)
	return &Network{}
}

// AddInterface returns a value for Config.Interface.
func (n *Network) AddInterface(t testing.TB) *Interface {
	i := &Interface{Address: fmt.Sprint(subnet, 10+n.interfaceCount), index: n.interfaceCount}
	n.interfaceCount++
	harness.RunProgram(t, "ip", "tuntap", "add", i.getTapName(), "mode", "tap")
	harness.RunProgram(t, "ip", "link", "set", i.getTapName(), "master", bridgeName, "up")
	return i
}

func (i *Interface) getTapName() string { return fmt.Sprint("guest", i.index) }

func (i *Interface) formatQEMUArguments() []string {
	return []string{"-nic", fmt.Sprintf("tap,ifname=%s,script=no,downscript=no,model=virtio-net-pci,mac=02:00:00:00:00:%02x", i.getTapName(), i.index)}
}

func (i *Interface) formatSetupScript() string {
	return fmt.Sprintf(`modprobe virtio_net
ip address add %s/24 dev eth0
ip link set eth0 up
ip route add default via %s
`, i.Address, GatewayAddress)
}
