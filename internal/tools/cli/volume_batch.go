package cli

import (
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// volumeConcurrency lets the volumes of a group share the catalog's reads and syncs; see journal/commands-on-many-volumes.md.
const volumeConcurrency = 128

// runForVolumes calls operation concurrently for every index below volumeCount, reports
// the progress under verb, and returns the first error after all calls have ended.
func (app *application) runForVolumes(verb string, volumeCount int, operation func(index int) error) error {
	var finishedCount atomic.Int64
	progress := rate.Sometimes{Interval: time.Second}
	var group errgroup.Group
	slots := make(scheduling.ExpiringSlots, volumeConcurrency)
	for index := range volumeCount {
		slots.StartOperation(&group, func() error {
			err := operation(index)
			count := finishedCount.Add(1)
			if volumeCount > 1 {
				progress.Do(func() { fmt.Fprintf(app.stderr, "%s: %d of %d volumes\n", verb, count, volumeCount) })
			}
			return err
		})
	}
	return group.Wait()
}
