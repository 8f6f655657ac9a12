// Command probe times bulk writes, a restore and uncached reads. Run it with -write on one machine,
// and then without on another, whose node has none of the volume's blocks in its cache.
package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/internal/tools/bench"
)

const (
	volumeSize  = 512 << 20
	writeDepth  = 16
	requestSize = 1 << 20
	// Random reads use the volume up to sequentialOffset, and sequential reads the rest.
	sequentialOffset = 32 << 20
	randomReadCount  = 1000
	timeout          = 5 * time.Minute
)

type result struct {
	// RestoreSeconds lasts from the restore command to the reply to the first read.
	RestoreSeconds         float64           `json:"restore_seconds"`
	RandomRead             bench.Percentiles `json:"random_read"`
	SequentialMiBPerSecond float64           `json:"sequential_mib_per_second"`
}

type writeResult struct {
	// PublishedMiBPerSecond includes the destage of the last write.
	AcknowledgedMiBPerSecond float64 `json:"acknowledged_mib_per_second"`
	PublishedMiBPerSecond    float64 `json:"published_mib_per_second"`
}

func computeMiBPerSecond(byteCount int, start time.Time) float64 {
	return float64(byteCount>>20) / time.Since(start).Seconds()
}

type probe struct {
	volume, node string
	content      []byte
}

func main() {
	var p probe
	flag.StringVar(&p.volume, "volume", "", "`name` of the volume, which also determines its content")
	flag.StringVar(&p.node, "node", "", "`name` of the node on this machine")
	isWriter := flag.Bool("write", false, "create and fill the volume")
	flag.Parse()
	p.content = make([]byte, volumeSize)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(p.volume))).Read(p.content) // It cannot fail.

	run := p.measureReads
	if *isWriter {
		run = p.writeVolume
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	err := run(ctx)
	cancel()
	if err != nil {
		log.Fatal(err)
	}
}

func runVarve(ctx context.Context, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, "varve", append(arguments, "--json")...)
	command.Stderr = os.Stderr
	return command.Output()
}

func (p probe) attachVolume(ctx context.Context) (*nbd.Client, error) {
	output, err := runVarve(ctx, "volume", "attach", p.volume, "--node", p.node)
	if err != nil {
		return nil, err
	}
	var attachment struct {
		URI string `json:"nbd_uri"`
	}
	if err := json.Unmarshal(output, &attachment); err != nil {
		return nil, err
	}
	return nbd.Dial(ctx, attachment.URI)
}

func (p probe) writeVolume(ctx context.Context) error {
	if _, err := runVarve(ctx, "volume", "create", p.volume, "--size", fmt.Sprint(volumeSize)); err != nil {
		return err
	}
	export, err := p.attachVolume(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = export.Close() }()
	var writes errgroup.Group
	writes.SetLimit(writeDepth)
	start := time.Now()
	for offset := block.Offset(0); offset < volumeSize; offset += requestSize {
		writes.Go(func() error { return export.Write(ctx, offset, p.content[offset:][:requestSize]) })
	}
	if err := writes.Wait(); err != nil {
		return err
	}
	measured := writeResult{AcknowledgedMiBPerSecond: computeMiBPerSecond(volumeSize, start)}
	if _, err := runVarve(ctx, "snapshot", "create", p.volume, "filled"); err != nil {
		return err
	}
	measured.PublishedMiBPerSecond = computeMiBPerSecond(volumeSize, start)
	if err := export.Zero(ctx, 0, volumeSize); err != nil {
		return err
	}
	if _, err := runVarve(ctx, "volume", "detach", p.volume); err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(measured)
}

func (p probe) readAndVerify(ctx context.Context, export *nbd.Client, offset, length int) error {
	buffer := make([]byte, length)
	if err := export.Read(ctx, block.Offset(offset), buffer); err != nil {
		return err
	}
	if !bytes.Equal(buffer, p.content[offset:][:length]) {
		return fmt.Errorf("%d bytes at offset %d have the wrong content", length, offset)
	}
	return nil
}

func (p probe) measureReads(ctx context.Context) error {
	start := time.Now()
	if _, err := runVarve(ctx, "volume", "restore", p.volume, "--to", "filled"); err != nil {
		return err
	}
	export, err := p.attachVolume(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = export.Close() }()
	if err := p.readAndVerify(ctx, export, 0, block.Size); err != nil {
		return err
	}
	measured := result{RestoreSeconds: time.Since(start).Seconds()}

	var latencies bench.Histogram
	for _, index := range rand.Perm(sequentialOffset / block.Size)[:randomReadCount] {
		start = time.Now()
		if err := p.readAndVerify(ctx, export, index*block.Size, block.Size); err != nil {
			return err
		}
		latencies.RecordLatency(time.Since(start))
	}
	measured.RandomRead = latencies.ComputePercentiles()

	start = time.Now()
	for offset := sequentialOffset; offset < volumeSize; offset += requestSize {
		if err := p.readAndVerify(ctx, export, offset, requestSize); err != nil {
			return err
		}
	}
	measured.SequentialMiBPerSecond = computeMiBPerSecond(volumeSize-sequentialOffset, start)
	return json.NewEncoder(os.Stdout).Encode(measured)
}
