package simulation

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/test/simulation/simdisk"
)

// runLogDamage damages the logs of all nodes, which is more than a cluster tolerates. With at most two, the third
// copy would hide a node that misjudges its own log. An attach must return every acknowledged write or report the
// loss, and it must not report one if the files were only unreadable for a time.
func (s *simulation) runLogDamage() {
	i := s.clusters[0].newInjector()
	for index := 0; i.injectedCount < s.faultCount; index++ {
		name := fmt.Sprintf("tail-%d", index)
		expected := i.writeLogTail(name)
		applySteps(i.machines, selectElement(i.random, (*machine).cutPower, (*machine).killNode))
		var damages []simdisk.Damage
		if i.injectedCount >= s.faultCount/3 { // A bad sector would outlast its round, so the rounds without damage come first.
			damages = selectElements(i.random, simdisk.Damages, 1+i.random.IntN(2))
		}
		for range 1 + i.random.IntN(3) {
			i.recordFault("faulty-start", i.machines)
			i.runFaultyStarts(damages)
		}
		applySteps(i.machines, (*machine).startNode)
		i.checkLogTail(name, expected, len(damages) > 0)
	}
}

// writeLogTail returns the content of a new volume, whose last writes are only in the log.
func (c *cluster) writeLogTail(name string) []byte {
	content := make([]byte, (1+c.random.IntN(40))*block.Size)
	_, _ = cryptorand.Read(content) // It never fails.
	c.retryUntilSuccess("write volume "+name, func(ctx context.Context) error {
		if _, err := c.client.CreateVolume(ctx, &varvev1.CreateVolumeRequest{Name: name, SizeBytes: uint64(len(content))}); err != nil {
			return err
		}
		return c.useVolume(ctx, name, func(export *nbd.Client) (err error) {
			for offset := 0; offset < len(content) && err == nil; offset += block.Size {
				err = export.Write(ctx, block.Offset(offset), content[offset:][:block.Size])
			}
			return err
		})
	})
	return content
}

// useVolume takes a volume over, and leaves it attached.
func (c *cluster) useVolume(ctx context.Context, name string, use func(*nbd.Client) error) error {
	attachment, err := c.client.AttachVolume(ctx, &varvev1.AttachVolumeRequest{Name: name, Force: true})
	if err != nil {
		return err
	}
	export, err := c.dialExport(ctx, attachment.NbdUri)
	if err != nil {
		return err
	}
	defer func() { _ = export.Close() }() // The node may have closed the connection.
	return use(export)
}

// runFaultyStarts leaves all nodes stopped. They mostly meet the same faults, so that all copies of a record do.
func (i *injector) runFaultyStarts(damages []simdisk.Damage) {
	sharedSeed := i.random.Uint64()
	var heals []func()
	for _, m := range i.machines {
		random := newRandom(selectElement(i.random, sharedSeed, sharedSeed, sharedSeed, i.random.Uint64()))
		if len(damages) > 0 && random.IntN(3) > 0 {
			m.damageDirectory(random, logDirectory, selectElement(random, damages...))
		}
		if random.IntN(2) == 0 {
			heals = append(heals, m.startReadErrors(random, logDirectory))
		}
		m.disk.SetFull(random.IntN(4) == 0)
		m.allowExit()
		m.startNode()
		running := m.process
		m.disk.CallBeforeOperation(1+random.IntN(1<<random.IntN(8)), func() { running.detachFromMachine(0) })
	}
	// After the short time the nodes have opened their logs, but started no recovery. The long one outlasts their retries of reads.
	time.Sleep(selectElement(i.random, 100*time.Millisecond, 100*time.Millisecond, 100*time.Millisecond, 33*time.Second))
	applySteps(i.machines, selectElement(i.random, (*machine).cutPower, (*machine).killNode), (*machine).forbidExit, func(m *machine) { m.disk.SetFull(false) })
	for _, heal := range heals {
		heal()
	}
}

func (c *cluster) checkLogTail(name string, expected []byte, mayBeLost bool) {
	actual := make([]byte, len(expected))
	err := c.retryUntilTimeout(func(ctx context.Context) error {
		err := c.useVolume(ctx, name, func(export *nbd.Client) error { return export.Read(ctx, 0, actual) })
		if status.Code(err) == codes.DataLoss {
			return retry.Permanent(err)
		}
		return err
	})
	switch isLost := status.Code(err) == codes.DataLoss; {
	case isLost && !mayBeLost:
		c.failRun("cluster %s has lost the log of volume %s, although no file was damaged: %v", c.name, name, err)
	case isLost:
		c.addCount("reported losses of a log", 1)
	case err == nil && !bytes.Equal(expected, actual):
		c.failRun("a promise was violated: volume %s lacks acknowledged writes, and reports no loss", name)
	default:
		c.requireNoError(err, "read volume "+name)
		c.addCount("recovered logs", 1)
	}
}
