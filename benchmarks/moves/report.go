package main

import (
	"math"
	"slices"

	"github.com/varve-storage/varve/internal/tools/bench"
)

const (
	recoveredShare = 0.9
	// recoveredSampleCount consecutive intervals must reach recoveredShare.
	recoveredSampleCount = 3
	// idleLinkShare is the use of the link below which an interval at the start is ignored.
	idleLinkShare = 0.01
	// The use of the link is measured until transferShare of the bytes have arrived. The rest are the history's index pages.
	transferShare = 0.98
)

// report omits what did not happen during the observation.
type report struct {
	CutOverSeconds    float64 `json:"last_write_to_first_write_s"`
	FirstWriteSeconds float64 `json:"command_to_first_write_s"`
	RecoveredSeconds  float64 `json:"command_to_90_percent_s,omitempty"`
	HydratedSeconds   float64 `json:"command_to_hydrated_s,omitempty"`
	ScanSeconds       float64 `json:"scan_s,omitempty"`

	SourceReadsPerSecond float64 `json:"source_reads_per_s"`
	// ThroughputShares has the destination's read rate in each second, as a share of the source's.
	ThroughputShares []float64         `json:"throughput_shares,omitempty"`
	SlowHotReadCount uint64            `json:"slow_hot_reads"`
	Misses           bench.Percentiles `json:"cold_miss"`
	HydratingCommits bench.Percentiles `json:"commit_while_hydrating"`
	HydratedCommits  bench.Percentiles `json:"commit_when_hydrated"`

	// LinkBytesAfterCutOver have arrived from the first sample after the first write on.
	LinkBytesAfterCutOver float64   `json:"link_bytes_after_cut_over"`
	LinkBytes             float64   `json:"link_bytes"`
	LinkShares            []float64 `json:"link_shares,omitempty"`
	MeanLinkShare         float64   `json:"link_mean_share"`
	PeakLinkShare         float64   `json:"link_peak_share"`

	NeighborsBefore *neighborLatency `json:"neighbors_before,omitempty"`
	NeighborsDuring *neighborLatency `json:"neighbors_during,omitempty"`
}

func buildReport(o options, source sourceResult, destination destinationResult) report {
	r := report{
		CutOverSeconds:       roundValue(destination.FirstWriteAt.Sub(source.LastWriteAt).Seconds()),
		FirstWriteSeconds:    roundValue(destination.FirstWriteAt.Sub(source.CommandAt).Seconds()),
		HydratedSeconds:      roundValue(max(destination.HydratedAt.Sub(source.CommandAt), 0).Seconds()),
		ScanSeconds:          roundValue(max(destination.ScannedAt.Sub(destination.FirstWriteAt), 0).Seconds()),
		SourceReadsPerSecond: math.Round(source.ReadsPerSecond), ThroughputShares: computeShares(destination.Reads, source.ReadsPerSecond),
		HydratingCommits: destination.HydratingCommits, HydratedCommits: destination.HydratedCommits,
		SlowHotReadCount: destination.SlowHotReadCount, Misses: destination.Misses, NeighborsBefore: source.NeighborsBefore, NeighborsDuring: source.NeighborsDuring,
	}
	for index := len(r.ThroughputShares) - recoveredSampleCount; index >= 0; index-- {
		if slices.Min(r.ThroughputShares[index:][:recoveredSampleCount]) >= recoveredShare {
			r.RecoveredSeconds = roundValue(destination.Reads[index+1].Time.Sub(source.CommandAt).Seconds())
		}
	}
	r.LinkBytes = destination.LinkBytes[len(destination.LinkBytes)-1].Count - destination.LinkBytes[0].Count
	if first := slices.IndexFunc(destination.LinkBytes, func(s sample) bool { return s.Time.After(destination.FirstWriteAt) }); first >= 0 {
		r.LinkBytesAfterCutOver = destination.LinkBytes[len(destination.LinkBytes)-1].Count - destination.LinkBytes[first].Count
	}
	last := slices.IndexFunc(destination.LinkBytes, func(s sample) bool { return s.Count-destination.LinkBytes[0].Count >= transferShare*r.LinkBytes })
	shares := computeShares(destination.LinkBytes[:min(last+1, len(destination.LinkBytes)-1)], float64(o.bitsPerSecond)/8)
	for len(shares) > 0 && shares[0] < idleLinkShare {
		shares = shares[1:]
	}
	if len(shares) > 2 {
		r.LinkShares, r.PeakLinkShare = shares, slices.Max(shares)
		for _, share := range shares[1 : len(shares)-1] { // The transfer covers only a part of the first and the last interval.
			r.MeanLinkShare += share / float64(len(shares)-2)
		}
		r.MeanLinkShare = roundValue(r.MeanLinkShare)
	}
	return r
}

// computeShares returns the rate between each two samples, divided by fullRate.
func computeShares(samples []sample, fullRate float64) (shares []float64) {
	for index := 1; index < len(samples); index++ {
		previous, next := samples[index-1], samples[index]
		shares = append(shares, roundValue((next.Count-previous.Count)/next.Time.Sub(previous.Time).Seconds()/fullRate))
	}
	return shares
}

func roundValue(value float64) float64 { return math.Round(1000*value) / 1000 }
