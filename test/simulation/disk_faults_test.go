package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/sys/fileio"
	"github.com/varve-storage/varve/test/simulation/simdisk"
)

const (
	maxLogSyncDelay = time.Millisecond
	// maxTimeBesideHang is half the time after which a node reports its hung disk as failed.
	maxTimeBesideHang = fileio.StallTimeout / 2

	logDirectory  = dataDirectory + "/log"
	poolDirectory = dataDirectory + "/pool"
)

// diskFaults make single files fail, hang or lose content.
var diskFaults = []fault{
	{name: "flip-bits", damagesData: true, inject: damageFiles(simdisk.FlipBits)},
	{name: "zeroed-pages", damagesData: true, inject: damageFiles(simdisk.ZeroPages, simdisk.ZeroEnd)},
	{name: "truncated-files", damagesData: true, inject: damageFiles(simdisk.Truncate)},
	{name: "deleted-files", damagesData: true, inject: damageFiles(simdisk.Delete)},
	{name: "bad-sectors", damagesData: true, inject: damageFiles(simdisk.BadSectors)},
	{name: "read-errors", inject: (*injector).failReads},
	{name: "hung-disk", inject: func(i *injector, targets []*machine) func() { return injectIntoEach(targets, i.hangDisk) }},
}

// newInterceptor applies the disk faults of m until the process has crashed.
func (p *process) newInterceptor(m *machine) simdisk.Interceptor {
	return func(operation simdisk.Operation, name string) error {
		if operation == simdisk.OperationSync && isLogFile(name) {
			time.Sleep(rand.N(maxLogSyncDelay + time.Duration(m.maxSyncDelay.Load())))
		}
		if intercept := m.diskFault.Load(); intercept != nil && !p.isDetached.Load() {
			return (*intercept)(operation, name)
		}
		return nil
	}
}

func isLogFile(name string) bool { return path.Dir(name) == logDirectory && path.Ext(name) == ".log" }

// damageFiles returns an injection that damages files under running nodes or, so that recovery reads them, before a start.
func damageFiles(kinds ...simdisk.Damage) func(*injector, []*machine) func() {
	return func(i *injector, targets []*machine) (heal func()) {
		i.hasLatentDamage = true
		heal = restartAfter((*machine).killNode)(i, selectElement(i.random, targets, nil))
		directories := []string{poolDirectory, poolDirectory + "/index", logDirectory}
		for _, name := range selectElements(i.random, targets[0].disk.ListFiles(dataDirectory), 8) {
			if directory := path.Dir(name); directory != dataDirectory && !slices.Contains(directories, directory) {
				directories = append(directories, directory)
			}
		}
		for _, directory := range selectElements(i.random, directories, 1+i.random.IntN(4)) {
			for _, m := range targets {
				m.damageDirectory(i.random, directory, selectElement(i.random, kinds...))
			}
		}
		return heal
	}
}

// damageDirectory damages one, some or all files of directory itself.
func (m *machine) damageDirectory(random *rand.Rand, directory string, kind simdisk.Damage) {
	files := slices.DeleteFunc(m.disk.ListFiles(directory), func(name string) bool { return path.Dir(name) != directory })
	files = selectElements(random, files, selectElement(random, 1, 2, len(files)/2, len(files)))
	m.cluster.logEvent("  %s: %s %v", m, kind, files)
	for _, name := range files {
		m.disk.DamageFile(name, kind, 1+random.IntN(32), random)
	}
}

// failReads makes the opens or reads of some files fail, and restarts some targets meanwhile. The files stay
// intact, so any number of nodes may have the fault, and none may lose data. A node may exit.
func (i *injector) failReads(targets []*machine) (heal func()) {
	return injectIntoEach(targets, func(m *machine) func() {
		healDisk := m.startReadErrors(i.random, selectElement(i.random, logDirectory, logDirectory, poolDirectory, dataDirectory))
		m.allowExit()
		for range i.random.IntN(3) {
			applySteps([]*machine{m}, (*machine).crashAtDiskOperation, (*machine).killNode, (*machine).startNode)
		}
		return func() {
			healDisk()
			m.restartIfExited()
		}
	})
}

// startReadErrors fails all or a share of the opens or reads below directory.
func (m *machine) startReadErrors(random *rand.Rand, directory string) (heal func()) {
	failed := selectElement(random, simdisk.OperationOpen, simdisk.OperationRead, simdisk.OperationRead)
	errno, probability := selectElement(random, syscall.EIO, syscall.EIO, syscall.ENOMEM), selectElement(random, 0.02, 0.3, 1)
	prefix := selectElement(random, append(selectElements(random, m.disk.ListFiles(directory), 1), directory+"/")...)
	m.cluster.logEvent("  %s: operation %d on %s* fails with probability %g: %v", m, failed, prefix, probability, errno)
	return m.setDiskFault(func(operation simdisk.Operation, name string) error {
		if operation == failed && strings.HasPrefix(name, prefix) && rand.Float64() < probability {
			return errno
		}
		return nil
	})
}

func (m *machine) setDiskFault(intercept simdisk.Interceptor) (heal func()) {
	m.diskFault.Store(&intercept)
	return func() { m.diskFault.Store(nil) }
}

// hangDisk blocks the I/O of the log, of the packs or of both, while the node keeps answering.
func (i *injector) hangDisk(m *machine) (heal func()) {
	released := make(chan struct{})
	extensions := selectElements(i.random, []string{".log", ".pack"}, 1+i.random.IntN(2))
	i.logEvent("  %s: hanging %v", m, extensions)
	healDisk := m.setDiskFault(func(operation simdisk.Operation, name string) error {
		if operation != simdisk.OperationOpen && slices.Contains(extensions, path.Ext(name)) {
			<-released
		}
		return nil
	})
	return func() {
		healDisk()
		close(released)
	}
}

// serveWithHungDisks requires that a healthy cluster serves a new volume promptly while two disks hang, although their nodes stay up.
func (i *injector) serveWithHungDisks() {
	targets := selectElements(i.random, i.machines, maxDamagedCount)
	i.recordFault("hang-when-healthy", targets)
	defer injectIntoEach(targets, i.hangDisk)()
	name, startTime := fmt.Sprintf("beside-hang-%s-%d", i.name, i.injectedCount), time.Now()
	resetCount := i.operatorResetCount.Load()
	expected := i.writeLogTail(name)
	i.retryUntilSuccess("publish volume "+name, func(ctx context.Context) error {
		_, err := varvev1.NewSnapshotServiceClient(i.client).CreateSnapshot(ctx, &varvev1.CreateSnapshotRequest{Volume: name, Name: "published"})
		return err
	})
	i.checkLogTail(name, expected, false)
	i.retryUntilSuccess("detach volume "+name, func(ctx context.Context) error {
		_, err := i.client.DetachVolume(ctx, &varvev1.DetachVolumeRequest{Name: name})
		return err
	})
	if elapsed := time.Since(startTime); elapsed > maxTimeBesideHang && resetCount == i.operatorResetCount.Load() {
		i.failRun("a promise was violated: the hung disks of %v have delayed volume %s by %s, expected at most %s", targets, name, elapsed, maxTimeBesideHang)
	}
}
