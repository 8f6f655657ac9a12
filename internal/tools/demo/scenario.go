package demo

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/service/config"
	"github.com/varve-storage/varve/internal/tools/devcluster"
	"github.com/varve-storage/varve/internal/tools/devcluster/wan"
)

const (
	volumeName  = "orders"
	volumeSize  = 1 << 40
	contentSize = 64 << 20
	requestSize = 1 << 20
	queueDepth  = 8
)

// scenario is the state that the steps share.
type scenario struct {
	executable  string
	directory   string
	environment *devcluster.Environment
	cluster     *client.Client
	export      *nbd.Client
	// runtimeDirectory holds the NBD sockets. It ignores TMPDIR, because a socket path has at most 107 bytes.
	runtimeDirectory string

	original, encrypted []byte
	beforeOverwrite     time.Time
}

func (s *scenario) listActions() []action {
	return []action{
		{"Start clusters a and b, five node processes each, 30 ms apart", s.startCluster},
		{"Create a 1 TiB volume and attach it to node a-0", s.createVolume},
		{"Write 64 MiB of records through NBD", s.writeRecords},
		{"Overwrite them with encrypted data, as ransomware would", s.encryptRecords},
		{"SIGKILL nodes a-0 (the writer) and a-1", func(ctx context.Context) error {
			return errors.Join(s.environment.KillNode(ctx, "a-0"), s.environment.KillNode(ctx, "a-1"))
		}},
		{"Take the volume over on node a-2", func(ctx context.Context) error { return s.attachVolume(ctx, "a-2") }},
		{"Verify that every acknowledged write survived", func(ctx context.Context) error { return s.verifyContent(ctx, s.encrypted) }},
		{"Restore the instant before the overwrite and attach it to node a-3", s.restoreVolume},
		{"Verify every byte against the original records", func(ctx context.Context) error { return s.verifyContent(ctx, s.original) }},
		{"Move the volume to cluster b and attach it to node b-0", s.moveVolume},
		{"Verify every byte there, while the blocks follow by hash", func(ctx context.Context) error { return s.verifyContent(ctx, s.original) }},
	}
}

func (s *scenario) startCluster(ctx context.Context) (err error) {
	if s.directory, err = os.MkdirTemp("", "varve-demo-"); err != nil {
		return err
	}
	if s.runtimeDirectory, err = os.MkdirTemp("/tmp", "varve-demo-sockets-"); err != nil {
		return err
	}
	options := devcluster.Options{
		ClusterNames: []string{"a", "b"}, WAN: wan.Shape{BitsPerSecond: 1e9, RoundTrip: 30 * time.Millisecond},
		NodeArguments: []string{"--runtime-dir", s.runtimeDirectory},
	}
	if s.environment, err = devcluster.Prepare(s.directory, options); err != nil {
		return err
	}
	if err := s.environment.StartAll(ctx, devcluster.Launcher{Executable: s.executable}); err != nil {
		return err
	}
	return s.connectToCluster(0)
}

func (s *scenario) connectToCluster(index int) error {
	configuration, err := config.LoadClient(s.environment.GetConfigPath())
	if err != nil {
		return err
	}
	s.cluster, err = client.New(configuration.Clusters[index])
	return err
}

func (s *scenario) moveVolume(ctx context.Context) error {
	source := s.cluster
	if _, err := source.MoveVolumes(ctx, &varvev1.PrepareMoveRequest{Names: []string{volumeName}, Peer: "b"}, nil); err != nil {
		return err
	}
	if err := errors.Join(s.connectToCluster(1), source.Close()); err != nil {
		return err
	}
	return s.attachVolume(ctx, "b-0")
}

func (s *scenario) removeCluster(ctx context.Context) error {
	failures := []error{s.closeExport()}
	if s.cluster != nil {
		failures = append(failures, s.cluster.Close())
	}
	if s.environment != nil {
		failures = append(failures, s.environment.KillAll(ctx))
	}
	failures = append(failures, os.RemoveAll(s.directory), os.RemoveAll(s.runtimeDirectory))
	return errors.Join(failures...)
}

func (s *scenario) closeExport() error {
	if s.export == nil {
		return nil
	}
	return s.export.Close()
}

func (s *scenario) createVolume(ctx context.Context) error {
	if _, err := s.cluster.CreateVolume(ctx, &varvev1.CreateVolumeRequest{Name: volumeName, SizeBytes: volumeSize}); err != nil {
		return err
	}
	return s.attachVolume(ctx, "a-0")
}

func (s *scenario) attachVolume(ctx context.Context, node string) error {
	attachment, err := s.cluster.AttachVolume(ctx, &varvev1.AttachVolumeRequest{Name: volumeName, Node: node, Force: true})
	if err := errors.Join(err, s.closeExport()); err != nil {
		return err
	}
	s.export, err = nbd.Dial(ctx, attachment.NbdUri)
	return err
}

func (s *scenario) writeRecords(ctx context.Context) error {
	records := make([]byte, 0, contentSize+block.Size)
	for order := 0; len(records) < contentSize; order++ {
		records = fmt.Appendf(records, `{"order": %d, "customer": %d, "total_cents": %d, "currency": "EUR", "state": "paid"}`+"\n",
			order, rand.IntN(1e5), rand.IntN(1e5))
	}
	s.original = records[:contentSize]
	return transferContent(ctx, s.original, s.export.Write)
}

func (s *scenario) encryptRecords(ctx context.Context) error {
	s.beforeOverwrite = time.Now() // The voters run on this machine, so its wall clock is cluster time.
	s.encrypted = make([]byte, contentSize)
	if err := transferContent(ctx, s.encrypted, s.export.Read); err != nil {
		return err
	}
	blockCipher, err := aes.NewCipher([]byte(cryptorand.Text()[:16])) // The key is not kept.
	if err != nil {
		return err
	}
	cipher.NewCTR(blockCipher, make([]byte, aes.BlockSize)).XORKeyStream(s.encrypted, s.encrypted)
	return transferContent(ctx, s.encrypted, s.export.Write)
}

func (s *scenario) restoreVolume(ctx context.Context) error {
	instant := &varvev1.Instant{Kind: &varvev1.Instant_Time{Time: timestamppb.New(s.beforeOverwrite)}}
	if _, err := s.cluster.RestoreVolume(ctx, &varvev1.RestoreVolumeRequest{Name: volumeName, To: instant, Force: true}); err != nil {
		return err
	}
	return s.attachVolume(ctx, "a-3")
}

func (s *scenario) verifyContent(ctx context.Context, expected []byte) error {
	actual := make([]byte, len(expected))
	if err := transferContent(ctx, actual, s.export.Read); err != nil {
		return err
	}
	for offset := range expected {
		if actual[offset] != expected[offset] {
			return fmt.Errorf("the byte at offset %d is %#x, expected %#x", offset, actual[offset], expected[offset])
		}
	}
	return nil
}

// transferContent reads or writes all of buffer at the start of the volume.
func transferContent(ctx context.Context, buffer []byte, transfer func(context.Context, block.Offset, []byte) error) error {
	var group errgroup.Group
	group.SetLimit(queueDepth)
	for offset := 0; offset < len(buffer); offset += requestSize {
		group.Go(func() error { return transfer(ctx, block.Offset(offset), buffer[offset:][:requestSize]) })
	}
	return group.Wait()
}
