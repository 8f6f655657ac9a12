package pool

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/bufferpool"
)

const (
	maxForegroundReaders = 64
	maxBackgroundReaders = 2
	maxQueuedReadTasks   = 8192
	// hashesPerReadTask is the number of blocks that the store coalesces and reads at once.
	hashesPerReadTask = 48
	// maxInlineReads bounds the reads without a reader, because one goroutine sends all their replies.
	maxInlineReads = 8
)

var errReadRefused = errors.New("read queue is full or closed")

// readResponder receives the outcome of a read, as a transport.Responder does.
type readResponder interface {
	Reply(parts ...[]byte)
	Fail(error)
}

// readerPool runs store reads on long-lived goroutines, because a new goroutine
// would grow its stack in every index lookup.
type readerPool struct {
	store      Store
	maxReaders int32
	tasks      chan *readTask
	readers    sync.WaitGroup
	// taskCount is the number of queued and running tasks.
	taskCount, readerCount atomic.Int32
	inlineCount            atomic.Int32

	closeMutex sync.RWMutex
	isClosed   bool
}

// readJob is one get request. Its last task to finish sends the reply.
type readJob struct {
	responder      readResponder
	tasks          []readTask
	remainingCount atomic.Int32
}

type readTask struct {
	job    *readJob
	hashes hashList
	reply  *bufferpool.Buffer
	err    error
}

func newReaderPool(store Store, maxReaders int32) *readerPool {
	return &readerPool{store: store, maxReaders: maxReaders, tasks: make(chan *readTask, maxQueuedReadTasks)}
}

func (p *readerPool) isIdle() bool { return p.inlineCount.Load() == 0 && p.taskCount.Load() == 0 }

// startInlineRead is startRead, but first tries to read a single block without the two hand-offs to and from a reader.
func (p *readerPool) startInlineRead(hashes hashList, responder readResponder) {
	if len(hashes) != block.HashSize || p.inlineCount.Load() >= maxInlineReads {
		p.startRead(hashes, responder)
		return
	}
	hash := block.Hash(hashes)
	p.inlineCount.Add(1)
	p.store.TryGet(hash, func(encoded block.Encoded) {
		defer p.inlineCount.Add(-1)
		if encoded == nil {
			p.startRead(hash[:], responder)
			return
		}
		length := encodeLength(encoded)
		responder.Reply(length[:], encoded)
	})
}

func encodeLength(encoded block.Encoded) (length [lengthSize]byte) {
	binary.LittleEndian.PutUint32(length[:], uint32(len(encoded)))
	return length
}

// startRead does not block or retain hashes. It replies with one part per hashesPerReadTask hashes.
func (p *readerPool) startRead(hashes hashList, responder readResponder) {
	if err := hashes.validateLength(); err != nil {
		responder.Fail(err)
		return
	}
	job := &readJob{responder: responder}
	for chunk := range slices.Chunk(slices.Clone(hashes), hashesPerReadTask*block.HashSize) {
		job.tasks = append(job.tasks, readTask{job: job, hashes: chunk})
	}
	job.remainingCount.Store(int32(len(job.tasks)))
	for index := range job.tasks {
		if task := &job.tasks[index]; !p.enqueueTask(task) {
			task.err = errReadRefused
			job.finishTask()
		}
	}
}

func (p *readerPool) enqueueTask(task *readTask) bool {
	p.closeMutex.RLock()
	defer p.closeMutex.RUnlock()
	if p.isClosed {
		return false
	}
	required := min(p.taskCount.Add(1), p.maxReaders)
	if count := p.readerCount.Load(); count < required && p.readerCount.CompareAndSwap(count, count+1) {
		p.readers.Go(p.runTasks)
	}
	select {
	case p.tasks <- task:
		return true
	default:
		p.taskCount.Add(-1)
		return false
	}
}

func (p *readerPool) runTasks() {
	for task := range p.tasks {
		task.reply, task.err = readBlocks(p.store, task.hashes)
		p.taskCount.Add(-1)
		task.job.finishTask()
	}
}

func (p *readerPool) close() {
	p.closeMutex.Lock()
	if !p.isClosed {
		p.isClosed = true
		close(p.tasks)
	}
	p.closeMutex.Unlock()
	p.readers.Wait()
}

func (j *readJob) finishTask() {
	if j.remainingCount.Add(-1) > 0 {
		return
	}
	parts := make([][]byte, len(j.tasks))
	for index, task := range j.tasks {
		if task.err != nil {
			j.responder.Fail(task.err)
			return
		}
		parts[index] = task.reply.Bytes
	}
	j.responder.Reply(parts...)
	for _, task := range j.tasks {
		task.reply.Release()
	}
}

// readBlocks returns the reply to a get of list. The buffer is never nil.
func readBlocks(store Store, list hashList) (*bufferpool.Buffer, error) {
	hashes := make([]block.Hash, len(list)/block.HashSize)
	for index := range hashes {
		hashes[index] = block.Hash(list[index*block.HashSize:])
	}
	reply := bufferpool.Get(len(hashes) * (lengthSize + block.Size + block.EncodingOverhead))
	reply.Bytes = reply.Bytes[:0]
	return reply, store.GetMany(hashes, func(encoded block.Encoded) {
		length := encodeLength(encoded)
		reply.Append(length[:], encoded)
	})
}
