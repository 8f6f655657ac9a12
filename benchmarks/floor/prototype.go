package main

import (
	"crypto/tls"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	peerCount   = 2
	logFileSize = 32 << 20
	sectorSize  = 512
	// roleVariable makes the process a node of the prototype. Its arguments are the directory and the polling duration.
	roleVariable = "VARVE_FLOOR_ROLE"
	// firstSocket is the descriptor of a node's connection to its caller. The writer's peers follow.
	firstSocket = 3
	// A peer replies with its count of durable requests.
	peerReplySize = 8
)

var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	roles         = map[string]func(*groupLog) error{"peer": runPeer, "writer": runWriter}
)

func (t *target) startPrototype(directory string, pollDuration time.Duration) error {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	client, writerSockets := os.NewFile(uintptr(pair[0]), "client"), []*os.File{os.NewFile(uintptr(pair[1]), "writer")}
	t.cleanups, t.runLoad = append(t.cleanups, client.Close), newWriteLoop(client, maxSpan).runLoad
	for range peerCount {
		ends, err := connectLoopback()
		if err == nil {
			err = t.startNode("peer", directory, pollDuration, ends[0])
		}
		if err != nil {
			return err
		}
		writerSockets = append(writerSockets, ends[1])
	}
	return t.startNode("writer", directory, pollDuration, writerSockets...)
}

func connectLoopback() (ends [2]*os.File, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return ends, err
	}
	defer func() { err = errors.Join(err, listener.Close()) }()
	for index, connect := range []func() (net.Conn, error){func() (net.Conn, error) { return net.Dial("tcp", listener.Addr().String()) }, listener.Accept} {
		conn, err := connect()
		if err == nil {
			ends[index], err = convertToBlockingFile(conn)
		}
		if err != nil {
			return ends, err
		}
	}
	return ends, nil
}

// startNode closes sockets. The node exits when one of its connections ends.
func (t *target) startNode(role, directory string, pollDuration time.Duration, sockets ...*os.File) error {
	command := exec.Command("/proc/self/exe", directory, pollDuration.String())
	command.Env, command.ExtraFiles, command.Stderr = append(os.Environ(), roleVariable+"="+role), sockets, os.Stderr
	err := command.Start()
	if err == nil {
		t.pids = append(t.pids, command.Process.Pid)
		t.cleanups = slices.Insert(t.cleanups, 0, command.Wait) // It runs after the close of the client.
	}
	for _, socket := range sockets {
		err = errors.Join(err, socket.Close())
	}
	return err
}

// runRoleIfChild does not return in a process of startNode.
func runRoleIfChild() {
	runRole := roles[os.Getenv(roleVariable)]
	if runRole == nil || len(os.Args) != 3 {
		return
	}
	runtime.LockOSThread()
	log, err := openGroupLog(os.Args[1], os.Args[2])
	if err == nil {
		err = runRole(log)
	}
	if !errors.Is(err, io.EOF) && !errors.Is(err, syscall.ECONNRESET) {
		fmt.Fprintln(os.Stderr, "prototype:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

// createWrittenFile returns an unlinked file of logFileSize synced bytes, in direct mode.
func createWrittenFile(directory string) (*os.File, error) {
	file, err := os.OpenFile(directory, unix.O_TMPFILE|unix.O_RDWR|unix.O_DIRECT, 0o600)
	if err != nil {
		return nil, err
	}
	content := fileio.AllocateAligned(logFileSize)
	fillRandom(content)
	_, err = file.Write(content)
	return file, errors.Join(err, file.Sync())
}

// groupLog syncs one group of requests at a time.
type groupLog struct {
	loop                        *eventLoop
	file                        *os.File
	offset                      int
	queued, inFlight            []byte
	receivedCount, durableCount uint64
}

func openGroupLog(directory, pollDurationText string) (*groupLog, error) {
	const capacity = 2 * maxQueueDepth * requestSize
	pollDuration, parseErr := time.ParseDuration(pollDurationText)
	loop, loopErr := newEventLoop(pollDuration)
	file, fileErr := createWrittenFile(directory)
	log := &groupLog{loop: loop, file: file, queued: fileio.AllocateAligned(capacity)[:0], inFlight: fileio.AllocateAligned(capacity)[:0]}
	return log, errors.Join(parseErr, loopErr, fileErr)
}

// appendRequests queues the whole requests at the start of data, and returns their length.
func (l *groupLog) appendRequests(data []byte) (length int) {
	length = len(data) / requestSize * requestSize
	for request := range slices.Chunk(data[:length], requestSize) {
		l.queued = wire.AppendUint32(append(l.queued, request...), crc32.Checksum(request, checksumTable))
		l.receivedCount++
	}
	return length
}

// runIteration starts the next group unless one is in flight, and handles events.
func (l *groupLog) runIteration() error {
	if len(l.inFlight) == 0 && len(l.queued) > 0 {
		l.inFlight, l.queued = l.queued[:(len(l.queued)+sectorSize-1)&^(sectorSize-1)], l.inFlight
		if l.offset+len(l.inFlight) > logFileSize {
			l.offset = 0
		}
		endCount := l.receivedCount
		l.loop.queueSyncedWrite(l.file, l.inFlight, int64(l.offset), func() { l.durableCount, l.inFlight = endCount, l.inFlight[:0] })
		l.offset += (len(l.inFlight) + fileio.Alignment - 1) &^ (fileio.Alignment - 1)
	}
	return l.loop.runIteration()
}

func runPeer(log *groupLog) error {
	writer := newConnection(firstSocket)
	writer.handleInput = log.appendRequests
	err := errors.Join(writer.startTLS(tls.Server), log.loop.addConnection(writer))
	reply := make([]byte, peerReplySize)
	for repliedCount := uint64(0); err == nil; {
		if err = log.runIteration(); err == nil && repliedCount < log.durableCount {
			repliedCount = log.durableCount
			err = writer.sendEncrypted(wire.AppendUint64(reply[:0], repliedCount))
		}
	}
	return err
}

func runWriter(log *groupLog) (err error) {
	var peers [peerCount]*connection
	var durableCounts [peerCount]uint64
	for index := range peers {
		peers[index] = newConnection(uintptr(firstSocket + 1 + index))
		peers[index].handleInput = func(data []byte) int {
			length := len(data) / peerReplySize * peerReplySize
			if length > 0 {
				durableCounts[index] = wire.Uint64(data[length-peerReplySize:])
			}
			return length
		}
		err = errors.Join(err, peers[index].startTLS(tls.Client), log.loop.addConnection(peers[index]))
	}
	var cookies [maxQueueDepth]uint64
	var sendErr error
	client := newConnection(firstSocket)
	client.handleInput = func(data []byte) int {
		for index := range len(data) / requestSize {
			cookies[(log.receivedCount+uint64(index))%maxQueueDepth] = wire.Uint64(data[index*requestSize+8:])
		}
		length := log.appendRequests(data)
		for _, peer := range peers {
			sendErr = errors.Join(sendErr, peer.sendEncrypted(data[:length]))
		}
		return length
	}
	err = errors.Join(err, log.loop.addConnection(client))
	for repliedCount := uint64(0); err == nil; {
		err = log.runIteration()
		for ; repliedCount < min(log.durableCount, slices.Min(durableCounts[:])); repliedCount++ {
			client.output = wire.AppendUint64(wire.AppendUint64(client.output, replyMagic<<32), cookies[repliedCount%maxQueueDepth])
		}
		err = errors.Join(err, sendErr, client.flushOutput())
	}
	return err
}
