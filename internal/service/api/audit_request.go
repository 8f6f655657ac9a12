package api

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

const (
	// maxAuditedRequestLength is the length that the long fields of a request share in its audit record.
	maxAuditedRequestLength = 1024
	// maxShortFieldLength exceeds the length of a quoted name.
	maxShortFieldLength = 256
)

// formatAuditedRequest returns request in JSON. If that is too long, each long field
// becomes a string with its start and its length, so that no field can hide another.
func formatAuditedRequest(request proto.Message) string {
	text := protojson.MarshalOptions{UseProtoNames: true}.Format(request)
	var fields map[string]json.RawMessage
	if len(text) <= maxAuditedRequestLength || json.Unmarshal([]byte(text), &fields) != nil {
		return fmt.Sprintf("%.*s", maxAuditedRequestLength, text)
	}
	longKeys := slices.DeleteFunc(slices.Collect(maps.Keys(fields)), func(key string) bool { return len(fields[key]) <= maxShortFieldLength })
	for _, key := range longKeys {
		if value, length := fields[key], maxAuditedRequestLength/len(longKeys); len(value) > length {
			fields[key], _ = json.Marshal(fmt.Sprintf("%s... (%d bytes)", value[:length], len(value))) // Any string can be encoded.
		}
	}
	shortened, _ := json.Marshal(fields) // Each value is valid JSON.
	return fmt.Sprintf("%.*s", 4*maxAuditedRequestLength, shortened)
}
