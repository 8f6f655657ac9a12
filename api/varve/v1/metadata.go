package varvev1

import (
	"crypto/rand"
	"fmt"
	"time"
)

// AttemptKey is the gRPC metadata key with which a client identifies the attempts of one
// request. Its value is "ID/NUMBER": a random ID of 16 to 64 letters and digits that all
// attempts share, and a decimal number that counts them from 0.
const AttemptKey = "varve-attempt"

// CatalogKey is the optional gRPC metadata key whose value is the catalog ID of an earlier ping.
// A node of another catalog refuses the request with the code Unavailable.
const CatalogKey = "varve-catalog"

// NewRequestID returns a request ID for AttemptKey. It starts with the present time, which lets the cluster expire its record.
func NewRequestID() string { return fmt.Sprintf("time%010d%s", time.Now().Unix(), rand.Text()) }
