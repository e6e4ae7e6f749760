package compare

import (
	"bytes"
	"fmt"
	"math"
)

// The plot's area in pixels, and the range of its logarithmic axis in milliseconds.
const (
	left, right, top, bottom = 60.0, 740.0, 60.0, 380.0
	lowestMS, highestMS      = 0.5, 100.0
)

var colors = []string{"#666666", "#0072b2", "#d55e00", "#009e73"}

type plot struct {
	bytes.Buffer
	maxRate float64
}

func (p *plot) x(rate float64) float64 { return left + (right-left)*rate/p.maxRate }

func (p *plot) y(ms float64) float64 {
	ms = min(max(ms, lowestMS), highestMS)
	return bottom - (bottom-top)*math.Log(ms/lowestMS)/math.Log(highestMS/lowestMS)
}

func (p *plot) text(x, y float64, anchor, color, text string) {
	fmt.Fprintf(p, `<text x="%.0f" y="%.0f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, color, text)
}

func (p *plot) rule(x1, y1, x2, y2 float64) {
	fmt.Fprintf(p, `<path d="M%.0f %.0fL%.0f %.0f" stroke="#e4e4e4"/>`+"\n", x1, y1, x2, y2)
}

// Plot returns an SVG picture of latency against load, with a pair of lines for each run.
func Plot(runs []Run) []byte {
	highest := 1000.0
	for _, r := range runs {
		for _, point := range r.Curve {
			highest = max(highest, point.Rate)
		}
	}
	step := math.Pow(10, math.Floor(math.Log10(highest)))
	if highest/step < 3 {
		step /= 2
	}
	p := &plot{maxRate: math.Ceil(highest/step) * step}
	p.WriteString(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 780 430" font-family="sans-serif" font-size="13">` + "\n")
	p.WriteString(`<rect width="780" height="430" fill="white"/>` + "\n")
	p.axes(step)
	for i, group := range bySystem(runs) {
		color := colors[i%len(colors)]
		p.text(left+170*float64(i), 44, "start", color, "━ "+title(group[0].System))
		for _, r := range group {
			p.line(r.Curve, color, `stroke-width="2"`, func(point Point) float64 { return point.P99 })
			p.line(r.Curve, color, `stroke-dasharray="4 3"`, func(point Point) float64 { return point.P50 })
		}
	}
	p.WriteString("</svg>\n")
	return p.Bytes()
}

func (p *plot) axes(step float64) {
	p.text(left, 22, "start", "black", "Commit latency in ms against load: p99 solid, p50 dashed. The top edge means 100 ms or more.")
	for _, ms := range []float64{0.5, 1, 2, 5, 10, 20, 50, 100} {
		p.rule(left, p.y(ms), right, p.y(ms))
		p.text(left-8, p.y(ms)+4, "end", "black", fmt.Sprint(ms))
	}
	for rate := 0.0; rate <= p.maxRate; rate += step {
		p.rule(p.x(rate), top, p.x(rate), bottom)
		p.text(p.x(rate), bottom+18, "middle", "black", fmt.Sprintf("%.0f", rate))
	}
	p.text((left+right)/2, bottom+40, "middle", "black", "commits a second, offered in an open loop")
}

func (p *plot) line(curve []Point, color, style string, ms func(Point) float64) {
	fmt.Fprintf(p, `<polyline fill="none" stroke="%s" %s points="`, color, style)
	for _, point := range curve {
		fmt.Fprintf(p, "%.0f,%.0f ", p.x(point.Rate), p.y(ms(point)))
	}
	p.WriteString(`"/>` + "\n")
}
