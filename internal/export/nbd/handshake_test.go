package nbd

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/export/nbd/nbdtest"
)

func encodeQueries(exportName string, queries ...string) []byte {
	data := wire.AppendUint32(appendString(nil, exportName), uint32(len(queries)))
	for _, query := range queries {
		data = appendString(data, query)
	}
	return data
}

func encodeInfoOption(exportName string) []byte {
	return wire.AppendUint16(appendString(nil, exportName), 0)
}

func TestHandshakeAnswersEveryOptionAndContinues(t *testing.T) {
	client := dialRawClient(t, startServer(t, nbdtest.NewMemory(testExportSize)), handshakeFixedNewstyle)
	info := []optionReply{replyInfo, replyInfo, replyInfo, replyAck}
	matched := []optionReply{replyMetaContext, replyAck}
	invalid := []optionReply{replyErrorInvalid}
	for _, step := range []struct {
		name     string
		option   option
		data     []byte
		expected []optionReply
	}{
		{"TLS", 5, nil, []optionReply{replyErrorUnsupported}},
		{"unknown option", 999, []byte("data"), []optionReply{replyErrorUnsupported}},
		{"oversized option", optionGo, make([]byte, maxOptionSize+1), []optionReply{replyErrorTooBig}},
		{"list", optionList, nil, []optionReply{replyServer, replyAck}},
		{"list with data", optionList, []byte{0}, invalid},
		{"info", optionInfo, encodeInfoOption(testExportName), info},
		{"unknown export", optionGo, encodeInfoOption("other"), []optionReply{replyErrorUnknown}},
		{"truncated name", optionGo, []byte{0, 0, 0, 9, 'v'}, invalid},
		{"missing info request", optionGo, []byte{0, 0, 0, 0, 0, 1}, invalid},
		{"context before structured replies", optionSetMetaContext, encodeQueries("", allocationContext), invalid},
		{"structured replies with data", optionStructuredReply, []byte{0}, invalid},
		{"structured replies", optionStructuredReply, nil, []optionReply{replyAck}},
		{"list all contexts", optionListMetaContext, encodeQueries(""), matched},
		{"list a namespace", optionListMetaContext, encodeQueries("", "qemu:", "base:"), matched},
		{"select a namespace", optionSetMetaContext, encodeQueries("", "base:"), []optionReply{replyAck}},
		{"select the context", optionSetMetaContext, encodeQueries("", allocationContext), matched},
		{"trailing bytes", optionSetMetaContext, append(encodeQueries("", allocationContext), 0), invalid},
		{"default export", optionGo, encodeInfoOption(""), info},
	} {
		require.Equal(t, step.expected, client.exchangeOption(step.option, step.data), step.name)
	}

	// The failed selection replaced the successful one.
	client.writeBytes(appendRequest(nil, requestHeader{command: commandBlockStatus, length: 1}))
	reply := client.readBytes(chunkHeaderSize + 4)
	require.Equal(t, chunkError, chunkType(wire.Uint16(reply[6:])))
	require.Equal(t, ErrInvalid, ErrorCode(wire.Uint32(reply[chunkHeaderSize:])))
}

func TestExportNameOptionPadsItsReply(t *testing.T) {
	client := dialRawClient(t, startServer(t, nbdtest.NewMemory(testExportSize)), 0)
	client.writeBytes(appendOption(nil, optionExportName, []byte(testExportName)))
	expected := append([]byte{0, 0, 0, 0, 0, 0x10, 0, 0, 0x09, 0x6d}, make([]byte, 124)...)
	require.Equal(t, expected, client.readBytes(len(expected)))
	client.writeBytes(appendRequest(nil, requestHeader{command: commandFlush, cookie: 7}))
	client.requireSimpleReply(7, 0)
}

func TestHandshakeViolationClosesConnection(t *testing.T) {
	socketPath := startServer(t, nbdtest.NewMemory(testExportSize))
	dialRawClient(t, socketPath, 1<<2).requireClosed()
	for _, data := range [][]byte{make([]byte, 16), appendOption(nil, optionExportName, []byte("other"))} {
		client := dialRawClient(t, socketPath, handshakeFixedNewstyle)
		client.writeBytes(data)
		client.requireClosed()
	}
	_, err := Dial(t.Context(), FormatURI(socketPath, "other"))
	require.ErrorIs(t, err, ErrOptionRefused)
	require.ErrorContains(t, err, `this socket serves "volume"`)
}
