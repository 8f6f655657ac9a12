package verify

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/nbd"
)

const (
	maxBurstLength = 8
	// fencedSessionTimeout is how long the clients of a fenced writer wait for its responses.
	fencedSessionTimeout = time.Minute
)

// session is the NBD load on one attachment: one connection and goroutine per region.
type session struct {
	run         *run
	id          uint64
	volume      string
	node        string
	connections []*nbd.Client
	// idleConnection carries one read after the fence. A read without other requests in flight takes a path of its own in the writer.
	idleConnection *nbd.Client
	// fenced is closed when the writer has been fenced, and ended when all connections have stopped.
	fenced, ended chan struct{}
	markFenced    func()
	hasIOError    atomic.Bool
}

// openSession connects to an export and scans it.
func (r *run) openSession(ctx context.Context, volume, node, uri string) (_ *session, err error) {
	s := &session{run: r, id: rand.Uint64N(tokenLimit), volume: volume, node: node, fenced: make(chan struct{}), ended: make(chan struct{})}
	s.markFenced = sync.OnceFunc(func() { close(s.fenced) })
	if s.idleConnection, err = r.config.DialExport(ctx, uri); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			s.closeConnections()
		}
	}()
	for len(s.connections) == 0 || len(s.connections) < min(s.getSectorCount(), maxSectorCount)/sectorsPerRegion {
		connection, err := r.config.DialExport(ctx, uri)
		if err != nil {
			return nil, err
		}
		s.connections = append(s.connections, connection)
	}
	recordResponse := r.recorder.recordRequest(Request{Kind: KindScan, Volume: volume, Session: s.id, SectorCount: s.getSectorCount()})
	content, err := readExport(ctx, s.connections[0])
	recordResponse(newResponse(content, err))
	return s, err
}

func readExport(ctx context.Context, connection *nbd.Client) ([]Run, error) {
	if connection.GetSize() > maxSectorCount*sectorSize {
		return nil, fmt.Errorf("the export has %d bytes, more than any size that was requested", connection.GetSize())
	}
	data := make([]byte, connection.GetSize())
	if err := connection.Read(ctx, 0, data); err != nil {
		return nil, err
	}
	return decodeContent(data, 0), nil
}

func newResponse(content []Run, err error) Response {
	switch {
	case err == nil:
		return Response{Content: content}
	case errors.Is(err, nbd.ErrDisconnected):
		return Response{Code: CodeDisconnected, Message: err.Error()}
	case errors.As(err, new(nbd.ErrorCode)):
		return Response{Code: CodeIOError, Message: err.Error()}
	default:
		return Response{Code: status.Code(err).String(), Message: status.Convert(err).Message()}
	}
}

func (s *session) getSectorCount() int { return int(s.connections[0].GetSize() / sectorSize) }

func (s *session) closeConnections() {
	for _, connection := range append([]*nbd.Client{s.idleConnection}, s.connections...) {
		_ = connection.Close() // It always returns nil.
	}
}

// startLoad sends requests until they fail, also after the writer is fenced.
func (s *session) startLoad(ctx context.Context, seed uint64) {
	var clients sync.WaitGroup
	for region := range s.connections {
		client := &regionClient{session: s, region: region, random: rand.New(rand.NewPCG(seed, uint64(region)))}
		clients.Go(client.sendUntilFailure)
	}
	ctx, cancel := context.WithCancel(ctx)
	s.run.background.Go(func() {
		clients.Wait()
		close(s.ended)
		cancel()
	})
	s.run.background.Go(func() {
		defer s.closeConnections()
		select {
		case <-ctx.Done():
		case <-s.fenced:
			defer time.AfterFunc(fencedSessionTimeout, cancel).Stop()
			<-ctx.Done()
		}
	})
}

// regionClient writes one region through one connection, and reads all regions.
type regionClient struct {
	*session
	region    int
	random    *rand.Rand
	hasFailed atomic.Bool
}

func (c *regionClient) sendUntilFailure() {
	meanBurstLength := float64(1+maxBurstLength) / 2
	meanPause := meanBurstLength * float64(len(c.connections)) / c.run.config.RequestRate * float64(time.Second)
	connection, fenced := c.connections[c.region], c.fenced
	var probes []<-chan struct{}
	for !c.hasFailed.Load() {
		pause := time.After(time.Duration(c.random.ExpFloat64() * meanPause))
		for burst := c.sendRequests(connection, c.generateBurst()); burst != nil || pause != nil; {
			select {
			case <-burst:
				burst = nil
			case <-pause:
				pause = nil
			case <-fenced:
				// A paused or isolated writer has not answered the burst. It must also get requests that follow the fence.
				fenced, probes = nil, append(probes, c.sendRequests(connection, []Request{c.generateRead(), c.generateRead(), c.generateWrite()}))
				if c.region == 0 {
					probes = append(probes, c.sendRequests(c.idleConnection, []Request{c.generateRead()}))
				}
			}
		}
	}
	for _, probe := range probes {
		<-probe
	}
}

// sendRequests pipelines requests. The result is closed when all have ended.
func (c *regionClient) sendRequests(connection *nbd.Client, requests []Request) <-chan struct{} {
	done := make(chan struct{})
	var endedCount atomic.Int64
	for index := range requests {
		requests[index].Volume, requests[index].Session = c.volume, c.id
	}
	batchLength := 1
	if c.run.recorder.syncOutput != nil {
		batchLength = len(requests) // A sync between two requests would empty the pipeline.
	}
	for batch := range slices.Chunk(requests, batchLength) {
		for index, recordResponse := range c.run.recorder.recordRequests(batch) {
			sendRequest(connection, batch[index], func(response Response) {
				if recordResponse(response); response.Code != "" {
					c.hasFailed.Store(true)
					c.hasIOError.CompareAndSwap(false, response.Code == CodeIOError)
				}
				if endedCount.Add(1) == int64(len(requests)) {
					close(done)
				}
			})
		}
	}
	return done
}

func sendRequest(connection *nbd.Client, request Request, handleResponse func(Response)) {
	var payload, readBuffer []byte
	switch request.Kind {
	case KindWrite:
		payload = encodeContent(request.Token, request.Sector, request.SectorCount)
	case KindRead:
		readBuffer = make([]byte, request.SectorCount*sectorSize)
	}
	done := func(err error) { handleResponse(newResponse(decodeContent(readBuffer, request.Sector), err)) }
	offset, length := block.Offset(request.Sector*sectorSize), uint64(request.SectorCount*sectorSize)
	switch request.Kind {
	case KindWrite:
		connection.StartWrite(offset, payload, done)
	case KindTrim:
		connection.StartTrim(offset, length, done)
	case KindZero:
		connection.StartZero(offset, length, done)
	default:
		connection.StartRead(offset, readBuffer, done)
	}
}
