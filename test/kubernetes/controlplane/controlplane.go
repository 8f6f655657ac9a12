// Package controlplane runs the processes of a real Kubernetes control plane for a test.
//
// Invariants:
//   - It runs no kubelet, which would change settings of the whole machine.
//   - kubectl and helm receive an explicit kubeconfig, so they reach no other cluster.
package controlplane

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/client-go/util/keyutil"

	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
)

const (
	// ServiceAddress is where pods expect the API server. Start assigns it to the
	// loopback interface, so that they need no kube-proxy.
	ServiceAddress = "10.96.0.1"
	// Namespace holds the release of the chart.
	Namespace = "varve"

	snapshotModule = "github.com/kubernetes-csi/external-snapshotter/client/v8@v8.6.0"
)

const kubeconfigFormat = `
apiVersion: v1
kind: Config
current-context: test
contexts: [{name: test, context: {cluster: test, user: test}}]
clusters: [{name: test, cluster: {server: "https://%s", certificate-authority: %q}}]
users: [{name: test, user: {token: %q}}]
`

// ControlPlane is a running API server. Its methods end the test on failure.
type ControlPlane struct {
	// KubeconfigPath is the kubeconfig of an administrator.
	KubeconfigPath string

	t         testing.TB
	address   string
	directory string
}

// Start runs etcd and kube-apiserver. It uses fixed addresses, so the test binary must have
// a network namespace of its own (testbed.RunTests) and run one control plane at a time.
func Start(t testing.TB) *ControlPlane { return startAt(t, ServiceAddress, "127.0.0.1") }

// StartSecond is Start for a cluster that runs beside that one, and has no pods.
func StartSecond(t testing.TB) *ControlPlane { return startAt(t, "10.96.1.1", "127.0.0.2") }

func startAt(t testing.TB, address, etcdAddress string) *ControlPlane {
	t.Helper()
	testenv.SkipIfShort(t)
	testbed.RequireNamespaces(t)
	for _, program := range []string{"etcd", "kube-apiserver", "kubectl", "helm"} {
		testenv.RequireProgram(t, program)
	}
	harness.RunProgram(t, "ip", "address", "replace", address, "dev", "lo")
	c := &ControlPlane{t: t, address: address, directory: t.TempDir()}
	token := rand.Text()
	c.KubeconfigPath = c.writeKubeconfig("administrator", token)
	key, err := keyutil.MakeEllipticPrivateKeyPEM()
	require.NoError(t, err)
	keyPath := c.writeFile("service-account.key", string(key))

	etcdURL := "http://" + etcdAddress + ":2379"
	harness.StartDaemon(t, "etcd", "--data-dir", filepath.Join(c.directory, "etcd"),
		"--listen-client-urls", etcdURL, "--advertise-client-urls", etcdURL, "--listen-peer-urls=http://"+etcdAddress+":2380")
	harness.StartDaemon(t, "kube-apiserver",
		"--etcd-servers", etcdURL, "--bind-address", address, "--cert-dir", c.directory,
		"--advertise-address", address, "--secure-port=443", "--service-cluster-ip-range=10.96.0.0/24",
		"--token-auth-file", c.writeFile("tokens", token+",administrator,administrator,system:masters"),
		"--authorization-mode=RBAC", "--allow-privileged", "--kubelet-preferred-address-types=InternalIP",
		"--service-account-issuer=test", "--service-account-key-file", keyPath, "--service-account-signing-key-file", keyPath)
	harness.WaitUntil(t, "the API server is ready", func() bool {
		_, readyErr := c.TryKubectl("get", "--raw=/readyz")
		_, namespaceErr := c.TryKubectl("get", "namespace", "default", "kube-node-lease")
		return readyErr == nil && namespaceErr == nil
	})
	return c
}

// StartControllers runs kube-controller-manager and kube-scheduler.
func (c *ControlPlane) StartControllers() {
	harness.StartDaemon(c.t, "kube-scheduler", c.getComponentFlags()...)
	c.StartControllerManager()
}

// StartControllerManager runs kube-controller-manager.
func (c *ControlPlane) StartControllerManager(flags ...string) {
	harness.StartDaemon(c.t, "kube-controller-manager", slices.Concat(c.getComponentFlags(), flags,
		[]string{"--root-ca-file", c.getCertificatePath(), "--flex-volume-plugin-dir", filepath.Join(c.directory, "plugins")})...)
}

func (c *ControlPlane) getComponentFlags() []string {
	return []string{"--kubeconfig", c.KubeconfigPath, "--leader-elect=false", "--secure-port=0"}
}

// TryKubectl runs kubectl as the administrator and returns its output.
func (c *ControlPlane) TryKubectl(arguments ...string) (string, error) {
	command := exec.CommandContext(c.t.Context(), "kubectl", append([]string{"--kubeconfig", c.KubeconfigPath}, arguments...)...)
	return c.runClient(command)
}

// RunKubectl is TryKubectl for a command that must succeed.
func (c *ControlPlane) RunKubectl(arguments ...string) string {
	c.t.Helper()
	output, err := c.TryKubectl(arguments...)
	require.NoError(c.t, err)
	return output
}

// ApplyManifest applies the YAML that fmt.Sprintf returns.
func (c *ControlPlane) ApplyManifest(format string, arguments ...any) {
	c.t.Helper()
	c.RunKubectl("apply", "--filename", c.writeFile("manifest.yaml", fmt.Sprintf(format, arguments...)))
}

// CreateObject is ApplyManifest for an object that cannot be read, such as a Binding.
func (c *ControlPlane) CreateObject(format string, arguments ...any) {
	c.t.Helper()
	c.RunKubectl("create", "--filename", c.writeFile("manifest.yaml", fmt.Sprintf(format, arguments...)))
}

// DownloadSnapshotModule returns the directory of the snapshot API in the module cache. Only
// its first call needs the network, so that call must precede testbed.RunTests.
func DownloadSnapshotModule() (directory string, err error) {
	output, err := exec.Command("go", "mod", "download", "-json", snapshotModule).Output()
	if err != nil {
		return "", fmt.Errorf("download %s: %w: %s", snapshotModule, err, output)
	}
	var module struct{ Dir string }
	err = json.Unmarshal(output, &module)
	return module.Dir, err
}

// InstallSnapshotCRDs applies the definitions in the Go module of the snapshot API.
func (c *ControlPlane) InstallSnapshotCRDs() {
	c.t.Helper()
	directory, err := DownloadSnapshotModule()
	require.NoError(c.t, err)
	c.RunKubectl("apply", "--kustomize", filepath.Join(directory, "config", "crd"))
	harness.WaitUntil(c.t, "the snapshot API is served", func() bool {
		output, _ := c.TryKubectl("api-resources", "--api-group=snapshot.storage.k8s.io", "--output=name")
		return len(strings.Fields(output)) == 3
	})
}

// TryHelm runs a subcommand of helm on the chart, from a package directly below test/.
func (c *ControlPlane) TryHelm(subcommand string, flags ...string) (string, error) {
	arguments := []string{subcommand, "varve", "../../deploy/helm/varve", "--kubeconfig", c.KubeconfigPath, "--namespace", Namespace}
	return c.runClient(exec.CommandContext(c.t.Context(), "helm", append(arguments, flags...)...))
}

// InstallChart runs helm install.
func (c *ControlPlane) InstallChart(flags ...string) {
	c.t.Helper()
	_, err := c.TryHelm("install", append(flags, "--create-namespace")...)
	require.NoError(c.t, err)
}

// CreateKubeconfig returns the path of a kubeconfig for a service account of the chart.
func (c *ControlPlane) CreateKubeconfig(serviceAccount string) string {
	return c.writeKubeconfig(serviceAccount, c.RunKubectl("create", "token", serviceAccount, "--namespace", Namespace))
}

func (c *ControlPlane) runClient(command *exec.Cmd) (string, error) {
	var stderr strings.Builder
	command.Stderr, command.Env = &stderr, []string{"HOME=" + c.directory} // No proxy or HELM_ setting applies.
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", command, err, &stderr)
	}
	return strings.TrimSpace(string(output)), err
}

func (c *ControlPlane) getCertificatePath() string {
	return filepath.Join(c.directory, "apiserver.crt")
}

func (c *ControlPlane) writeKubeconfig(name, token string) string {
	return c.writeFile(name+".kubeconfig", fmt.Sprintf(kubeconfigFormat, c.address, c.getCertificatePath(), token))
}

func (c *ControlPlane) writeFile(name, content string) string {
	path := filepath.Join(c.directory, name)
	require.NoError(c.t, os.WriteFile(path, []byte(content), 0o600))
	return path
}
