package bench

import (
	"bytes"
	"fmt"
	"html"
	"math"
	"os"
)

// The plot area in pixels, and the range of its logarithmic axis as powers of ten milliseconds.
// The range is fixed so that plots of different runs are comparable.
const (
	plotLeft, plotTop, plotWidth, plotHeight = 70, 40, 660, 360
	plotMinExponent, plotMaxExponent         = -1, 5
)

var plotColors = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9"}

// Series is a group of runs that a plot draws in one color.
type Series struct {
	Label     string
	Timelines []Timeline
}

// SavePlot writes an SVG file with the commit p99 of each second.
func SavePlot(path string, allSeries []Series) error {
	secondCount := 1
	for _, series := range allSeries {
		for _, timeline := range series.Timelines {
			secondCount = max(secondCount, len(timeline))
		}
	}
	computeX := func(second float64) float64 { return plotLeft + plotWidth*second/float64(secondCount) }
	computeY := func(milliseconds float64) float64 {
		share := (math.Log10(milliseconds) - plotMinExponent) / (plotMaxExponent - plotMinExponent)
		return plotTop + plotHeight*(1-min(max(share, 0), 1))
	}
	var svg bytes.Buffer
	writeLine := func(format string, arguments ...any) { fmt.Fprintf(&svg, format+"\n", arguments...) }
	writeLine(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 960 440" font-family="sans-serif" font-size="12">`)
	writeLine(`<rect width="960" height="440" fill="white"/><text x="%d" y="24" font-size="15">Commit p99 of each second</text>`, plotLeft)
	for exponent := plotMinExponent; exponent <= plotMaxExponent; exponent++ {
		y := computeY(math.Pow10(exponent))
		writeLine(`<path d="M%d %.1fh%d" stroke="#ddd"/><text x="%d" y="%.1f" text-anchor="end">%g ms</text>`, plotLeft, y, plotWidth, plotLeft-4, y+4, math.Pow10(exponent))
	}
	for second := 0; second <= secondCount; second += 5 * (1 + secondCount/61) {
		writeLine(`<text x="%.1f" y="%d" text-anchor="middle">%d s</text>`, computeX(float64(second)), plotTop+plotHeight+20, second)
	}
	for index, series := range allSeries {
		color := plotColors[index%len(plotColors)]
		writeLine(`<text x="%d" y="%d" fill="%s">%s</text>`, plotLeft+plotWidth+12, plotTop+18*index+4, color, html.EscapeString(series.Label))
		for _, timeline := range series.Timelines {
			var points []byte
			for second, p99 := range timeline.ListP99() {
				if p99 > 0 {
					points = fmt.Appendf(points, "%.1f,%.1f ", computeX(float64(second)+0.5), computeY(p99))
				}
			}
			writeLine(`<polyline fill="none" stroke="%s" points="%s"/>`, color, points)
		}
	}
	writeLine(`</svg>`)
	return os.WriteFile(path, svg.Bytes(), 0o644)
}
