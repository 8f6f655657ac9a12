package erasurelog

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

// locationSize is the length of an offset, a length and a checksum.
const locationSize = 12

var (
	appendMethod = transport.Method{Code: 0x7f01, Lane: transport.LaneLog, Name: "erasurelog.append"}
	readMethod   = transport.Method{Code: 0x7f02, Lane: transport.LaneRead, Name: "erasurelog.read"}
	castagnoli   = crc32.MakeTable(crc32.Castagnoli)
)

// member overwrites one file in a ring, as the product overwrites its recycled log files.
type member struct {
	file       vfs.File
	ringBytes  uint32
	mutex      sync.Mutex
	nextOffset uint32
}

// ServeMember fills ringBytes of file, and then stores in it the messages that endpoint receives.
func ServeMember(endpoint *transport.Endpoint, file vfs.File, ringBytes int) error {
	_ = fileio.EnableDirectIO(file) // Buffered writes are only slower.
	_, err := file.WriteAt(fileio.AllocateAligned(ringBytes), 0)
	m := &member{file: file, ringBytes: uint32(ringBytes)}
	endpoint.Handle(appendMethod, m.handleAppend)
	endpoint.Handle(readMethod, m.handleRead)
	return errors.Join(err, file.Sync())
}

func (m *member) allocateRange(length uint32) (offset uint32) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.nextOffset+length <= m.ringBytes {
		offset = m.nextOffset
	}
	m.nextOffset = offset + length
	return offset
}

func getPaddedBuffer(length int) fileio.DirectBuffer {
	return fileio.GetDirectBuffer((length + fileio.Alignment - 1) &^ (fileio.Alignment - 1))
}

func (m *member) handleAppend(_ context.Context, _ id.Node, message []byte) (location []byte, err error) {
	buffer := getPaddedBuffer(len(message))
	defer buffer.Release()
	copy(buffer.Bytes, message)
	offset := m.allocateRange(uint32(len(buffer.Bytes)))
	for _, field := range []uint32{offset, uint32(len(message)), crc32.Checksum(message, castagnoli)} {
		location = binary.LittleEndian.AppendUint32(location, field)
	}
	_, err = m.file.WriteAt(buffer.Bytes, int64(offset))
	return location, errors.Join(err, m.file.SyncData())
}

func (m *member) handleRead(_ context.Context, _ id.Node, location []byte) ([]byte, error) {
	if len(location) != locationSize {
		return nil, fmt.Errorf("location has %d bytes, expected %d", len(location), locationSize)
	}
	offset, length := binary.LittleEndian.Uint32(location), binary.LittleEndian.Uint32(location[4:])
	buffer := getPaddedBuffer(int(length))
	defer buffer.Release()
	if _, err := m.file.ReadAt(buffer.Bytes, int64(offset)); err != nil {
		return nil, err
	}
	if crc32.Checksum(buffer.Bytes[:length], castagnoli) != binary.LittleEndian.Uint32(location[8:]) {
		return nil, fmt.Errorf("the message at offset %d was overwritten", offset)
	}
	return bytes.Clone(buffer.Bytes[:length]), nil
}
