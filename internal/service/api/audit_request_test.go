package api

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
)

func TestLongFieldHidesNoOtherInAnAuditRecord(t *testing.T) {
	text := formatAuditedRequest(&varvev1.CloneVolumeRequest{
		Source: "orders", Labels: map[string]string{"padding": strings.Repeat("x", 1<<16)}, SizeBytes: 4096,
	})
	require.Less(t, len(text), 2*maxAuditedRequestLength)
	var fields map[string]string
	require.NoError(t, json.Unmarshal([]byte(text), &fields))
	require.Equal(t, []string{"orders", "4096"}, []string{fields["source"], fields["size_bytes"]})
	require.Regexp(t, `padding.*\.\.\. \(\d+ bytes\)$`, fields["labels"])

	text = formatAuditedRequest(&varvev1.BeginRestorePlanRequest{Names: slices.Repeat([]string{"orders"}, 1000), Selector: "team=shop"})
	require.Contains(t, text, "team=shop")
}
