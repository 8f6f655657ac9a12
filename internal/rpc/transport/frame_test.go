package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/bufferpool"
)

func encodeFrame(header frameHeader, body []byte) []byte {
	buffer := bufferpool.Get(0)
	appendFrame(buffer, header, [][]byte{body})
	return buffer.Bytes
}

func FuzzReadFrame(f *testing.F) {
	f.Add(encodeFrame(frameHeader{kind: frameRequest, code: 7, call: 9}, []byte("body")))
	f.Add(bytes.Repeat([]byte{frameVersion}, frameHeaderSize))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := frameReader{source: bytes.NewReader(input)}
		if header, body, err := reader.readFrame(); err == nil {
			require.True(t, bytes.HasPrefix(input, encodeFrame(header, body.Bytes)))
		}
	})
}
