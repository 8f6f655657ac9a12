package verify

import (
	"fmt"
	"io"
	"slices"
	"time"
)

// Timings holds the delays that clients saw.
type Timings struct {
	// ReadStall and WriteStall last from a request to its response, or to the attempt to fence its writer.
	ReadStall  Distribution `json:"read_stall"`
	WriteStall Distribution `json:"write_stall"`
	// ForcedAttachToFirstWrite starts at the attach that succeeded, and includes the scan of the volume.
	ForcedAttachToFirstWrite Distribution `json:"forced_attach_to_first_write"`
	MoveToFirstWrite         Distribution `json:"move_to_first_write"`
	DetachPlusAttach         Distribution `json:"detach_plus_attach"`
}

// Distribution summarizes durations.
type Distribution struct {
	Count         int     `json:"count"`
	MedianSeconds float64 `json:"median_seconds"`
	P99Seconds    float64 `json:"p99_seconds"`
	MaxSeconds    float64 `json:"max_seconds"`
	// MaxLocation is the record line at which the longest duration starts.
	MaxLocation string `json:"max_location,omitempty"`

	samples []float64
}

func (d *Distribution) addSample(start *Operation, end Time) {
	if end == never || end < start.SentAt {
		return
	}
	seconds := time.Duration(end - start.SentAt).Seconds()
	if d.samples = append(d.samples, seconds); seconds > d.MaxSeconds {
		d.MaxSeconds, d.MaxLocation = seconds, start.Location
	}
}

func (d *Distribution) computeQuantiles() {
	if d.Count = len(d.samples); d.Count > 0 {
		slices.Sort(d.samples)
		d.MedianSeconds, d.P99Seconds, d.samples = d.samples[d.Count/2], d.samples[d.Count*99/100], nil
	}
}

func measureTimings(volumes map[string]*volumeHistory) (t Timings) {
	for _, volume := range volumes {
		for _, session := range volume.sessions {
			t.addSession(session)
		}
	}
	for _, distribution := range []*Distribution{&t.ReadStall, &t.WriteStall, &t.ForcedAttachToFirstWrite, &t.DetachPlusAttach, &t.MoveToFirstWrite} {
		distribution.computeQuantiles()
	}
	return t
}

func (t *Timings) addSession(session *sessionHistory) {
	firstWriteAt := never
	for _, request := range session.requests {
		stall := &t.ReadStall
		if request.Kind.isWrite() {
			if stall = &t.WriteStall; request.isSuccessful() {
				firstWriteAt = min(firstWriteAt, request.ReceivedAt)
			}
		}
		stall.addSample(request, min(request.ReceivedAt, session.fenceSentAt))
	}
	fences := slices.DeleteFunc(slices.Clone(session.transition), func(call *Operation) bool {
		return !call.Kind.isFencing() || !call.isSuccessful()
	})
	switch {
	case len(fences) == 1 && fences[0].Force:
		t.ForcedAttachToFirstWrite.addSample(fences[0], firstWriteAt)
	case len(fences) == 2 && fences[0].Kind == KindMove:
		t.MoveToFirstWrite.addSample(fences[0], firstWriteAt)
	case len(fences) == 2 && fences[0].Kind == KindDetach && !fences[1].Force:
		t.DetachPlusAttach.addSample(fences[0], fences[1].ReceivedAt)
	}
}

func (t *Timings) writeTimings(w io.Writer) {
	writeRow := func(name string, d Distribution) {
		fmt.Fprintf(w, "%s\t%d\t%.1f\t%.1f\t%.1f\t%s\n", name, d.Count, 1000*d.MedianSeconds, 1000*d.P99Seconds, 1000*d.MaxSeconds, d.MaxLocation)
	}
	fmt.Fprintln(w, "\nDELAY\tCOUNT\tP50 MS\tP99 MS\tMAX MS\tLONGEST AT")
	writeRow("read", t.ReadStall)
	writeRow("write", t.WriteStall)
	writeRow("forced attach to first write", t.ForcedAttachToFirstWrite)
	writeRow("detach plus attach", t.DetachPlusAttach)
	if t.MoveToFirstWrite.Count > 0 {
		writeRow("move, with warm-up, to first write", t.MoveToFirstWrite)
	}
}
