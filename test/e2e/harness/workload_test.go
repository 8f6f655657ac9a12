package harness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckPrefixAcceptsOnlyPermittedContent(t *testing.T) {
	writes := []recordedWrite{
		{offset: 0, length: 4, data: []byte("aaaa"), issuedAt: time.Unix(1, 0), acknowledgedAt: time.Unix(2, 0)},
		{offset: 0, length: 2, data: []byte("bb"), issuedAt: time.Unix(3, 0), acknowledgedAt: time.Unix(6, 0)},
		{offset: 2, length: 1, issuedAt: time.Unix(4, 0)},
		{offset: 3, length: 1, data: []byte("d"), issuedAt: time.Unix(6, 0)},
	}
	instant := time.Unix(5, 0)
	for _, content := range []string{"aaaa", "bbaa", "bb\x00a"} {
		require.NoError(t, checkPrefix(writes, []byte(content), instant))
	}
	for violation, content := range map[string]string{
		"lost write": "\x00\x00\x00\x00", "torn write": "baaa", "gap": "aa\x00a", "later write": "bb\x00d",
	} {
		require.Error(t, checkPrefix(writes, []byte(content), instant), violation)
	}
}
